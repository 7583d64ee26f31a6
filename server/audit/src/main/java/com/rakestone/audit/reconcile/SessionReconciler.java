package com.rakestone.audit.reconcile;

import com.rakestone.audit.reconcile.Break.Kind;
import com.rakestone.audit.replay.Replay;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.VenueReport;
import com.rakestone.venue.ledger.LedgerRow;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges one session's ledger rows with the replay, in constant memory.
 *
 * <p>Before the engine applies a report, the ledger is read up to that report. An arrival precedes its own answer, so
 * every arrival passed on the way must be the next request in the engine's queue of unanswered requests.
 *
 * <p>The merge continues through the days that are not selected. There, only a row of a selected day can be a break.
 */
final class SessionReconciler implements AutoCloseable {
    private final Replay replay;
    private final int sessionId;
    private final String venue;
    private final Reconciliation result;
    private final SessionRows rows;
    private final RowComparator comparator;

    /** The requests that the ledger has passed over. The entry of an omission may not be applied yet. */
    private final LongArrayQueue skippedNumbers = new LongArrayQueue();

    private long lastArrivalNumber;
    private long requestCount;
    private long reportCount;
    private long executionCount;

    /** An arrival that the journal has not reached. The search for a report that the ledger lacks reads that far. */
    private @Nullable LedgerRow earlyArrival;

    SessionReconciler(Replay replay, int sessionId, LedgerFile ledger, Reconciliation result) {
        this.replay = replay;
        this.sessionId = sessionId;
        this.result = result;
        venue = ledger.venue();
        lastArrivalNumber = getQueue().getLastRequestNumber();
        rows = new SessionRows(
                ledger,
                sessionId,
                getQueue().getLastReportSequence(),
                () -> getQueue().getIncarnation(),
                replay::isDaySelected);
        comparator = new RowComparator(rows.getNames());
    }

    void compareReport(VenueReport report) {
        LedgerRow row = seekReport(report);
        if (row == null) {
            return;
        }
        if (report.isExecution) {
            executionCount += replay.isCurrentDaySelected() ? 1 : 0;
            completeReport(row, comparator.compareExecution(report, replay.getReferenceData(), row));
        } else {
            skipRequests(report.requestNumber + 1);
            reportMissingArrivals(report.requestNumber, 0);
            completeReport(row, comparator.compareOrderReport(report, row));
        }
    }

