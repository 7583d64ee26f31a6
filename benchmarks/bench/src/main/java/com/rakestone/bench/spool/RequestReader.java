package com.rakestone.bench.spool;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.RowReader;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes one strategy's requests without allocating. */
public final class RequestReader implements RowReader<TraceRow> {
    private static final Action[] ACTIONS = Action.values();

    private final RecordReader records;
    private final List<String> names;
    private final TraceRow row = new TraceRow();

    public RequestReader(InputStream input, int strategyId, List<String> names) {
        records = new RecordReader(input);
        this.names = names;
        row.strategyId = strategyId;
    }

    @Override
    public @Nullable TraceRow readRow() {
        if (!records.hasRecord()) {
            return null;
        }
        row.timeUs += records.getLong();
        row.action = ACTIONS[records.getInt()];
        row.clientOrderId += records.getLong();
        row.origClientOrderId = records.getLong();
        row.venue = names.get(records.getInt());
        row.account = names.get(records.getInt());
        row.symbol = names.get(records.getInt());
        row.side = Side.get((short) records.getInt());
        row.quantity = records.getLong();
        row.price = records.getLong();
        row.scale = Scale.ofCode(records.getInt());
        row.timeInForce = TimeInForce.get((short) records.getInt());
        return row;
    }

    @Override
    public void close() {
        records.close();
    }
}
