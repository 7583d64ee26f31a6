package com.rakestone.config.csv;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Reads a venue's export of its executions, which may have further columns. */
public final class StatementCsv {
    private static final CsvColumns COLUMNS = CsvColumns.of("execution_id", "symbol", "side", "quantity", "price")
            .withOptional("type", "cl_ord_id", "account", "venue_time")
            .withUnknownAllowed();
    private static final List<EventType> TYPES = List.of(EventType.FILLED, EventType.BUSTED);
    private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL, Side.SELL_SHORT);
    private static final Pattern ROUNDED_NUMBER = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");

    private StatementCsv() {}

    public static void readRows(Path file, Consumer<StatementRow> consumer) {
        try (CsvReader reader = CsvReader.open(file, COLUMNS)) {
            while (reader.readRow()) {
                consumer.accept(new StatementRow(
                        reader.getLineNumber(),
                        !reader.isEmpty("type") && reader.getEnum("type", TYPES) == EventType.BUSTED,
                        readExecutionId(reader),
                        reader.getText("cl_ord_id"),
                        reader.getText("account"),
                        reader.getName("symbol"),
                        reader.getEnum("side", SIDES),
                        readQuantity(reader),
                        reader.getExactPrice("price"),
                        readVenueTimeNs(reader)));
            }
        }
    }

    private static BigDecimal readQuantity(CsvReader reader) {
        BigDecimal quantity = reader.getExactQuantity("quantity");
        if (quantity.signum() <= 0) {
            throw reader.createError("quantity", "must be positive");
        }
        return quantity;
    }

    private static String readExecutionId(CsvReader reader) {
        String text = reader.getText("execution_id");
        if (text.isEmpty()) {
            throw reader.createError("execution_id", "is empty");
        }
        if (ROUNDED_NUMBER.matcher(text).matches()) {
            throw reader.createError("execution_id", "was rounded by a spreadsheet; use the venue's original file");
        }
        return text;
    }

    private static long readVenueTimeNs(CsvReader reader) {
        try {
            return reader.isEmpty("venue_time") ? 0 : Timestamps.parseTimeNs(reader.getText("venue_time"));
        } catch (IllegalArgumentException error) {
            throw reader.createError("venue_time", Timestamps.REQUIREMENT);
        }
    }
}
