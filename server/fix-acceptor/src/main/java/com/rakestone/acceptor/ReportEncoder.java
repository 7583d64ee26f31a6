package com.rakestone.acceptor;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.fix.MessageWriter;
import com.rakestone.fix.Timestamp;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.Reason;

/** Writes the bodies of the application messages. */
final class ReportEncoder {
    private static final int AVERAGE_EXTRA_DECIMALS = 3;
    private static final double AVERAGE_FACTOR = 1e3;

    /** Above it, a double has no digits for the extra decimals. */
    private static final double MAX_EXTENDED_AVERAGE = 1e12;

    private static final int DUPLICATE_ORDER = 6;

    private final MessageWriter writer;
    private final boolean isFix42;
    private final Timestamp transactTime = new Timestamp(Timestamp.MILLISECOND_DIGIT_COUNT);
    private final Note orderNote = new Note();
    private final Note originalNote = new Note();
    private final StringBuilder venueOrderId = new StringBuilder();
    private final StringBuilder venueExecutionId = new StringBuilder();
    private final StringBuilder detailText = new StringBuilder();
    private final StringBuilder value = new StringBuilder();

    ReportEncoder(MessageWriter writer, boolean isFix42) {
        this.writer = writer;
        this.isFix42 = isFix42;
    }

    void putExecutionReport(Message report, Note request, SessionState state) {
        NoteStore notes = state.notes;
        Note order = report.orderNote == report.requestNote ? request : notes.loadNote(report.orderNote, orderNote);
        Scale scale = Scale.ofCode(order.scaleCode);
        putOrderIds(report, request, state);
        if (report.originalNote != Arena.NONE) {
            putOptionalText(FIX42Tags.OrigClOrdID, notes.loadNote(report.originalNote, originalNote).clientId);
        } else if (request.kind == Fix.STATUS_REQUEST && !isFix42) {
            putOptionalText(Fix.ORD_STATUS_REQ_ID, request.originalId);
        }
        putExecutionIds(report, state);
        putExecutionType(report);
        writer.putCode(FIX42Tags.OrdStatus, report.orderStatus);
        if (report.executionType == Fix.REJECTED
                || (report.executionType == Fix.ORDER_STATUS && report.reasonCode != 0)) {
            writer.putCount(FIX42Tags.OrdRejReason, getOrderRejectReason(report.reasonCode));
        }
        putTerms(report, order, scale);
        if (isExecution(report)) {
            writer.putDecimal(FIX42Tags.LastShares, report.lastQuantity, scale.quantityDecimals());
            writer.putDecimal(FIX42Tags.LastPx, report.lastPrice, scale.priceDecimals());
        }
        writer.putDecimal(FIX42Tags.LeavesQty, report.openQuantity, scale.quantityDecimals());
        writer.putDecimal(FIX42Tags.CumQty, report.netQuantity, scale.quantityDecimals());
        if (Math.abs(report.averagePrice) < MAX_EXTENDED_AVERAGE) {
            writer.putDecimal(
                    FIX42Tags.AvgPx,
                    Math.round(report.averagePrice * AVERAGE_FACTOR),
                    scale.priceDecimals() + AVERAGE_EXTRA_DECIMALS);
        } else {
            writer.putDecimal(FIX42Tags.AvgPx, Math.round(report.averagePrice), scale.priceDecimals());
        }
        putTimeAndText(report);
    }

    void putCancelReject(Message reject, Note request, SessionState state) {
        putOrderIds(reject, request, state);
        putOptionalText(FIX42Tags.OrigClOrdID, request.originalId);
        writer.putCode(FIX42Tags.OrdStatus, reject.orderStatus);
        writer.putCode(FIX42Tags.CxlRejResponseTo, request.kind == Fix.CANCEL ? '1' : '2');
        writer.putCount(FIX42Tags.CxlRejReason, getCancelRejectReason(reject));
        putTimeAndText(reject);
    }

    void putMassCancelReport(Message report, Note request, SessionState state) {
        putOrderIds(report, request, state);
        writer.putCode(Fix.MASS_CANCEL_REQUEST_TYPE, request.orderType);
        writer.putCode(Fix.MASS_CANCEL_RESPONSE, report.reasonCode == 0 ? Fix.CANCEL_ALL_ORDERS : '0');
        if (request.orderType != Fix.CANCEL_ALL_ORDERS) {
            writer.putCount(Fix.MASS_CANCEL_REJECT_REASON, 0);
        }
        putTimeAndText(report);
    }

