package com.rakestone.checker.csv;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.csv.CsvReader;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolScales;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The format of trace.csv. A row that the gateway must deny, such as one with a negative quantity, is valid. */
public final class TraceCsv extends CsvFormat<TraceRow> {
    private static final List<Action> ACTIONS = List.of(Action.values());

    private static final List<String> NEW_COLUMNS =
            List.of("account", "symbol", "side", "quantity", "price", "time_in_force");
    private static final List<String> CANCEL_COLUMNS = List.of("orig_client_order_id");
    private static final List<String> REPLACE_COLUMNS = List.of("orig_client_order_id", "quantity", "price");
    private static final long MAX_TIME_US = TimeUnit.DAYS.toMicros(365);

    private final SymbolScales scales;

    public TraceCsv() {
        this(SymbolScales.DEFAULT);
    }

    /** A row without a symbol has the default scale. */
    public TraceCsv(SymbolScales scales) {
        super("time_us,strategy,action,client_order_id,orig_client_order_id,venue,account,symbol,side,quantity,price,"
                + "time_in_force");
        this.scales = scales;
    }

    /** Merges {@code sources}, each sorted by time, because the file must be sorted too. */
    @Override
    public void writeRows(Path file, List<RowSource<TraceRow>> sources) {
        super.writeRows(file, List.of(() -> new MergingReader<>(sources, row -> row.timeUs)));
    }

    @Override
    TraceRow createRow() {
        return new TraceRow();
    }

    @Override
    void parseRow(CsvReader reader, TraceRow row) {
        long timeUs = reader.getLong("time_us", 0, MAX_TIME_US);
        if (timeUs < row.timeUs) {
            throw reader.createError(
                    "time_us", "is below the previous row's " + row.timeUs + "; sort the trace by time_us");
        }
        row.timeUs = timeUs;
        row.strategyId = Cells.readStrategyId(reader);
        row.action = reader.getEnum("action", ACTIONS);
        Cells.requireCells(reader, getRequiredColumns(row.action), row.action);
        row.clientOrderId = reader.getLong("client_order_id", 1, Long.MAX_VALUE);
        row.origClientOrderId = Cells.readOptionalLong(reader, "orig_client_order_id");
        row.venue = reader.getName("venue");
        row.account = reader.isEmpty("account") ? "" : reader.getName("account");
        row.symbol = reader.isEmpty("symbol") ? "" : reader.getName("symbol");
        row.side = Cells.readOptionalSide(reader);
        Scale scale = scales.getScale(row.symbol);
        row.quantity = Cells.readOptionalQuantity(reader, scale);
        row.price = Cells.readOptionalPrice(reader, scale);
        row.timeInForce = reader.isEmpty("time_in_force")
                ? TimeInForce.NULL_VAL
                : reader.getEnum("time_in_force", OrderTerms.TIMES_IN_FORCE);
    }

    @Override
    void formatRow(TraceRow row, CsvWriter writer) {
        writer.addLong(row.timeUs)
                .addLong(row.strategyId)
                .addText(row.action.name())
                .addLong(row.clientOrderId);
        if (row.action == Action.CANCEL || row.action == Action.REPLACE) {
            writer.addLong(row.origClientOrderId);
        } else {
            writer.addEmpty();
        }
        writer.addText(row.venue).addText(row.account).addText(row.symbol);
        Cells.writeOptionalEnum(writer, row.side, Side.NULL_VAL);
        Cells.writeAmounts(
                writer,
                row.quantity,
                row.price,
                scales.getScale(row.symbol),
                row.action == Action.NEW || row.action == Action.REPLACE);
        Cells.writeOptionalEnum(writer, row.timeInForce, TimeInForce.NULL_VAL);
    }

    private static List<String> getRequiredColumns(Action action) {
        return switch (action) {
            case NEW -> NEW_COLUMNS;
            case CANCEL -> CANCEL_COLUMNS;
            case REPLACE -> REPLACE_COLUMNS;
            case CANCEL_ALL -> List.of();
        };
    }
}
