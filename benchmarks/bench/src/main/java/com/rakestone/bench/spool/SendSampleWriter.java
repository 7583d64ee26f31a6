package com.rakestone.bench.spool;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.timing.ProbeTimes;
import java.io.OutputStream;

/** Records when a strategy sent each request whose journal entry the gateways sample. It allocates nothing. */
public final class SendSampleWriter implements AutoCloseable {
    /** A sample is lost if another request takes its slot before its ack. */
    private static final int SLOT_COUNT = 16 * 1024;

    private final long[] idsAndTimes = new long[2 * SLOT_COUNT];
    private final RecordWriter records;

    public SendSampleWriter(OutputStream output) {
        records = new RecordWriter(output);
    }

    public void onSend(long clientOrderId, long timeNs) {
        int offset = getOffset(clientOrderId);
        // A retry keeps the time of the original.
        if (idsAndTimes[offset] != clientOrderId) {
            idsAndTimes[offset] = clientOrderId;
            idsAndTimes[offset + 1] = timeNs;
        }
    }

    public void onEvent(int groupId, Event event) {
        int offset = getOffset(event.clientOrderId);
        if (event.journalIndex % ProbeTimes.SAMPLE_INTERVAL == 0
                && event.type == EventType.ACKED
                && event.sequence != 0
                && idsAndTimes[offset] == event.clientOrderId) {
            records.putLong(event.clientOrderId);
            records.putLong(groupId);
            records.putLong(event.journalIndex);
            records.putLong(idsAndTimes[offset + 1]);
            records.endRecord();
        }
    }

    @Override
    public void close() {
        records.close();
    }

    private static int getOffset(long clientOrderId) {
        return 2 * (int) (clientOrderId & (SLOT_COUNT - 1));
    }
}
