package com.rakestone.fixvenue;

import com.rakestone.config.FixVenueSettings;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.Map;
import java.util.Objects;
import quickfix.FixVersions;
import quickfix.Message;
import quickfix.SystemTime;
import quickfix.field.Account;
import quickfix.field.AvgPx;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.CxlRejReason;
import quickfix.field.CxlRejResponseTo;
import quickfix.field.ExecID;
import quickfix.field.ExecRefID;
import quickfix.field.ExecRestatementReason;
import quickfix.field.ExecTransType;
import quickfix.field.ExecType;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LeavesQty;
import quickfix.field.MsgType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TransactTime;

/** Converts reports to ExecutionReport and OrderCancelReject messages, on any thread. */
final class ReportEncoder {
    private final boolean isFix42;
    private final Map<String, String> venueSymbols;

    ReportEncoder(FixVenueSettings settings) {
        isFix42 = settings.getBeginString().equals(FixVersions.BEGINSTRING_FIX42);
        venueSymbols = settings.getVenueSymbols();
    }

    Message encodeReport(FixReport report) {
        LedgerRow row = report.row();
        Message message = new Message();
        message.setString(
                OrderID.FIELD, report.hasOrderArrived() ? row.getStrategyId() + "-" + row.getOrderId() : "NONE");
        if (row.getRequestNumber() == 0) {
            message.setString(
                    ClOrdID.FIELD, FixOrderId.format(row.getTradingDay(), row.getStrategyId(), row.getClientOrderId()));
        } else {
            encodeRequestIds(Objects.requireNonNull(report.cause()), message);
        }
        message.setChar(OrdStatus.FIELD, getOrderStatus(report));
        message.setUtcTimeStamp(TransactTime.FIELD, SystemTime.getLocalDateTime(), true);
        if (row.getReason() != Reason.NONE) {
            message.setString(Text.FIELD, row.getReason().name());
        }
        if (row.getType() == LedgerRowType.CANCEL_REJECTED || row.getType() == LedgerRowType.REPLACE_REJECTED) {
            encodeCancelReject(report, message);
        } else {
            encodeExecutionReport(report, message);
        }
        return message;
    }

    private static void encodeRequestIds(FixRequest request, Message message) {
        message.setString(ClOrdID.FIELD, request.clOrdId());
        if (request.type() != LedgerRowType.NEW) {
            message.setString(OrigClOrdID.FIELD, request.origClOrdId());
        }
    }

    private static void encodeCancelReject(FixReport report, Message message) {
        message.getHeader().setString(MsgType.FIELD, MsgType.ORDER_CANCEL_REJECT);
        message.setChar(
                CxlRejResponseTo.FIELD,
                report.row().getType() == LedgerRowType.CANCEL_REJECTED
                        ? CxlRejResponseTo.ORDER_CANCEL_REQUEST
                        : CxlRejResponseTo.ORDER_CANCEL_REPLACE_REQUEST);
        int knownOrderReason = report.row().getReason() == Reason.TOO_LATE
                ? CxlRejReason.TOO_LATE_TO_CANCEL
                : CxlRejReason.BROKER_EXCHANGE_OPTION;
        message.setInt(CxlRejReason.FIELD, report.hasOrderArrived() ? knownOrderReason : CxlRejReason.UNKNOWN_ORDER);
    }

    private void encodeExecutionReport(FixReport report, Message message) {
        LedgerRow row = report.row();
        LedgerRowType type = row.getType();
        boolean isCorrection = report.correctedQuantity() > 0;
        message.getHeader().setString(MsgType.FIELD, MsgType.EXECUTION_REPORT);
        message.setString(
                ExecID.FIELD,
                type == LedgerRowType.FILLED
                        ? Long.toString(row.getExecutionId())
                        : "R" + row.getSessionId() + "-" + row.getSequence());
        message.setChar(ExecType.FIELD, getExecutionType(report));
        if (isFix42) {
            char reductionType = isCorrection ? ExecTransType.CORRECT : ExecTransType.CANCEL;
            message.setChar(ExecTransType.FIELD, type == LedgerRowType.BUSTED ? reductionType : ExecTransType.NEW);
        }
        message.setString(Account.FIELD, report.account());
        message.setString(Symbol.FIELD, venueSymbols.getOrDefault(report.symbol(), report.symbol()));
        FixCodes.SIDES.writeValue(message, row.getSide());
        message.setString(OrderQty.FIELD, Long.toString(report.orderQuantity()));
        message.setString(CumQty.FIELD, Long.toString(report.filledQuantity()));
        message.setString(LeavesQty.FIELD, Long.toString(report.getLeavesQuantity()));
        // The field is required, but the book keeps no average.
        message.setInt(AvgPx.FIELD, 0);
        message.setString(type.isExecution() ? LastPx.FIELD : Price.FIELD, Prices.format(row.getPrice()));
        if (type.isExecution()) {
            message.setString(
                    LastQty.FIELD, Long.toString(isCorrection ? report.correctedQuantity() : row.getQuantity()));
        }
        if (type == LedgerRowType.BUSTED) {
            message.setString(ExecRefID.FIELD, Long.toString(row.getExecutionId()));
        } else if (report.isRestatement()) {
            message.setInt(ExecRestatementReason.FIELD, ExecRestatementReason.BROKER_OPTION);
        } else if (type == LedgerRowType.REJECTED) {
            message.setInt(OrdRejReason.FIELD, OrdRejReason.BROKER_EXCHANGE_OPTION);
        } else if (row.getReason() == Reason.IOC_EXPIRED) {
            FixCodes.TIMES_IN_FORCE.writeValue(
                    message, Objects.requireNonNull(report.cause()).timeInForce());
        }
    }

    private char getExecutionType(FixReport report) {
        char fix42FillType = report.getLeavesQuantity() > 0 ? ExecType.PARTIAL_FILL : ExecType.FILL;
        char reductionType = report.correctedQuantity() > 0 ? ExecType.TRADE_CORRECT : ExecType.TRADE_CANCEL;
        return switch (report.row().getType()) {
            case ACCEPTED -> ExecType.NEW;
            case REJECTED -> ExecType.REJECTED;
            case CANCELED -> ExecType.CANCELED;
            case REPLACED -> report.isRestatement() ? ExecType.RESTATED : ExecType.REPLACED;
            case FILLED -> isFix42 ? fix42FillType : ExecType.TRADE;
            case BUSTED -> isFix42 ? fix42FillType : reductionType;
            default ->
                throw new IllegalStateException("row type " + report.row().getType() + " has no ExecType");
        };
    }

    /** The venue does not remember how an order ended, so a later report of it says DoneForDay. */
    private static char getOrderStatus(FixReport report) {
        if (report.row().getType() == LedgerRowType.REJECTED || !report.hasOrderArrived()) {
            return OrdStatus.REJECTED;
        } else if (report.row().getType() == LedgerRowType.CANCELED) {
            return OrdStatus.CANCELED;
        } else if (report.orderQuantity() == 0) {
            return OrdStatus.DONE_FOR_DAY;
        } else if (report.getLeavesQuantity() == 0) {
            return OrdStatus.FILLED;
        }
        return report.filledQuantity() > 0 ? OrdStatus.PARTIALLY_FILLED : OrdStatus.NEW;
    }
}
