package com.rakestone.bench.spool;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.concurrent.TimeUnit;

/** The highest demands of a trace, estimated without any state for each order. */
public final class TracePeaks {
    private long workingOrderCount;
    private long maxWorkingOrderCount;
    private long restingOrderCount;
    private long replaceCount;
    private long second;
    private long requestCountOfSecond;
    private long maxRate;

    public void addRow(TraceRow row) {
        switch (row.action) {
            case NEW -> {
                boolean mayRest = row.timeInForce != TimeInForce.IOC && row.timeInForce != TimeInForce.FOK;
                restingOrderCount += mayRest ? 1 : 0;
                workingOrderCount += mayRest ? 1 : 0;
            }
            case CANCEL -> workingOrderCount = Math.max(0, workingOrderCount - 1);
            case REPLACE -> replaceCount++;
            case CANCEL_ALL -> {}
        }
        maxWorkingOrderCount = Math.max(maxWorkingOrderCount, workingOrderCount);
        long rowSecond = TimeUnit.MICROSECONDS.toSeconds(row.timeUs);
        requestCountOfSecond = rowSecond == second ? requestCountOfSecond + 1 : 1;
        second = rowSecond;
        maxRate = Math.max(maxRate, requestCountOfSecond);
    }

    /** Returns the highest excess of orders that may rest over cancels. It ignores fills, and counts retries. */
    public long getMaxWorkingOrderCount() {
        return maxWorkingOrderCount;
    }

    /** Returns the replaces of that many orders, if each has the trace's mean number. */
    public long estimateWorkingReplaceCount() {
        return (long) ((double) replaceCount * maxWorkingOrderCount / Math.max(1, restingOrderCount));
    }

    /** Returns the requests of the busiest second. */
    public long getMaxRate() {
        return maxRate;
    }
}
