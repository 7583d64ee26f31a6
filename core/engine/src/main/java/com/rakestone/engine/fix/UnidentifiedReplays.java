package com.rakestone.engine.fix;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.ledger.RecentExecutionTable;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Side;
import java.util.List;

/**
 * Checks the executions that a restore's replay would skip by their numbers, if no first report identifies the backup's
 * numbering. The venue may have reset it since, so only the recent executions show what the backup has.
 */
final class UnidentifiedReplays {
    private final VenueReport key = new VenueReport();
    private final FixServices fix;
    private final EngineServices services;
    private final State state;
    private final RecentExecutionTable executions;
    private final InboundMessage message;

    /** {@code message} holds each message while it is applied. */
    UnidentifiedReplays(FixServices fix, InboundMessage message) {
        this.fix = fix;
        services = fix.services;
        this.message = message;
        state = fix.state;
        executions = fix.recentExecutions;
    }

    /** Returns whether the backup lacks the message's bust or correction. Raises an alarm for an undecidable execution. */
    boolean checkExecution(int sessionId) {
        if (!message.isExecution() || fix.sequencedSessions.isSet(sessionId, SequencedSessionTable.FIRST_REPORT_HASH)) {
            return false;
        }
        boolean isBust =
                message.type == InboundType.BUSTED || (message.type == InboundType.CORRECTED && message.quantity == 0);
        if (!isBust && findExecution(sessionId, message.executionId) != NO_ROW) {
            return false;
        }
        int row = message.type == InboundType.FILLED ? NO_ROW : findReferencedExecution(sessionId);
        if (executions.isOfStrategy(row, message.strategyId)) {
            if (executions.isSet(row, RecentExecutionTable.IS_BUSTED)) {
                return false;
            }
            // Execution IDs may be unique only within an order.
            if (executions.get(row, RecentExecutionTable.CLIENT_ORDER_ID) == message.clientOrderId) {
                return true;
            }
        }
        services.alarms()
                .raiseOnce(
                        Alarm.Kind.RECONCILIATION_NEEDED,
                        state.sessions.describeSession(sessionId) + ": the restore has skipped " + message.type
                                + " with MsgSeqNum " + message.sequenceNumber
                                + ", which is not booked if the venue has reset its numbers since the backup");
        return false;
    }

    /** Follows the corrections to the execution's latest version. */
    private int findReferencedExecution(int sessionId) {
        int row = findExecution(sessionId, message.referencedExecutionId);
        while (executions.isSet(row, RecentExecutionTable.CORRECTION_ID)) {
            row = findExecution(sessionId, executions.get(row, RecentExecutionTable.CORRECTION_ID));
        }
        return row;
    }

    /** A short sale's fill and its bust can be stored under different sides, so a busted row takes precedence. */
    private int findExecution(int sessionId, long executionId) {
        key.sessionId = sessionId;
        key.tradingDay = message.tradingDay;
        key.executionId = executionId;
        int foundRow = NO_ROW;
        for (Side side : message.side == Side.BUY ? List.of(Side.BUY) : List.of(Side.SELL, Side.SELL_SHORT)) {
            key.sideCode = side.value();
            int row = message.side == Side.NULL_VAL ? NO_ROW : executions.findExecution(key, 0);
            if (foundRow == NO_ROW || executions.isSet(row, RecentExecutionTable.IS_BUSTED)) {
                foundRow = row;
            }
        }
        return foundRow;
    }
}
