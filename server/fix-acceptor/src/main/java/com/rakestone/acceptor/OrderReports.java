package com.rakestone.acceptor;

import static com.rakestone.acceptor.RequestRows.ACKED;
import static com.rakestone.acceptor.RequestRows.CONFIRMED;
import static com.rakestone.acceptor.RequestRows.CURRENT_NOTE;
import static com.rakestone.acceptor.RequestRows.END_STATUS;
import static com.rakestone.acceptor.RequestRows.FILLED_QUANTITY;
import static com.rakestone.acceptor.RequestRows.ID;
import static com.rakestone.acceptor.RequestRows.KIND;
import static com.rakestone.acceptor.RequestRows.NET_QUANTITY;
import static com.rakestone.acceptor.RequestRows.NET_VALUE;
import static com.rakestone.acceptor.RequestRows.NEXT_PENDING;
import static com.rakestone.acceptor.RequestRows.NOTE;
import static com.rakestone.acceptor.RequestRows.ORDER;
import static com.rakestone.acceptor.RequestRows.PRICE;
import static com.rakestone.acceptor.RequestRows.QUANTITY;
import static com.rakestone.acceptor.RequestRows.REJECTION;
import static com.rakestone.acceptor.RequestRows.STATE;
import static com.rakestone.acceptor.RequestRows.UNANSWERED;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import org.agrona.collections.Long2LongCounterMap;

/** Applies an order's events to its row, and appends the reports that they cause. */
final class OrderReports {
    private static final long DAILY_INDEX_COUNT = 1_000_000_000;

    private final RequestRows rows;
    private final NoteStore notes;
    private final MessageStore messages;
    private final ExecutedOrders executedOrders;
    private final Message message = new Message();
    private final Note note = new Note();

    /** By order ID. Every recovered fill, and each partial bust of one, has the executionId 0. */
    private final Long2LongCounterMap recoveredExecutionCounts = new Long2LongCounterMap(0);

    private int tradingDay;
    private boolean hasLateExecution;
    private long lateRecoveredCount;

    OrderReports(RequestRows rows, NoteStore notes, MessageStore messages, VenueOrderIndex venueOrders) {
        this.rows = rows;
        this.notes = notes;
        this.messages = messages;
        executedOrders = new ExecutedOrders(rows, notes, venueOrders);
    }

    void startDay(int newTradingDay, boolean isRestored) {
        tradingDay = newTradingDay;
        executedOrders.setRestored(isRestored);
    }

    boolean hasLateExecution() {
        return hasLateExecution;
    }

    /** Ignores the requests of native clients with the strategy's key. */
    void applyEvent(Event event) {
        if (event.type == EventType.NOTE) {
            executedOrders.applyOrigin(event);
            return;
        } else if (event.type == EventType.FILLED || event.type == EventType.BUSTED) {
            applyExecution(event);
            return;
        }
        int row = rows.findById(event.clientOrderId);
        if (row == Arena.NONE || isLost(row)) {
            return;
        }
        int order = rows.getInt(row, ORDER);
        if (event.isOutcome() && rows.getInt(row, STATE) == UNANSWERED) {
            applyOutcome(row, order, event);
        } else if (order != Arena.NONE) {
            applyVenueEvent(row, order, event);
        }
    }

    /** Gives the request of {@code row} its final answer. */
    void rejectRequest(int row, Reason reason, CharSequence text) {
        prepareRejection(row, reason);
        message.details.setValues("", "", 0, text);
        rows.putInt(row, REJECTION, messages.appendMessage(message));
    }