    void endDay() {
        handleEarlyArrival();
        reportMissingArrivals(Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /** Returns whether only the rest of the journal can tell if it lacks a row of the selected day. */
    boolean needsLaterDays() {
        return rows.mayHaveSelectedRow();
    }

    void finishSession() {
        handleEarlyArrival();
        if (!replay.isStopped()) {
            rows.releaseLaterIncarnations();
            for (LedgerRow row = rows.peekRow(); row != null && rows.isRowSettled(); row = rows.advanceRow()) {
                handleUnmatchedRow(row);
            }
            if (rows.isRowSettled()) {
                addBreak(Kind.LEDGER_TRUNCATED, 0, 0, "may have more rows: the ledger ends inside a block");
            }
        }
        reportMissingArrivals(Long.MAX_VALUE, Long.MAX_VALUE);
        result.addSession(
                new SessionSummary(
                        replay.getGroupId(),
                        sessionId,
                        venue,
                        requestCount,
                        reportCount,
                        executionCount,
                        replay.isCurrentDaySelected() ? getQueue().getUnansweredCount() : 0),
                rows.getOtherSessionIds());
    }

    @Override
    public void close() {
        rows.close();
    }

    /** Returns the ledger's row for a journaled report; null if it has none, or if the engine ignores the report. */
    private @Nullable LedgerRow seekReport(VenueReport report) {
        long sequence = report.sequence;
        if (sequence != getQueue().getLastReportSequence() + 1) {
            return null;
        }
        LedgerRow row = rows.peekRow();
        for (; row != null && row.getSequence() < sequence; row = rows.advanceRow()) {
            handleEarlyArrival();
            if (row.getType().isArrival() && row.getRequestNumber() > getQueue().getLastRequestNumber()) {
                earlyArrival = new LedgerRow().copyFrom(row);
            } else {
                handleUnmatchedRow(row);
            }
        }
        if (row == null || row.getSequence() > sequence) {
            if (isSelected(report.tradingDay)) {
                addBreak(Kind.REPORT_MISSING_AT_VENUE, report.strategyId, report.orderId, "report " + sequence);
            }
            return null;
        }
        handleEarlyArrival();
        return row;
    }

    private void handleEarlyArrival() {
        if (earlyArrival != null) {
            handleUnmatchedRow(earlyArrival);
            earlyArrival = null;
        }
    }

    private void completeReport(LedgerRow row, String differences) {
        reportCount += replay.isCurrentDaySelected() ? 1 : 0;
        if (!differences.isEmpty()) {
            addRowBreak(Kind.REPORT_MISMATCH, row, differences);
        }
        rows.advanceRow();
    }

    private void handleUnmatchedRow(LedgerRow row) {
        long number = row.getRequestNumber();
        if (row.getType().isReport()) {
            addRowBreak(Kind.REPORT_MISSING_IN_JOURNAL, row, comparator.describeRow(row, replay.getReferenceData()));
        } else if (isDeletedByDetach(number)) {
            lastArrivalNumber = Math.max(lastArrivalNumber, number);
        } else if (number <= lastArrivalNumber) {
            addRowBreak(Kind.REQUEST_REPEATED, row, "arrived after request " + lastArrivalNumber);
        } else if (getQueue().findNextRequestNumber(number - 1) != number) {
            addRowBreak(Kind.REQUEST_MISSING_IN_JOURNAL, row, comparator.describeRow(row, replay.getReferenceData()));
        } else {
            compareArrival(row, number);
        }
    }

    /** The fields of such a request can no longer be compared, but those of its reports are. */
    private boolean isDeletedByDetach(long number) {
        return getQueue().isResetDue()
                && getQueue().getUnansweredCount() == 0
                && number <= getQueue().getLastRequestNumber();
    }

    private void compareArrival(LedgerRow row, long number) {
        skipRequests(number);
        lastArrivalNumber = number;
        requestCount += replay.isCurrentDaySelected() ? 1 : 0;
        String differences = comparator.compareRequest(getQueue(), replay.getReferenceData(), row);
        if (!differences.isEmpty()) {
            addRowBreak(Kind.REQUEST_MISMATCH, row, differences);
        }
    }

    /** Requests are sent in order, so none below {@code endNumber} arrives later. */
    private void skipRequests(long endNumber) {
        if (lastArrivalNumber + 1 >= endNumber) {
            return;
        }
        for (long number = getQueue().findNextRequestNumber(lastArrivalNumber);
                number != VenueQueue.NO_REQUEST && number < endNumber;
                number = getQueue().findNextRequestNumber(number)) {
            skippedNumbers.offerLong(number);
            lastArrivalNumber = number;
        }
    }

    /** An omission is journaled before the answer to any later request, so a deadline excuses only the last requests. */
    private void reportMissingArrivals(long lastNumber, long wallClockNs) {
        while (!skippedNumbers.isEmpty() && skippedNumbers.peekLong() <= lastNumber) {
            long number = skippedNumbers.pollLong();
            if (replay.isCurrentDaySelected() && !getQueue().isWithheld(number, wallClockNs)) {
                addBreak(
                        Kind.REQUEST_MISSING_AT_VENUE,
                        getQueue().getStrategyId(number),
                        getQueue().getClientOrderId(number),
                        "request " + number);
            }
        }
    }

    private boolean isSelected(int orderDay) {
        return replay.isCurrentDaySelected() || replay.isDaySelected(orderDay);
    }

    private void addRowBreak(Kind kind, LedgerRow row, String detail) {
        if (!isSelected(row.getTradingDay())) {
            return;
        }
        String number = row.getType().isReport() ? "report " + row.getSequence() : "request " + row.getRequestNumber();
        addBreak(kind, row.getStrategyId(), row.getOrderId(), number + " (" + row.getType() + "): " + detail);
    }

    private void addBreak(Kind kind, int strategyId, long orderId, String detail) {
        result.addBreak(new Break(
                kind,
                replay.getGroupId(),
                replay.getIndex(),
                venue,
                strategyId,
                orderId,
                "session " + sessionId + " " + detail));
    }

    private VenueQueue getQueue() {
        return replay.getEngine().getVenueQueue(sessionId);
    }
}