    void putTradeCaptureReport(Message report, Note copy, SessionState state) {
        Scale scale = Scale.ofCode(copy.scaleCode);
        putTradeReportId(report, copy, state);
        writer.putCount(Fix.TRADE_REPORT_TRANS_TYPE, copy.orderType == Fix.TRADE ? 0 : 1);
        writer.putCode(FIX42Tags.ExecType, copy.orderType);
        writer.putCount(FIX42Tags.ExecID, copy.executionId & Long.MAX_VALUE);
        putOptionalText(Fix.SECONDARY_EXEC_ID, copy.originalId);
        writer.putCode(Fix.PREVIOUSLY_REPORTED, 'N');
        putSymbol(copy);
        writer.putDecimal(FIX42Tags.LastShares, copy.quantity, scale.quantityDecimals());
        writer.putDecimal(FIX42Tags.LastPx, copy.price, scale.priceDecimals());
        writer.putText(FIX42Tags.TradeDate, copy.text);
        transactTime.setTime(copy.executionTimeNs);
        writer.putTimestamp(FIX42Tags.TransactTime, transactTime);
        writer.putCount(Fix.NO_SIDES, 1);
        writer.putCode(FIX42Tags.Side, copy.side);
        value.setLength(0);
        writer.putText(
                FIX42Tags.OrderID,
                value.append(copy.sourceStrategyId).append('-').append(copy.orderId));
        putOptionalText(FIX42Tags.SecondaryOrderID, copy.clientId);
        putOptionalText(FIX42Tags.Account, copy.account);
    }

    void putOptionalText(int tag, CharSequence text) {
        if (text.length() > 0) {
            writer.putText(tag, text);
        }
    }

    /** It names the execution, so that a repetition after a restore has the same value. A recovered fill has no ID to name. */
    private void putTradeReportId(Message report, Note copy, SessionState state) {
        value.setLength(0);
        value.append(copy.text).append('-').append(copy.sourceStrategyId).append('-');
        value.append(copy.hasFlag(Note.EARLIER_DAY) ? "P" : "")
                .append(copy.orderId)
                .append('-');
        if (copy.executionId == 0) {
            value.append('R').append(copy.sourceSequence);
            appendIfSet(state.getJournalGeneration());
        } else {
            value.append(copy.executionId & Long.MAX_VALUE).append(copy.orderType == Fix.TRADE ? "" : "B");
            appendIfSet(report.executionIndex);
        }
        writer.putText(Fix.TRADE_REPORT_ID, value);
    }

    private void putOrderIds(Message report, Note request, SessionState state) {
        report.details.copyStrings(venueOrderId, venueExecutionId, detailText);
        if (report.orderId > 0) {
            writer.putText(FIX42Tags.OrderID, startId(report, state).append(report.orderId));
        } else {
            writer.putText(FIX42Tags.OrderID, "NONE");
        }
        putOptionalText(FIX42Tags.SecondaryOrderID, venueOrderId);
        putOptionalText(FIX42Tags.ClOrdID, request.clientId);
    }

    /** Native IDs and report IDs restart each day, so each ID starts with its order's trading day. */
    private StringBuilder startId(Message report, SessionState state) {
        value.setLength(0);
        return value.append(state.getTradingDay() - report.dayDifference).append('-');
    }

    private void appendIfSet(long part) {
        if (part != 0) {
            value.append('-').append(part);
        }
    }

    /** A restore repeats report IDs, whereas an execution must keep its ExecID. */
    private void putExecutionIds(Message report, SessionState state) {
        if (isExecution(report)) {
            startId(report, state).append(report.orderId).append('-').append(report.executionId & Long.MAX_VALUE);
        } else {
            startId(report, state).append('R').append(report.executionId);
            appendIfSet(state.getJournalGeneration());
        }
        if (report.executionType == Fix.TRADE_CANCEL) {
            writer.putText(FIX42Tags.ExecRefID, value);
            value.append('B');
        }
        appendIfSet(report.executionIndex);
        writer.putText(FIX42Tags.ExecID, report.executionType == Fix.ORDER_STATUS ? "0" : value);
        if (!isFix42) {
            putOptionalText(Fix.SECONDARY_EXEC_ID, venueExecutionId);
        }
    }

