package com.rakestone.bench.spool;

import com.rakestone.protocol.Event;
import java.io.OutputStream;

/** Encodes one strategy's events as differences from the previous one, without allocating. */
public final class EventWriter implements AutoCloseable {
    private final RecordWriter records;
    private final Event previous = new Event();
    private long previousTimeNs;

    public EventWriter(OutputStream output) {
        records = new RecordWriter(output);
    }

    public void writeEvent(long receiveTimeNs, int groupId, Event event) {
        records.putLong(receiveTimeNs - previousTimeNs);
        records.putLong(groupId);
        records.putLong(event.sequence - previous.sequence);
        records.putLong(event.journalIndex - previous.journalIndex);
        records.putLong(event.journalTimeNs - previous.journalTimeNs);
        records.putLong(event.clientOrderId - previous.clientOrderId);
        records.putLong(event.type.value());
        records.putLong(event.reason.value());
        records.putLong(event.quantity);
        records.putLong(event.price);
        records.putLong(event.scaleCode);
        records.putLong(event.executionId);
        records.endRecord();
        previousTimeNs = receiveTimeNs;
        previous.sequence = event.sequence;
        previous.journalIndex = event.journalIndex;
        previous.journalTimeNs = event.journalTimeNs;
        previous.clientOrderId = event.clientOrderId;
    }

    @Override
    public void close() {
        records.close();
    }
}