    /** Returns the answer to a request that has no row, or whose order is unknown. {@code order} has its state, if any. */
    Message prepareRefusal(int requestNote, char kind, int order, int reasonCode) {
        if (kind == Fix.NEW_ORDER || kind == Fix.STATUS_REQUEST) {
            notes.loadNote(requestNote, note);
            message.reset(Fix.EXECUTION_REPORT, requestNote);
            message.executionType = kind == Fix.NEW_ORDER ? Fix.REJECTED : Fix.ORDER_STATUS;
            message.orderNote = requestNote;
            message.quantity = note.quantity;
            message.price = note.price;
            message.executionId = messages.allocateReportId();
        } else {
            message.reset(kind == Fix.MASS_CANCEL ? Fix.MASS_CANCEL_REPORT : Fix.CANCEL_REJECT, requestNote);
        }
        message.orderStatus = Fix.REJECTED;
        if (order != Arena.NONE && kind != Fix.MASS_CANCEL) {
            copyOrderState(order);
        }
        message.reasonCode = reasonCode;
        return message;
    }

    /** Returns a report with the order's present state. */
    Message prepareReport(int order, char executionType, int requestNote) {
        message.reset(Fix.EXECUTION_REPORT, requestNote);
        message.executionType = executionType;
        message.executionId = messages.allocateReportId();
        copyOrderState(order);
        return message;
    }

    Message prepareMassCancelReport(int row) {
        message.reset(Fix.MASS_CANCEL_REPORT, rows.getInt(row, NOTE));
        message.orderId = rows.getLong(row, ID);
        return message;
    }

    private void applyOutcome(int row, int order, Event event) {
        int kind = rows.getInt(row, KIND);
        if (event.type == EventType.DENIED) {
            rejectRequest(row, event.reason, describeDenial(event));
            return;
        }
        rows.putInt(row, STATE, ACKED);
        if (kind == Fix.MASS_CANCEL) {
            messages.appendMessage(prepareMassCancelReport(row));
        } else if (kind == Fix.NEW_ORDER) {
            messages.appendMessage(prepareReport(row, Fix.PENDING_NEW, rows.getInt(row, NOTE)));
        } else if (order != Arena.NONE) {
            int last = order;
            while (rows.getInt(last, NEXT_PENDING) != Arena.NONE) {
                last = rows.getInt(last, NEXT_PENDING);
            }
            rows.putInt(last, NEXT_PENDING, row);
            prepareReport(order, kind == Fix.CANCEL ? Fix.PENDING_CANCEL : Fix.PENDING_REPLACE, rows.getInt(row, NOTE));
            message.originalNote = rows.getInt(order, CURRENT_NOTE);
            messages.appendMessage(message);
        }
    }

    private void applyVenueEvent(int row, int order, Event event) {
        switch (event.type) {
            case ACCEPTED -> {
                rows.putInt(order, STATE, CONFIRMED);
                prepareReport(order, Fix.NEW, rows.getInt(order, CURRENT_NOTE));
                executedOrders.indexReport(order, message, appendReport(message, event));
            }
            case REJECTED, CANCELED -> applyEnd(order, event);
            case REPLACED -> applyReplace(row, order, event);
            case REPLACE_REJECTED, CANCEL_REJECTED -> {
                if (row != order && rows.getInt(row, STATE) == ACKED) {
                    prepareRejection(row, event.reason);
                    rows.putInt(row, REJECTION, appendReport(message, event));
                }
            }
            default -> {}
        }
        rejectMootAmendments(order);
    }

    /** The gateway gives no event to a cancel or replace that its order's end has made moot, but FIX needs an answer. */
    private void rejectMootAmendments(int order) {
        while (rows.getInt(order, NEXT_PENDING) != Arena.NONE && hasEnded(order)) {
            rejectRequest(rows.getInt(order, NEXT_PENDING), Reason.TOO_LATE, "");
        }
    }

