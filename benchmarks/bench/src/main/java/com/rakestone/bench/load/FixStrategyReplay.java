package com.rakestone.bench.load;

import com.rakestone.bench.spool.RequestReader;
import com.rakestone.bench.spool.Spool;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.support.LatencyHistogram;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.ClusterConfiguration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Message;

/** One strategy's FIX session. One thread sends its requests, whose ClOrdID is their ID in the trace, and another may record its reports. */
final class FixStrategyReplay {
    private final int strategyId;
    private final Spool spool;
    private final List<String> names;
    private final ControlFile control;
    private final RequestReader requests;
    private final FixInitiator initiator;

    /** By trace ID. Both tables start at their final size, because a rehash would stall the thread's sessions. */
    private final Long2LongHashMap sendTimesNs;

    private @Nullable TraceRow nextRequest;

    // Guarded by this.
    private final LongHashSet answeredIds;
    private final List<FixReport> reports = new ArrayList<>();

    FixStrategyReplay(
            TraceSummary.Strategy strategy,
            Spool spool,
            List<String> names,
            ControlFile control,
            Function<FixStrategyReplay, FixInitiator> initiatorFactory) {
        strategyId = strategy.id();
        this.spool = spool;
        this.names = names;
        this.control = control;
        int capacity = Math.toIntExact(2 * strategy.requestCount());
        sendTimesNs = new Long2LongHashMap(capacity, Hashing.DEFAULT_LOAD_FACTOR, Long.MIN_VALUE);
        answeredIds = new LongHashSet(capacity);
        requests = new RequestReader(spool.openRequestFile(strategyId), strategyId, names);
        nextRequest = requests.readRow();
        initiator = initiatorFactory.apply(this);
    }

    void reportReady() {
        control.setCounter(strategyId, Counter.READY, 1);
    }

    /** Returns the number of requests. */
    int sendDueRequests(LatencyHistogram sendLag) {
        long startTimeNs = control.getStartTimeNs();
        int requestCount = 0;
        while (nextRequest != null
                && startTimeNs != ControlFile.NOT_STARTED
                && requestCount < StrategyReplay.MAX_REQUESTS_PER_CYCLE) {
            long nowNs = System.nanoTime();
            long lagNs = nowNs - startTimeNs - TimeUnit.MICROSECONDS.toNanos(nextRequest.timeUs);
            if (lagNs < 0) {
                break;
            }
            sendLag.recordNs(lagNs);
            boolean isRetry = sendTimesNs.putIfAbsent(nextRequest.clientOrderId, nowNs) != sendTimesNs.missingValue();
            if (isRetry) {
                // A retry may share the original's answer, so only the checker counts its own.
                countAnswer();
            }
            initiator.sendRequest(nextRequest, isRetry);
            control.incrementCounter(strategyId, Counter.SENT);
            nextRequest = requests.readRow();
            requestCount++;
        }
        initiator.pollSocket();
        return requestCount;
    }

    synchronized void recordReport(Message message) throws FieldNotFound {
        FixReport report = storeReport(message, System.nanoTime());
        countReport(
                report.traceId(),
                report.kind() == FixReport.Kind.FILLED ? Counter.FILLS : Counter.ORDER_EVENTS,
                report.kind() == FixReport.Kind.REFUSED);
    }

    synchronized FixReport storeReport(Message message, long receiveTimeNs) throws FieldNotFound {
        FixReport report = FixReport.decode(message, receiveTimeNs, reports.size());
        reports.add(report);
        return report;
    }

    synchronized void countReport(long traceId, Counter counter, boolean isRefusal) {
        control.incrementCounter(strategyId, counter);
        if (answeredIds.add(traceId)) {
            countAnswer();
            if (isRefusal) {
                control.incrementCounter(strategyId, Counter.DENIED);
            }
        }
    }

    synchronized void writeHistory(ClusterConfiguration configuration) {
        requests.close();
        initiator.finishReports();
        new FixHistory(strategyId, reports, sendTimesNs).writeFiles(configuration, spool, names);
    }

    private synchronized void countAnswer() {
        control.incrementCounter(strategyId, Counter.ANSWERED);
    }
}
