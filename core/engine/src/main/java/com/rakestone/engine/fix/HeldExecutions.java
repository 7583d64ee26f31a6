package com.rakestone.engine.fix;

import static com.rakestone.engine.fix.SequencedSessionTable.HAS_SEARCH_BACKLOG;
import static com.rakestone.engine.fix.SequencedSessionTable.HELD_EXECUTION_COUNT;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.ExecutionLookup;
import com.rakestone.engine.api.LookupQueue;
import com.rakestone.engine.ledger.Lookups;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.ExecutionLookupEntryDecoder;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Queues the executions whose order or earlier versions have left the bounded tables. The state machine must not wait
 * for the disk, so the primary searches the event history and journals the results, in the order of the queue.
 * An order's later executions follow its held one, because their CumQty and LeavesQty include it.
 */
final class HeldExecutions implements LookupQueue {
    /** The rest of the queue is for the executions that the adapters have read before they learn of the pause. */
    private static final int PAUSE_ROW_COUNT = HeldExecutionTable.MAX_ROW_COUNT / 2;

    /** The adapter refills the queue after each search, so a backlog ends only this far below the pause. */
    private static final int BACKLOG_MARGIN_ROW_COUNT = 64;

    /** The results of this many lookups share one commit. */
    private static final int MAX_LOOKUP_COUNT = 32;

    private final FixServices fix;
    private final State state;
    private final HeldExecutionTable queue;

    HeldExecutions(FixServices fix) {
        this.fix = fix;
        state = fix.state;
        queue = fix.heldExecutions;
    }

    /**
     * Returns the lookups of the first executions. A result can lack the bookings of the earlier ones, but the tables then
     * have those, and take precedence.
     */
    @Override
    public List<ExecutionLookup> listLookups() {
        long firstNumber = queue.getFirstNumber();
        return LongStream.range(firstNumber, firstNumber + Math.min(queue.size(), MAX_LOOKUP_COUNT))
                .mapToObj(this::createLookup)
                .toList();
    }

    private ExecutionLookup createLookup(long number) {
        InboundMessage message = new InboundMessage();
        int sessionId = queue.decodeMessage(number, message);
        return Lookups.createLookup(state, number, state.sessions.getInt(sessionId, SessionTable.VENUE_ID), message);
    }

    @Override
    public boolean isPending(long number) {
        return !isEmpty() && number >= queue.getFirstNumber();
    }

    @Override
    public boolean isEmpty() {
        return queue.size() == 0;
    }

    boolean hasExecutionOf(InboundMessage message, long orderId) {
        return queue.orders.findOrder(message.strategyId, message.tradingDay, orderId) != NO_ROW;
    }

    /** Returns false for an unused ID. */
    boolean maySearchFor(InboundMessage message) {
        return message.strategyId == FixOrderId.GATEWAY_STRATEGY_ID
                || message.tradingDay != state.group.getTradingDay()
                || state.strategies.isUsedId(message.strategyId, message.clientOrderId);
    }

    /** Returns whether the session's adapter must read nothing after a connection's first execution until searches have completed. */
    boolean isInputPaused(int sessionId) {
        return queue.size() >= PAUSE_ROW_COUNT && fix.sequencedSessions.isSet(sessionId, HELD_EXECUTION_COUNT);
    }

    /** Sets and returns the session's {@code HAS_SEARCH_BACKLOG}. */
    boolean updateBacklog(int sessionId) {
        SequencedSessionTable layers = fix.sequencedSessions;
        int marginRowCount = layers.isSet(sessionId, HAS_SEARCH_BACKLOG) ? BACKLOG_MARGIN_ROW_COUNT : 0;
        boolean hasBacklog =
                queue.size() >= PAUSE_ROW_COUNT - marginRowCount && layers.isSet(sessionId, HELD_EXECUTION_COUNT);
        layers.setFlag(sessionId, HAS_SEARCH_BACKLOG, hasBacklog);
        return hasBacklog;
    }

    /** Returns whether the session's next execution must stay unconsumed, because it may need a row. */
    boolean isFull(int sessionId) {
        return queue.isFull() && isInputPaused(sessionId);
    }

    void holdMessage(int sessionId, InboundMessage message, long orderId, boolean isFollower) {
        queue.appendMessage(sessionId, message, orderId, isFollower);
        fix.sequencedSessions.add(sessionId, HELD_EXECUTION_COUNT, 1);
    }

    /** Copies the first message if it has only waited for its order's earlier ones. Returns its session ID, or 0. */
    int peekFollower(InboundMessage message) {
        return queue.startsWithFollower() ? queue.decodeMessage(queue.getFirstNumber(), message) : 0;
    }

    void removeFirstMessage(int sessionId) {
        queue.removeFirstMessage();
        fix.sequencedSessions.add(sessionId, HELD_EXECUTION_COUNT, -1);
    }

    /**
     * Moves the first message into {@code message}, which then names the order that the search has found. Returns its
     * session ID, or 0 if {@code result} is for another message.
     */
    int takeMessage(ExecutionLookupEntryDecoder result, InboundMessage message) {
        if (isEmpty() || result.number() != queue.getFirstNumber()) {
            return 0;
        }
        int sessionId = queue.decodeMessage(result.number(), message);
        removeFirstMessage(sessionId);
        if (result.orderId() != 0 && Lookups.hasKnownNames(state, result.orderKey())) {
            message.strategyId = result.strategyId();
            message.clientOrderId = result.orderId();
            if (new ExecutedOrders(fix).findLiveOrder(sessionId, message) == NO_ROW) {
                message.clientOrderId = restoreOrder(result, message.tradingDay);
            }
        }
        return sessionId;
    }

    /** Returns the order's current ID. A row that the table still has is at least as recent as the result. */
    private long restoreOrder(ExecutionLookupEntryDecoder result, int tradingDay) {
        OrderIdentityTable identities = fix.orderIdentities;
        int row = identities.findOrder(result.strategyId(), tradingDay, result.orderId());
        if (row == NO_ROW) {
            row = identities.putOrder(result.strategyId(), tradingDay, result.orderId(), result.currentId());
            identities.setFlag(row, OrderIdentityTable.IS_FROM_SEARCH, true);
        } else {
            row = identities.renewOrder(row, tradingDay);
        }
        identities.set(row, OrderIdentityTable.ORDER_KEY, result.orderKey());
        identities.set(
                row,
                OrderIdentityTable.FILLED_QUANTITY,
                Math.max(result.filledQuantity(), identities.get(row, OrderIdentityTable.FILLED_QUANTITY)));
        return identities.get(row, OrderIdentityTable.CURRENT_ID);
    }
}
