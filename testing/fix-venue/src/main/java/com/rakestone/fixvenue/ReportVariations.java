package com.rakestone.fixvenue;

import com.rakestone.protocol.FixOrderId;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.OrdStatus;
import quickfix.field.OrigClOrdID;
import quickfix.field.PossResend;
import quickfix.field.Side;
import quickfix.field.TimeInForce;

/** Varies one session's reports as other venues do. The ledger, and so what the gateway must conclude, is unchanged. */
final class ReportVariations {
    /** Each variation applies to one in this many of the reports that can have it. */
    private static final int VARIATION_INTERVAL = 4;

    private final RandomGenerator random;

    /** An earlier ExecutionReport, which follows a later one again with PossResend. */
    private @Nullable Message repetition;

    ReportVariations(RandomGenerator random) {
        this.random = random;
    }

    /** Returns the messages that replace {@code message}, the encoding of {@code report}. */
    List<Message> varyReport(FixReport report, Message message) {
        LedgerRowType type = report.row().getType();
        if (type == LedgerRowType.CANCEL_REJECTED || type == LedgerRowType.REPLACE_REJECTED) {
            varyCancelReject(report, message);
            return List.of(message);
        }
        varyFields(report, message);
        List<Message> messages = new ArrayList<>();
        if (report.row().getRequestNumber() != 0 && drawVariation()) {
            addPendingReport(type, message, messages);
        }
        messages.add(message);
        if (drawVariation()) {
            if (repetition != null) {
                messages.add(repetition);
            }
            repetition = (Message) message.clone();
            repetition.getHeader().setBoolean(PossResend.FIELD, true);
        }
        return messages;
    }

    private void varyCancelReject(FixReport report, Message message) {
        if (drawVariation()) {
            message.setChar(OrdStatus.FIELD, OrdStatus.REJECTED);
        }
        if (report.row().getType() == LedgerRowType.CANCEL_REJECTED && drawVariation()) {
            message.setString(OrigClOrdID.FIELD, "NONE");
        }
    }

    private void varyFields(FixReport report, Message message) {
        if (drawVariation()) {
            message.removeField(Account.FIELD);
            message.removeField(TimeInForce.FIELD);
        }
        if (report.row().getSide() == com.rakestone.protocol.sbe.Side.SELL_SHORT && drawVariation()) {
            message.setChar(Side.FIELD, Side.SELL);
        }
        if (!message.isSetField(OrigClOrdID.FIELD) && drawVariation()) {
            message.setString(
                    OrigClOrdID.FIELD,
                    FixOrderId.format(
                            report.row().getTradingDay(),
                            report.row().getStrategyId(),
                            report.row().getOrderId()));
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
