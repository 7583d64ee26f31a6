package com.rakestone.fixvenue;

import com.rakestone.config.FixVenueSettings;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.Objects;
import quickfix.FixVersions;
import quickfix.field.Account;
import quickfix.field.AvgPx;
import quickfix.field.ClOrdID;
import quickfix.field.CommType;
import quickfix.field.Commission;
import quickfix.field.CumQty;
import quickfix.field.CxlRejReason;
import quickfix.field.CxlRejResponseTo;
import quickfix.field.ExecID;
import quickfix.field.ExecRefID;
import quickfix.field.ExecRestatementReason;
import quickfix.field.ExecTransType;
import quickfix.field.ExecType;
import quickfix.field.LastLiquidityInd;
import quickfix.field.LastMkt;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LeavesQty;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TransactTime;

/** Writes the bodies of ExecutionReport and OrderCancelReject messages, in ascending order of tags before any fill attributes, on any thread. */
final class ReportEncoder {
    private final boolean isFix42;
    private final boolean hasFillAttributes;
    private final int liquidityTag;
    private final SymbolAliases symbolAliases;

    ReportEncoder(FixVenueSettings settings, boolean hasFillAttributes) {
        this.hasFillAttributes = hasFillAttributes;
        liquidityTag = settings.liquidityTag();
        isFix42 = settings.getBeginString().equals(FixVersions.BEGINSTRING_FIX42);
        symbolAliases = SymbolAliases.createOutbound(settings);
    }

    /** Replaces the content of {@code body}, and returns the MsgType. */
    char encodeReport(FixReport report, long unixTimeMs, FieldWriter body) {
        if (report.isCancelReject()) {
            encodeCancelReject(report, unixTimeMs, body.clear());
            return MessageTypes.ORDER_CANCEL_REJECT;
        }
        encodeExecutionFields(report, body.clear());
        encodeOrderFields(report, unixTimeMs, body);
        if (hasFillAttributes && report.row.getType() == LedgerRowType.FILLED) {
            encodeFillAttributes(report, body);
        }
        return MessageTypes.EXECUTION_REPORT;
    }

    /** An order removes liquidity if its own request causes the fill. It then pays for each unit, and otherwise gets a rebate. */
    private void encodeFillAttributes(FixReport report, FieldWriter body) {
        FixRequest request = report.cause;
        boolean isTaker = request != null
                && request.id.getStrategyId() == report.row.getStrategyId()
                && request.getClientOrderId() == report.row.getClientOrderId();
        body.putString(Commission.FIELD, isTaker ? "0.003" : "-0.002")
                .putChar(CommType.FIELD, CommType.PER_UNIT)
                .putString(LastMkt.FIELD, "XSIM");
        if (!isFix42 || liquidityTag != FixVenueSettings.LAST_LIQUIDITY_IND) {
            body.putLong(liquidityTag, isTaker ? LastLiquidityInd.REMOVED_LIQUIDITY : LastLiquidityInd.ADDED_LIQUIDITY);
        }
    }

    private static void encodeCancelReject(FixReport report, long unixTimeMs, FieldWriter body) {
        FixRequest request = Objects.requireNonNull(report.cause);
        body.putBytes(ClOrdID.FIELD, request.clOrdId);
        encodeOrderId(report, body);
        body.putChar(OrdStatus.FIELD, getOrderStatus(report))
                .putBytes(OrigClOrdID.FIELD, request.origClOrdId)
                .putString(Text.FIELD, report.row.getReason().name())
                .putTimestamp(TransactTime.FIELD, unixTimeMs);
        int knownOrderReason = report.row.getReason() == Reason.TOO_LATE
                ? CxlRejReason.TOO_LATE_TO_CANCEL
                : CxlRejReason.BROKER_EXCHANGE_OPTION;
        body.putLong(CxlRejReason.FIELD, report.hasOrderArrived ? knownOrderReason : CxlRejReason.UNKNOWN_ORDER);
        body.putChar(
                CxlRejResponseTo.FIELD,
                report.row.getType() == LedgerRowType.CANCEL_REJECTED
                        ? CxlRejResponseTo.ORDER_CANCEL_REQUEST
                        : CxlRejResponseTo.ORDER_CANCEL_REPLACE_REQUEST);
    }