    private void putExecutionType(Message report) {
        char type = report.executionType;
        if (isFix42) {
            writer.putCode(
                    FIX42Tags.ExecTransType, type == Fix.TRADE_CANCEL ? '1' : type == Fix.ORDER_STATUS ? '3' : '0');
            if (isExecution(report)) {
                type = report.openQuantity == 0 && report.netQuantity >= report.quantity
                        ? Fix.FILLED
                        : Fix.PARTIALLY_FILLED;
            } else if (type == Fix.ORDER_STATUS) {
                type = report.orderStatus;
            }
        }
        writer.putCode(FIX42Tags.ExecType, type);
    }

    private void putTerms(Message report, Note order, Scale scale) {
        putOptionalText(FIX42Tags.Account, order.account);
        putSymbol(order);
        writer.putCode(FIX42Tags.Side, order.side);
        if (report.quantity != 0) {
            writer.putDecimal(FIX42Tags.OrderQty, report.quantity, scale.quantityDecimals());
        }
        if (order.orderType != 0) {
            writer.putCode(FIX42Tags.OrdType, order.orderType);
            if (OrderDecoder.getOrderType(order.orderType).hasLimitPrice()) {
                writer.putDecimal(FIX42Tags.Price, report.price, scale.priceDecimals());
            }
            if (OrderDecoder.getOrderType(order.orderType).hasStopPrice()) {
                writer.putDecimal(FIX42Tags.StopPx, order.stopPrice, scale.priceDecimals());
            }
        }
        if (order.timeInForce != 0) {
            writer.putCode(FIX42Tags.TimeInForce, order.timeInForce);
        }
    }

    private void putSymbol(Note order) {
        writer.putText(FIX42Tags.Symbol, order.symbol.length() > 0 ? order.symbol : "[N/A]");
    }

    /** Text starts with the name of the reason. */
    private void putTimeAndText(Message report) {
        if (report.timeNs != 0) {
            transactTime.setTime(report.timeNs);
            writer.putTimestamp(FIX42Tags.TransactTime, transactTime);
        }
        value.setLength(0);
        if (report.reasonCode != 0) {
            value.append(
                            report.reasonCode == SessionState.DUPLICATE_ID
                                    ? "ID_CONFLICT"
                                    : Reason.get((short) report.reasonCode).name())
                    .append(detailText.length() > 0 ? ": " : "");
        }
        putOptionalText(FIX42Tags.Text, value.append(detailText));
    }

    private static boolean isExecution(Message report) {
        return report.executionType == Fix.TRADE || report.executionType == Fix.TRADE_CANCEL;
    }

    private static int getOrderRejectReason(int reasonCode) {
        if (reasonCode == SessionState.DUPLICATE_ID) {
            return DUPLICATE_ORDER;
        }
        return switch (Reason.get((short) reasonCode)) {
            case SESSION_DOWN, DAY_CLOSED, VENUE_BREAK -> 2;
            case NOTIONAL_LIMIT,
                    POSITION_LIMIT,
                    RATE_LIMIT,
                    ORDER_LIMIT,
                    OPEN_NOTIONAL_LIMIT,
                    STRATEGY_RATE_LIMIT,
                    FIRM_LIMIT,
                    REDUCE_ONLY -> 3;
            case UNKNOWN_ORDER -> 5;
            case ORDER_TOO_OLD, UNSENT -> 8;
            default -> 0;
        };
    }

    /** The gateway denies a cancel of an order that has ended as unknown. */
    private int getCancelRejectReason(Message reject) {
        if (reject.reasonCode == SessionState.DUPLICATE_ID) {
            return isFix42 ? 2 : DUPLICATE_ORDER;
        }
        return switch (Reason.get((short) reject.reasonCode)) {
            case TOO_LATE -> 0;
            case UNKNOWN_ORDER -> reject.orderId == 0 ? 1 : 0;
            case CANCEL_PENDING -> 3;
            default -> 2;
        };
    }
}
