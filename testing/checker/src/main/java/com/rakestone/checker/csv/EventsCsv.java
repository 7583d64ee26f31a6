package com.rakestone.checker.csv;

import com.rakestone.checker.history.EventRow;
import com.rakestone.config.csv.CsvReader;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.EnumSet;
import java.util.List;

/** The format of events.csv. */
public final class EventsCsv extends CsvFormat<EventRow> {
    private static final List<EventType> TYPES = List.copyOf(EnumSet.complementOf(EnumSet.of(EventType.NULL_VAL)));
    private static final List<Reason> REASONS = List.copyOf(EnumSet.complementOf(EnumSet.of(Reason.NULL_VAL)));

    private final boolean hasScales;

    public EventsCsv() {
        this(false);
    }

    /** A row has no symbol, so with {@code hasScales} each report gets the scale that its own decimal places need. */
    public EventsCsv(boolean hasScales) {
        super("receive_time_ns,strategy,group,sequence,journal_index,journal_time_ns,type,client_order_id,execution_id,"
                + "quantity,price,reason");
        this.hasScales = hasScales;
    }

    @Override
    EventRow createRow() {
        return new EventRow();
    }

    @Override
    void parseRow(CsvReader reader, EventRow row) {
        Event event = row.event;
        row.receiveTimeNs = reader.getLong("receive_time_ns");
        row.strategyId = Cells.readStrategyId(reader);
        row.groupId = (int) reader.getLong("group", 0, Cells.MAX_ID);
        event.sequence = Cells.readOptionalLong(reader, "sequence");
        event.journalIndex = Cells.readOptionalLong(reader, "journal_index");
        event.journalTimeNs = Cells.readOptionalLong(reader, "journal_time_ns");
        event.type = reader.getEnum("type", TYPES);
        event.clientOrderId = Cells.readOptionalLong(reader, "client_order_id");
        event.executionId = Cells.readOptionalLong(reader, "execution_id");
        Scale scale = hasScales ? Cells.inferScale(reader) : Scale.DEFAULT;
        event.scaleCode = scale.getCode();
        event.quantity = Cells.readOptionalQuantity(reader, scale);
        event.price = Cells.readOptionalPrice(reader, scale);
        event.reason = reader.isEmpty("reason") ? Reason.NONE : reader.getEnum("reason", REASONS);
    }

    @Override
    void formatRow(EventRow row, CsvWriter writer) {
        Event event = row.event;
        writer.addLong(row.receiveTimeNs).addLong(row.strategyId).addLong(row.groupId);
        Cells.writeOptionalLong(writer, event.sequence);
        writer.addLong(event.journalIndex).addLong(event.journalTimeNs).addText(event.type.name());
        Cells.writeOptionalLong(writer, event.clientOrderId);
        Cells.writeOptionalLong(writer, event.executionId);
        Cells.writeAmounts(writer, event.quantity, event.price, event.getScale(), false);
        Cells.writeOptionalEnum(writer, event.reason, Reason.NONE);
    }
}