    private void applyEnd(int order, Event event) {
        int cancel = event.type == EventType.CANCELED ? findPending(order, Fix.CANCEL) : Arena.NONE;
        char status = event.type == EventType.REJECTED
                ? Fix.REJECTED
                : event.reason == Reason.DAY_EXPIRED && cancel == Arena.NONE ? Fix.EXPIRED : Fix.CANCELED;
        rows.putInt(order, END_STATUS, status);
        prepareReport(order, status, rows.getInt(order, CURRENT_NOTE));
        if (cancel != Arena.NONE) {
            settleAmendment(cancel, order);
            message.originalNote = message.requestNote;
            message.requestNote = rows.getInt(cancel, NOTE);
        }
        appendReport(message, event);
    }

    private void applyReplace(int row, int order, Event event) {
        int originalNote = rows.getInt(order, CURRENT_NOTE);
        settleAmendment(row, order);
        rows.putInt(order, STATE, CONFIRMED);
        rows.putInt(order, CURRENT_NOTE, rows.getInt(row, NOTE));
        rows.putLong(order, QUANTITY, event.quantity);
        rows.putLong(order, PRICE, event.price);
        prepareReport(order, Fix.REPLACED, rows.getInt(row, NOTE)).originalNote = originalNote;
        executedOrders.indexReport(order, message, appendReport(message, event));
    }

    private void applyExecution(Event event) {
        if (event.reason == Reason.PREVIOUS_DAY) {
            applyLateExecution(event);
            return;
        }
        int order = rows.findOrder(Math.abs(event.clientOrderId));
        boolean hasRequest = order != Arena.NONE && !isLost(order);
        if (order == Arena.NONE) {
            order = executedOrders.findOrAddLostOrder(event);
        }
        if (order == Arena.NONE) {
            return;
        }
        long quantity = event.type == EventType.FILLED ? event.quantity : -event.quantity;
        double value = Double.longBitsToDouble(rows.getLong(order, NET_VALUE)) + (double) quantity * event.price;
        rows.putLong(order, NET_QUANTITY, rows.getLong(order, NET_QUANTITY) + quantity);
        rows.putLong(order, NET_VALUE, Double.doubleToRawLongBits(value));
        if (event.type == EventType.FILLED && event.reason != Reason.CORRECTION) {
            rows.putLong(order, FILLED_QUANTITY, rows.getLong(order, FILLED_QUANTITY) + event.quantity);
        }
        if (!hasRequest && !isLost(order)) {
            // The lost replace's quantity is unknown, but CumQty must not exceed OrderQty.
            rows.putLong(
                    order, QUANTITY, Math.max(rows.getLong(order, QUANTITY), rows.getLong(order, FILLED_QUANTITY)));
        }
        prepareReport(order, Fix.TRADE, rows.getInt(order, CURRENT_NOTE)).isPossibleResend = !hasRequest;
        int address = appendExecution(message, event);
        if (!hasRequest) {
            executedOrders.indexReport(order, message, address);
        }
        rejectMootAmendments(order);
    }

    /** The ClOrdID and the totals of an earlier day's order are no longer known. */
    private void applyLateExecution(Event event) {
        message.reset(Fix.EXECUTION_REPORT, executedOrders.storeOrderNote(event));
        message.orderNote = message.requestNote;
        message.orderId = executedOrders.getOrderId(event);
        message.dayDifference = tradingDay - executedOrders.getTradingDay(event);
        message.orderStatus = Fix.DONE_FOR_DAY;
        appendExecution(message, event);
        hasLateExecution = true;
    }

    private int appendExecution(Message report, Event event) {
        report.executionType = event.type == EventType.FILLED ? Fix.TRADE : Fix.TRADE_CANCEL;
        report.lastQuantity = event.quantity;
        report.lastPrice = event.price;
        report.executionId = event.executionId;
        if (event.executionId == 0 && report.dayDifference == 0) {
            report.executionIndex = recoveredExecutionCounts.getAndIncrement(report.orderId);
        } else if (event.executionId == 0) {
            // The count of the order's own day is unknown, and must not be repeated.
            report.executionIndex = tradingDay * DAILY_INDEX_COUNT + lateRecoveredCount++;
        }
        return appendReport(report, event);
    }