    /** Writes the tags up to LastQty. */
    private void encodeExecutionFields(FixReport report, FieldWriter body) {
        LedgerRow row = report.row;
        LedgerRowType type = row.getType();
        boolean isCorrection = report.correctedQuantity > 0;
        // AvgPx is required, but the book keeps no average.
        body.putName(Account.FIELD, report.account).putChar(AvgPx.FIELD, '0');
        if (row.getRequestNumber() == 0) {
            body.putOrderId(ClOrdID.FIELD, row.getTradingDay(), row.getStrategyId(), row.getClientOrderId());
        } else {
            body.putBytes(ClOrdID.FIELD, Objects.requireNonNull(report.cause).clOrdId);
        }
        body.putQuantity(CumQty.FIELD, report.filledQuantity, report.scale);
        if (type == LedgerRowType.FILLED) {
            body.putLong(ExecID.FIELD, row.getExecutionId());
        } else {
            body.beginField(ExecID.FIELD).appendChar('R').appendLong(row.getSessionId());
            body.appendChar('-').appendLong(row.getSequence()).endField();
        }
        if (type == LedgerRowType.BUSTED) {
            body.putLong(ExecRefID.FIELD, row.getExecutionId());
        }
        if (isFix42) {
            char reductionType = isCorrection ? ExecTransType.CORRECT : ExecTransType.CANCEL;
            body.putChar(ExecTransType.FIELD, type == LedgerRowType.BUSTED ? reductionType : ExecTransType.NEW);
        }
        if (type.isExecution()) {
            body.putPrice(LastPx.FIELD, row.getPrice(), report.scale)
                    .putQuantity(
                            LastQty.FIELD, isCorrection ? report.correctedQuantity : row.getQuantity(), report.scale);
        }
    }

    /** Writes the tags from OrderID. */
    private void encodeOrderFields(FixReport report, long unixTimeMs, FieldWriter body) {
        LedgerRow row = report.row;
        Reason reason = row.getReason();
        encodeOrderId(report, body);
        body.putQuantity(OrderQty.FIELD, report.orderQuantity, report.scale)
                .putChar(OrdStatus.FIELD, getOrderStatus(report));
        if (row.getRequestNumber() != 0 && Objects.requireNonNull(report.cause).type != LedgerRowType.NEW) {
            body.putBytes(OrigClOrdID.FIELD, report.cause.origClOrdId);
        }
        if (!row.getType().isExecution()) {
            body.putPrice(Price.FIELD, row.getPrice(), report.scale);
        }
        body.putChar(FixCodes.SIDES.tag(), FixCodes.SIDES.getCode(row.getSide()))
                .putName(Symbol.FIELD, symbolAliases.translateName(report.symbol));
        if (reason != Reason.NONE) {
            body.putString(Text.FIELD, reason.name());
        }
        // A stop order that expires at a later trigger has no request.
        if (reason == Reason.IOC_EXPIRED && report.cause != null) {
            body.putChar(FixCodes.TIMES_IN_FORCE.tag(), FixCodes.TIMES_IN_FORCE.getCode(report.cause.timeInForce));
        }
        body.putTimestamp(TransactTime.FIELD, unixTimeMs);
        if (row.getType() == LedgerRowType.REJECTED) {
            body.putLong(OrdRejReason.FIELD, OrdRejReason.BROKER_EXCHANGE_OPTION);
        }
        body.putChar(ExecType.FIELD, getExecutionType(report))
                .putQuantity(LeavesQty.FIELD, report.getLeavesQuantity(), report.scale);
        if (report.isRestatement()) {
            body.putLong(ExecRestatementReason.FIELD, ExecRestatementReason.BROKER_OPTION);
        }
    }

    private static void encodeOrderId(FixReport report, FieldWriter body) {
        if (report.hasOrderArrived) {
            body.beginField(OrderID.FIELD).appendLong(report.row.getStrategyId());
            body.appendChar('-').appendLong(report.row.getOrderId()).endField();
        } else {
            body.putString(OrderID.FIELD, "NONE");
        }
    }

    private char getExecutionType(FixReport report) {
        char fix42FillType = report.getLeavesQuantity() > 0 ? ExecType.PARTIAL_FILL : ExecType.FILL;
        char reductionType = report.correctedQuantity > 0 ? ExecType.TRADE_CORRECT : ExecType.TRADE_CANCEL;
        return switch (report.row.getType()) {
            case ACCEPTED -> ExecType.NEW;
            case REJECTED -> ExecType.REJECTED;
            case CANCELED -> ExecType.CANCELED;
            case REPLACED -> report.isRestatement() ? ExecType.RESTATED : ExecType.REPLACED;
            case FILLED -> isFix42 ? fix42FillType : ExecType.TRADE;
            case BUSTED -> isFix42 ? fix42FillType : reductionType;
            default -> throw new IllegalStateException("row type " + report.row.getType() + " has no ExecType");
        };
    }

    /** The venue does not remember how an order ended, so a later report of it says DoneForDay. */
    private static char getOrderStatus(FixReport report) {
        if (report.row.getType() == LedgerRowType.REJECTED || !report.hasOrderArrived) {
            return OrdStatus.REJECTED;
        } else if (report.row.getType() == LedgerRowType.CANCELED) {
            return OrdStatus.CANCELED;
        } else if (report.orderQuantity == 0) {
            return OrdStatus.DONE_FOR_DAY;
        } else if (report.getLeavesQuantity() == 0) {
            return OrdStatus.FILLED;
        }
        return report.filledQuantity > 0 ? OrdStatus.PARTIALLY_FILLED : OrdStatus.NEW;
    }
}
