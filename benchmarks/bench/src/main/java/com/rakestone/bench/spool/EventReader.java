package com.rakestone.bench.spool;

import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.RowReader;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Decodes what an {@link EventWriter} wrote. */
final class EventReader implements RowReader<EventRow> {
    private final RecordReader records;
    private final EventRow row = new EventRow();

    EventReader(InputStream input, int strategyId, long clockOffsetNs) {
        records = new RecordReader(input);
        row.strategyId = strategyId;
        row.receiveTimeNs = clockOffsetNs;
    }

    @Override
    public @Nullable EventRow readRow() {
        if (!records.hasRecord()) {
            return null;
        }
        Event event = row.event;
        row.receiveTimeNs += records.getLong();
        row.groupId = records.getInt();
        event.sequence += records.getLong();
        event.journalIndex += records.getLong();
        event.journalTimeNs += records.getLong();
        event.clientOrderId += records.getLong();
        event.type = EventType.get((short) records.getInt());
        event.reason = Reason.get((short) records.getInt());
        event.quantity = records.getLong();
        event.price = records.getLong();
        event.scaleCode = records.getInt();
        event.executionId = records.getLong();
        return row;
    }

    @Override
    public void close() {
        records.close();
    }
}
