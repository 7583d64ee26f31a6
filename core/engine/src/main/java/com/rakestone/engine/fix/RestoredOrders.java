package com.rakestone.engine.fix;

import static com.rakestone.engine.state.DetachedOrderTable.ACCOUNT_ID;
import static com.rakestone.engine.state.DetachedOrderTable.ATTRIBUTES;
import static com.rakestone.engine.state.DetachedOrderTable.QUANTITY;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.NamedTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.stream.Stream;

/**
 * Follows the orders that a backup lacks through a sequenced session's replay. Those that still work at its end are
 * canceled like a detached session's. They need no reservation, because the restore waits for their cancels.
 */
final class RestoredOrders {
    private final VenueReport names = new VenueReport();
    private final FixServices fix;
    private final State state;
    private final DetachedOrderTable rows;
    private final JournalRestore restore;

    RestoredOrders(FixServices fix, JournalRestore restore) {
        this.fix = fix;
        this.restore = restore;
        state = fix.state;
        rows = state.detachedOrders;
    }

    /** Returns the only account that the strategy may trade on the session, or {@link InboundMessage#UNKNOWN_ID}. */
    static int findOnlyAccount(State state, int sessionId, int strategyId) {
        int[] accountIds =
                state.streamPossibleAccounts(sessionId, strategyId).limit(2).toArray();
        return accountIds.length == 1 ? accountIds[0] : InboundMessage.UNKNOWN_ID;
    }

    /** The ID of {@code message} must name no order of the session. */
    void applyReport(int sessionId, InboundMessage message) {
        if (!state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                || !(state.sessions.isSet(sessionId, SessionTable.IS_RESYNC_REQUESTED) || message.changesEarlierFill())
                || !message.hasOrderState
                || message.strategyId == 0
                || message.isPossibleResend) {
            return;
        }
        int row = findRow(sessionId, message, message.clientOrderId);
        if (message.hasFinishedStatus() || message.type == InboundType.REJECTED) {
            deleteRow(row);
        } else if (message.type == InboundType.REPLACED && message.originalId.isStrategyId()) {
            int originalRow = findRow(sessionId, message, message.originalId.getClientOrderId());
            if (row == NO_ROW && originalRow != NO_ROW) {
                long quantity = message.orderQuantity > 0 ? message.orderQuantity : rows.get(originalRow, QUANTITY);
                int replacedRow = addRow(
                        sessionId,
                        message,
                        rows.getInt(originalRow, ACCOUNT_ID),
                        rows.get(originalRow, ATTRIBUTES),
                        quantity);
                rows.copyInstructions(replacedRow, originalRow);
                deleteRow(originalRow);
            }
        } else if (row == NO_ROW
                ? isFirstReportOfWorkingOrder(message) || reopensOrder(message)
                : message.type == InboundType.ACCEPTED && isReplayedOrder(row)) {
            addOrder(sessionId, message);
        }
    }

    /** Such a row may be from a Pending New, which can have fewer fields than the acceptance. */
    private boolean isReplayedOrder(int row) {
        return Stream.of(
                        DetachedOrderTable.SLOT,
                        DetachedOrderTable.ORDER_ID,
                        DetachedOrderTable.OUTCOME_ID,
                        DetachedOrderTable.LEAVES_QUANTITY)
                .noneMatch(column -> rows.isSet(row, column));
    }

    /** {@link ReopenedOrders} cancels an order of the current day that the backup has. */
    private boolean reopensOrder(InboundMessage message) {
        return message.changesEarlierFill()
                && message.hasWorkingQuantity()
                && (message.tradingDay != state.group.getTradingDay()
                        || fix.orderIdentities.findOrder(message.strategyId, message.tradingDay, message.clientOrderId)
                                == NO_ROW);
    }

    /** Some venues send no acceptance before an order's first fill. */
    private static boolean isFirstReportOfWorkingOrder(InboundMessage message) {
        if (message.type == InboundType.PENDING) {
            return message.hasOpenStatus() && Math.max(message.orderQuantity, message.leavesQuantity) > 0;
        }
        return message.hasWorkingQuantity()
                && (message.type == InboundType.ACCEPTED
                        || (message.type == InboundType.FILLED && message.cumulativeQuantity == message.quantity));
    }

    /** A venue that omits the account in its reports is assumed to ignore it in a cancel. */
    private void addOrder(int sessionId, InboundMessage message) {
        if (message.side == Side.NULL_VAL || message.side == Side.SBE_UNKNOWN) {
            return;
        }
        names.unknownAccount = message.unknownAccount.toString();
        names.unknownSymbol = message.unknownSymbol.toString();
        names.accountId = resolveId(state.accounts, message.accountId, names.unknownAccount);
        names.symbolId = resolveId(state.symbols, message.symbolId, names.unknownSymbol);
        restore.addUnknownNames(names);
        if (names.symbolId >= 0) {
            int venueId = state.sessions.getInt(sessionId, SessionTable.VENUE_ID);
            int accountId =
                    names.accountId >= 0 ? names.accountId : findOnlyAccount(state, sessionId, message.strategyId);
            deleteRow(findRow(sessionId, message, message.clientOrderId));
            int row = addRow(
                    sessionId,
                    message,
                    Math.max(0, accountId),
                    OrderTerms.createAttributes(names.symbolId, venueId, message.side, TimeInForce.DAY),
                    Math.max(message.orderQuantity, message.leavesQuantity));
            if (message.hasInstructions) {
                rows.setInstructions(row, message.instructions);
            }
        }
    }

    /** The adapter may have decoded the message before it learned the ID of {@code name}. */
    private static int resolveId(NamedTable table, int reportedId, String name) {
        return reportedId >= 0 && reportedId < table.size() ? reportedId : table.findId(name);
    }

    private int addRow(int sessionId, InboundMessage message, int accountId, long attributes, long quantity) {
        int row = rows.addReopenedOrder(sessionId, message.strategyId, message.tradingDay, message.clientOrderId);
        rows.set(row, ACCOUNT_ID, accountId);
        rows.set(row, ATTRIBUTES, attributes);
        rows.set(row, QUANTITY, quantity);
        fix.sequencedSessions.setFlag(sessionId, SequencedSessionTable.HAS_REOPENED_ORDERS, true);
        return row;
    }

    private int findRow(int sessionId, InboundMessage message, long clientOrderId) {
        int row = rows.findOrder(message.strategyId, message.tradingDay, clientOrderId);
        return rows.getInt(row, DetachedOrderTable.SESSION_ID) == sessionId ? row : NO_ROW;
    }

    /** {@link DetachedOrders} ends the rows that have a cancel, or that belong to a backup's order with several. */
    private void deleteRow(int row) {
        if (row != NO_ROW
                && !rows.isSet(row, DetachedOrderTable.SLOT)
                && !rows.isSet(row, DetachedOrderTable.ORDER_ID)) {
            rows.deleteRow(row);
        }
    }
}
