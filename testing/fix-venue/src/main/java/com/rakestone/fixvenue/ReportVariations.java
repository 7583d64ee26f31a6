package com.rakestone.fixvenue;

import com.rakestone.protocol.FixOrderId;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.LeavesQty;
import quickfix.field.OrdStatus;
import quickfix.field.OrigClOrdID;
import quickfix.field.PossResend;
import quickfix.field.Side;
import quickfix.field.TimeInForce;

/** Varies one session's reports as other venues do. The ledger, and so what the gateway must conclude, is unchanged. */
final class ReportVariations {
    /** Each variation applies to one in this many of the reports that can have it. */
    private static final int VARIATION_INTERVAL = 4;

    private record OrderKey(int tradingDay, int strategyId, long orderId) {
        static OrderKey of(FixReport report) {
            return new OrderKey(report.row.getTradingDay(), report.row.getStrategyId(), report.row.getOrderId());
        }
    }

    private final RandomGenerator random;
    private final boolean delaysFills;

    /** The last cancel or replace that each order has accepted. */
    private final Map<OrderKey, FixRequest> lastAmendments = new HashMap<>();

    /** An earlier ExecutionReport, which follows a later one again with PossResend. */
    private @Nullable Message repetition;

    private @Nullable OrderKey repeatedOrder;

    /** Follows the next report, which cancels the rest of its order. */
    private @Nullable Message delayedFill;

    private long delayedQuantity;

    ReportVariations(RandomGenerator random, boolean delaysFills) {
        this.delaysFills = delaysFills;
        this.random = random;
    }

    /** Returns the messages that replace {@code message}, the encoding of {@code report}. {@code laterReports} are not sent yet. */
    List<Message> varyReport(FixReport report, Message message, Queue<FixReport> laterReports) {
        if (report.isCancelReject()) {
            varyCancelReject(report, message);
            return List.of(message);
        }
        varyFields(report, message);
        varyOrderId(report, message, laterReports);
        if (tryDelayFill(report, message, laterReports.peek())) {
            return List.of();
        }
        if (delayedFill != null) {
            return appendDelayedFill(report, message, delayedFill);
        }
        List<Message> messages = new ArrayList<>();
        if (report.row.getRequestNumber() != 0 && drawVariation()) {
            addPendingReport(report.row.getType(), message, messages);
        }
        messages.add(message);
        if (drawVariation()) {
            if (repetition != null) {
                renameRepetition(repetition);
                messages.add(repetition);
            }
            repeatedOrder = report.row.getType().isExecution() ? OrderKey.of(report) : null;
            repetition = (Message) message.clone();
            repetition.getHeader().setBoolean(PossResend.FIELD, true);
        }
        return messages;
    }

    /** An execution can have the ClOrdID of its order's cancel, whether that is pending or done. */
    private void varyOrderId(FixReport report, Message message, Queue<FixReport> laterReports) {
        OrderKey order = OrderKey.of(report);
        if (isAcceptedAmendment(report)) {
            lastAmendments.put(order, Objects.requireNonNull(report.cause));
        } else if (report.row.getType().isExecution() && !report.row.restoresQuantity() && drawVariation()) {
            laterReports.stream()
                    .filter(later ->
                            isAcceptedAmendment(later) && OrderKey.of(later).equals(order))
                    .findFirst()
                    .map(later -> later.cause)
                    .or(() -> Optional.ofNullable(lastAmendments.get(order)))
                    .filter(amendment -> amendment.type == LedgerRowType.CANCEL)
                    .ifPresent(cancel -> setRequestIds(message, cancel));
        }
    }

    /** A repeated execution can have its order's newer ClOrdID. */
    private void renameRepetition(Message execution) {
        FixRequest amendment = repeatedOrder == null ? null : lastAmendments.get(repeatedOrder);
        if (amendment != null) {
            setRequestIds(execution, amendment);
        }
    }

    private boolean tryDelayFill(FixReport report, Message message, @Nullable FixReport nextReport) {
        boolean isDelayed = delaysFills
                && report.row.getType() == LedgerRowType.FILLED
                && nextReport != null
                && nextReport.row.getType() == LedgerRowType.CANCELED
                && nextReport.row.getTimeNs() == report.row.getTimeNs()
                && OrderKey.of(nextReport).equals(OrderKey.of(report));
        if (isDelayed) {
            delayedFill = message;
            delayedQuantity = report.row.getQuantity();
        }
        return isDelayed;
    }

    private List<Message> appendDelayedFill(FixReport report, Message cancel, Message fill) {
        delayedFill = null;
        cancel.setString(CumQty.FIELD, report.scale.formatQuantity(report.filledQuantity - delayedQuantity));
        fill.setChar(OrdStatus.FIELD, OrdStatus.CANCELED);
        fill.setInt(LeavesQty.FIELD, 0);
        return List.of(cancel, fill);
    }

    private static boolean isAcceptedAmendment(FixReport report) {
        LedgerRowType type = report.row.getType();
        return (type == LedgerRowType.CANCELED || type == LedgerRowType.REPLACED) && report.row.getRequestNumber() != 0;
    }

    private static void setRequestIds(Message message, FixRequest amendment) {
        message.setString(ClOrdID.FIELD, amendment.formatClOrdId());
        message.setString(OrigClOrdID.FIELD, amendment.formatOrigClOrdId());
    }

    private void varyCancelReject(FixReport report, Message message) {
        if (drawVariation()) {
            message.setChar(OrdStatus.FIELD, OrdStatus.REJECTED);
        }
        if (report.row.getType() == LedgerRowType.CANCEL_REJECTED && drawVariation()) {
            message.setString(OrigClOrdID.FIELD, "NONE");
        }
    }

    private void varyFields(FixReport report, Message message) {
        if (drawVariation()) {
            message.removeField(Account.FIELD);
            message.removeField(TimeInForce.FIELD);
        }
        if (report.row.getSide() == com.rakestone.protocol.sbe.Side.SELL_SHORT && drawVariation()) {
            message.setChar(Side.FIELD, Side.SELL);
        }
        if (!message.isSetField(OrigClOrdID.FIELD) && drawVariation()) {
            message.setString(
                    OrigClOrdID.FIELD,
                    FixOrderId.format(report.row.getTradingDay(), report.row.getStrategyId(), report.row.getOrderId()));
        }
    }

    private static void addPendingReport(LedgerRowType type, Message answer, List<Message> messages) {
        char pendingType = switch (type) {
            case ACCEPTED -> ExecType.PENDING_NEW;
            case CANCELED -> ExecType.PENDING_CANCEL;
            case REPLACED -> ExecType.PENDING_REPLACE;
            default -> 0;
        };
        if (pendingType != 0) {
            Message pending = (Message) answer.clone();
            pending.setString(ExecID.FIELD, "0");
            pending.setChar(ExecType.FIELD, pendingType);
            pending.setChar(OrdStatus.FIELD, pendingType);
            messages.add(pending);
        }
    }

    private boolean drawVariation() {
        return random.nextInt(VARIATION_INTERVAL) == 0;
    }
}
