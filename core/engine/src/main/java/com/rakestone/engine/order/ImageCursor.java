package com.rakestone.engine.order;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.BitSet;
import org.agrona.collections.Long2LongHashMap;

/** One unfinished state image: a scan of the order rows, and then of the positions of each permitted account. */
final class ImageCursor {
    /** Work is counted in frames, positions, accounts and blocks of 64 order rows. */
    private static final int MAX_WORK_PER_PART = 512;

    /** A client's cache retains this many IDs. Each order of an image gets an equal share. */
    private static final int MAX_SETTLED_REPLACE_COUNT = 65_536;

    private static final long NO_CANCEL_ID = 0;

    final long connectionToken;
    final int strategyId;

    private final State state;
    private final StateImageWriter writer;

    /** The rows that must not be emitted again, or that got their order after the logon. */
    private final BitSet skippedOrders = new BitSet();

    private final BitSet skippedPositions = new BitSet();
    /** By order row: the strategy's own cancels that were pending at the logon. */
    private final Long2LongHashMap cancelIdsByOrder = new Long2LongHashMap(NO_CANCEL_ID);

    private final boolean hasReplaces;
    private final long maxSettledReplacesPerOrder;
    private long remainingOrderCount;
    private int nextOrder;
    private int nextAccountId;
    private int nextPosition = NO_ROW;

    ImageCursor(State state, StateImageWriter writer, int strategyId, long connectionToken, boolean hasReplaces) {
        this.hasReplaces = hasReplaces;
        this.state = state;
        this.writer = writer;
        this.strategyId = strategyId;
        this.connectionToken = connectionToken;
        remainingOrderCount = state.strategies.get(strategyId, StrategyTable.OPEN_ORDER_COUNT);
        maxSettledReplacesPerOrder = 1 + MAX_SETTLED_REPLACE_COUNT / Math.max(1, remainingOrderCount);
        if (hasReplaces && remainingOrderCount > 0) {
            state.sessions
                    .streamIds()
                    .filter(sessionId -> state.sessions.isSet(sessionId, SessionTable.UNANSWERED_CANCEL_COUNT))
                    .forEach(this::collectCancelIds);
        }
    }

    /** Only a cancel's request row has its ID. A cancel that the gateway makes itself has none. */
    private void collectCancelIds(int sessionId) {
        state.backlog.forEachOwnCancel(sessionId, strategyId, cancelIdsByOrder::put);
        RequestTable requests = state.requests;
        for (long number = requests.findNextNumber(sessionId, 0);
                number != VenueQueue.NO_REQUEST;
                number = requests.findNextNumber(sessionId, number)) {
            int request = requests.locateRow(sessionId, number);
            long cancelId = requests.get(request, RequestTable.ARGUMENT);
            int order = requests.getInt(request, RequestTable.ORDER);
            if (requests.getInt(request, RequestTable.KIND) == RequestTable.CANCEL
                    && cancelId != NO_CANCEL_ID
                    && state.orders.getInt(order, OrderTable.STRATEGY_ID) == strategyId) {
                cancelIdsByOrder.put(order, cancelId);
            }
        }
    }

    /** Returns whether another part remains. */
    boolean writePart() {
        for (int work = 0; work < MAX_WORK_PER_PART; work++) {
            if (remainingOrderCount > 0 && nextOrder < state.orders.getRowLimit()) {
                work += writeOrderBlock();
            } else if (nextPosition != NO_ROW) {
                writePosition(nextPosition);
                nextPosition = state.positions.getInt(nextPosition, PositionTable.NEXT_POSITION);
            } else if (nextAccountId < state.accounts.size()) {
                if (state.permissions.isPermitted(strategyId, nextAccountId)) {
                    nextPosition = state.accounts.getInt(nextAccountId, AccountTable.FIRST_POSITION);
                }
                nextAccountId++;
            } else {
                writer.writeEnd(connectionToken);
                return false;
            }
        }
        return true;
    }

    void excludeOrder(int order) {
        if (isOrderDue(order)) {
            skippedOrders.set(order);
        }
    }

    void preserveOrder(int order) {
        if (isOrderDue(order)) {
            skippedOrders.set(order);
            writeOrder(order);
        }
    }

    void preservePosition(int position) {
        if (state.permissions.isPermitted(strategyId, state.positions.getInt(position, PositionTable.ACCOUNT_ID))) {
            writePosition(position);
        }
    }

    void skipPosition(int position) {
        if (position == nextPosition) {
            nextPosition = state.positions.getInt(position, PositionTable.NEXT_POSITION);
        }
    }

    private boolean isOrderDue(int order) {
        return state.orders.getInt(order, OrderTable.STRATEGY_ID) == strategyId
                && remainingOrderCount > 0
                && order >= nextOrder
                && !skippedOrders.get(order);
    }

    /** Returns the number of the strategy's orders in the block, and of their emitted replaces. */
    private int writeOrderBlock() {
        long matches = state.orderScopes.matchOrders(HaltScope.STRATEGY, strategyId, nextOrder);
        int replaceCount = 0;
        for (long bits = matches; bits != 0; bits &= bits - 1) {
            int order = nextOrder + Long.numberOfTrailingZeros(bits);
            if (!skippedOrders.get(order)) {
                replaceCount += writeOrder(order);
            }
        }
        nextOrder += Long.SIZE;
        return Long.bitCount(matches) + replaceCount;
    }

    /** Returns the number of emitted replaces. */
    private int writeOrder(int order) {
        writer.writeOrder(order, connectionToken);
        remainingOrderCount--;
        long cancelId = cancelIdsByOrder.get(order);
        if (cancelId != NO_CANCEL_ID) {
            writer.writeAmendment(order, cancelId, true, 0, connectionToken);
        }
        return hasReplaces ? writer.writeReplaces(order, maxSettledReplacesPerOrder, connectionToken) : 0;
    }

    private void writePosition(int position) {
        if (!skippedPositions.get(position) && state.positions.isSet(position, PositionTable.NET_QUANTITY)) {
            writer.writePosition(position, connectionToken);
        }
        skippedPositions.set(position);
    }
}