    private boolean isLost(int row) {
        return rows.getInt(row, KIND) == Fix.NEW_ORDER && rows.getInt(row, END_STATUS) == Fix.DONE_FOR_DAY;
    }

    private int appendReport(Message report, Event event) {
        report.reasonCode = event.reason.value();
        if (event.venueDetails != null) {
            report.setDetails(event.venueDetails);
        }
        return messages.appendMessage(report);
    }

    private void prepareRejection(int row, Reason reason) {
        int order = rows.getInt(row, ORDER);
        if (order == row) {
            rows.putInt(order, END_STATUS, Fix.REJECTED);
        }
        settleAmendment(row, order);
        prepareRefusal(rows.getInt(row, NOTE), (char) rows.getInt(row, KIND), order, reason.value());
    }

    private void settleAmendment(int row, int order) {
        rows.putInt(row, STATE, CONFIRMED);
        for (int previous = order; previous != Arena.NONE; previous = rows.getInt(previous, NEXT_PENDING)) {
            if (rows.getInt(previous, NEXT_PENDING) == row) {
                rows.putInt(previous, NEXT_PENDING, rows.getInt(row, NEXT_PENDING));
            }
        }
    }

    private int findPending(int order, char kind) {
        int row = rows.getInt(order, NEXT_PENDING);
        while (row != Arena.NONE && rows.getInt(row, KIND) != kind) {
            row = rows.getInt(row, NEXT_PENDING);
        }
        return row;
    }

    /** A pending replace can raise the quantity of a filled order. */
    private boolean hasEnded(int order) {
        long maxQuantity = 0;
        for (int row = order; row != Arena.NONE; row = rows.getInt(row, NEXT_PENDING)) {
            maxQuantity = Math.max(maxQuantity, rows.getLong(row, QUANTITY));
        }
        return rows.getInt(order, END_STATUS) != 0 || rows.getLong(order, FILLED_QUANTITY) >= maxQuantity;
    }

    private void copyOrderState(int order) {
        message.orderNote = rows.getInt(order, NOTE);
        message.orderId = rows.getLong(order, ID);
        message.orderStatus = getStatus(order);
        message.quantity = rows.getLong(order, QUANTITY);
        message.price = rows.getLong(order, PRICE);
        message.netQuantity = rows.getLong(order, NET_QUANTITY);
        message.openQuantity = rows.getInt(order, END_STATUS) != 0
                ? 0
                : Math.max(0, message.quantity - rows.getLong(order, FILLED_QUANTITY));
        message.averagePrice = message.netQuantity == 0
                ? 0
                : Double.longBitsToDouble(rows.getLong(order, NET_VALUE)) / message.netQuantity;
    }

    /** In the specification's order of precedence. */
    private char getStatus(int order) {
        if (hasEnded(order)) {
            return rows.getInt(order, END_STATUS) != 0 ? (char) rows.getInt(order, END_STATUS) : Fix.FILLED;
        } else if (findPending(order, Fix.CANCEL) != Arena.NONE) {
            return Fix.PENDING_CANCEL;
        } else if (rows.getInt(order, NEXT_PENDING) != Arena.NONE) {
            return Fix.PENDING_REPLACE;
        } else if (rows.getLong(order, FILLED_QUANTITY) > 0) {
            return Fix.PARTIALLY_FILLED;
        }
        return rows.getInt(order, STATE) == CONFIRMED ? Fix.NEW : Fix.PENDING_NEW;
    }

    private static String describeDenial(Event denial) {
        String cause = denial.describeCause();
        if (!cause.isEmpty() || denial.limitAmount == 0) {
            return cause;
        }
        return "limit " + denial.formatAmount(denial.limitAmount) + ", used " + denial.formatAmount(denial.usedAmount)
                + ", requested " + denial.formatAmount(denial.requestedAmount);
    }
}
