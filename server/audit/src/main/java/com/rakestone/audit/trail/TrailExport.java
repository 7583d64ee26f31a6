package com.rakestone.audit.trail;

import com.rakestone.config.InvalidInputException;
import com.rakestone.config.csv.CsvColumns;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.protocol.FillAttributes;
import com.rakestone.protocol.OrderInstructions;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Writes the audit trail as CSV, one group after another. */
public final class TrailExport {
    public static final CsvColumns COLUMNS = CsvColumns.of(
                    "group",
                    "journal_index",
                    "time",
                    "trading_day",
                    "category",
                    "type",
                    "strategy",
                    "sequence",
                    "client_order_id",
                    "orig_client_order_id",
                    "venue",
                    "account",
                    "symbol",
                    "side",
                    "time_in_force",
                    "quantity",
                    "price",
                    "execution_id",
                    "reason",
                    "limit_amount",
                    "used_amount",
                    "requested_amount",
                    "author",
                    "detail",
                    "key",
                    "journal_generation")
            .withOptional(Stream.of(
                            OrderInstructions.FIELDS.stream().map(OrderInstructions.Field::getColumnName),
                            Stream.of("venue_order_id", "venue_execution_id", "venue_time", "venue_text"),
                            OrderInstructions.TYPE_COLUMN_NAMES.stream(),
                            FillAttributes.COLUMN_NAMES.stream())
                    .flatMap(Function.identity())
                    .toArray(String[]::new));

    private final CsvWriter csv;
    private long rowCount;
    private boolean hasStrategyRow;

    /** The entries of a batch share one time, so it is formatted once. */
    private long formattedTimeNs = Long.MIN_VALUE;

    private String formattedTime = "";

    private TrailExport(CsvWriter csv) {
        this.csv = csv;
    }

    /** Writes to {@code csv}, which has the {@link #COLUMNS}, and returns the row count. */
    public static long writeRows(List<Trail> trails, TrailFilter filter, CsvWriter csv) {
        TrailExport export = new TrailExport(csv);
        trails.forEach(trail -> trail.readRecords(filter, export::writeRow));
        if (!filter.selectsEveryOrder() && !export.hasStrategyRow) {
            throw new InvalidInputException(
                    "the selected entries have no request or event of " + filter.describeOrders());
        }
        return export.rowCount;
    }

    private void writeRow(TrailRecord record) {
        if (record.wallClockNs != formattedTimeNs) {
            formattedTimeNs = record.wallClockNs;
            formattedTime = record.getTime().toString();
        }
        addIntegers(record.groupId, record.journalIndex);
        csv.addText(formattedTime);
        addIntegers(record.tradingDay);
        csv.addText(record.category.name()).addText(record.type);
        addIntegers(record.strategyId, record.sequence, record.clientOrderId, record.origClientOrderId);
        csv.addText(record.venue)
                .addText(record.account)
                .addText(record.symbol)
                .addText(record.side)
                .addText(record.timeInForce);
        addNumbers(record.scale.quantityDecimals(), record.quantity);
        addPrice(record);
        addIntegers(record.executionId);
        csv.addText(record.reason);
        addNumbers(record.amountDecimals, record.limitAmount, record.usedAmount, record.requestedAmount);
        csv.addText(record.author).addText(record.detail).addText(record.key);
        addIntegers(record.journalGeneration);
        for (OrderInstructions.Field field : OrderInstructions.FIELDS) {
            csv.addText(record.instructions.getText(field));
        }
        csv.addText(record.venueOrderId)
                .addText(record.venueExecutionId)
                .addText(
                        record.venueTimeNs == 0
                                ? ""
                                : Instant.EPOCH.plusNanos(record.venueTimeNs).toString())
                .addText(record.venueText);
        record.instructions.formatTypeFields().forEach(csv::addTextOrNumber);
        record.fillAttributes.listValues().forEach(csv::addTextOrNumber);
        csv.endRow();
        rowCount++;
        hasStrategyRow |= record.isOfStrategy();
    }

    private void addIntegers(long... values) {
        addNumbers(0, values);
    }

    private void addPrice(TrailRecord record) {
        if (record.hasPrice()) {
            csv.addPrice(record.price, record.scale);
        } else {
            csv.addEmpty();
        }
    }

    private void addNumbers(int decimalPlaces, long... values) {
        for (long value : values) {
            if (value == 0) {
                csv.addEmpty();
            } else {
                csv.addDecimal(value, decimalPlaces);
            }
        }
    }
}
