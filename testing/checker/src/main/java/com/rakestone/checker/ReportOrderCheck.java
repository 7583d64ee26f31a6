package com.rakestone.checker;

import com.rakestone.checker.result.Check;
import com.rakestone.protocol.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.agrona.collections.MutableLong;

/** Checks that the reports of each venue session are delivered and journaled in the order of the ledger. */
final class ReportOrderCheck {
    private static final int ROW_NUMBER_COLUMN = 0;

    private final StrategyContext context;
    private final String venue;
    private final Map<Integer, Deliveries> deliveriesBySession = new HashMap<>();

    /** Creates the check of one strategy's events from one venue. */
    ReportOrderCheck(StrategyContext context, String venue) {
        this.context = context;
        this.venue = venue;
    }

    /** Checks the order between strategies, from the streams that {@link #forEachStream} gave for {@code session}. */
    static void checkSession(String session, List<StrategyStream> streams, ViolationLog violations) {
        MutableLong previousIndex = new MutableLong();
        StrategyStream.mergeRows(streams, ROW_NUMBER_COLUMN, (cursor, strategyId) -> {
            long rowNumber = cursor.readLong();
            long journalIndex = cursor.readLong();
            long clientOrderId = cursor.readLong();
            if (journalIndex < previousIndex.get()) {
                violations.addViolation(
                        Check.REPORT_ORDER,
                        strategyId,
                        clientOrderId,
                        "the report in ledger row " + rowNumber + " of " + session + " has journal_index "
                                + journalIndex + ", but the session's previous report has " + previousIndex.get());
            }
            previousIndex.set(journalIndex);
        });
    }

    void checkDelivery(int sessionId, long rowNumber, Event event) {
        Deliveries deliveries = deliveriesBySession.computeIfAbsent(sessionId, key -> new Deliveries());
        if (rowNumber < deliveries.lastRowNumber) {
            context.addViolation(
                    Check.REPORT_ORDER,
                    event.clientOrderId,
                    event + " delivers ledger row " + rowNumber + " of " + describeSession(sessionId) + " after row "
                            + deliveries.lastRowNumber);
            return;
        }
        deliveries.lastRowNumber = rowNumber;
        deliveries.rows.addRow(rowNumber, event.journalIndex, event.clientOrderId);
    }

    void forEachStream(BiConsumer<String, StrategyStream> consumer) {
        deliveriesBySession.forEach((sessionId, deliveries) ->
                consumer.accept(describeSession(sessionId), new StrategyStream(context.strategyId(), deliveries.rows)));
    }

    private String describeSession(int sessionId) {
        return venue + " session " + sessionId;
    }

    private static final class Deliveries {
        final PackedRows rows = new PackedRows(3);
        long lastRowNumber;
    }
}
