package com.rakestone.engine.order;

import static com.rakestone.engine.state.GroupTable.BULK_CANCEL_COUNT;
import static com.rakestone.engine.state.StrategyTable.BULK_CANCEL_NUMBER;
import static com.rakestone.engine.state.StrategyTable.BULK_CANCEL_REASON;

import com.rakestone.engine.state.CancelableOrderIndex;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.sbe.Reason;
import java.util.function.IntUnaryOperator;

/**
 * Queues the cancels of a cancel-all or cancel-on-disconnect in bounded steps. The first step is not paced, so
 * the cancels of up to 4,096 orders precede the strategy's next request. See journal/bulk-commands.md.
 */
public final class BulkCancels {
    /** For all strategies together, because the grace periods of many can end in one entry. */
    private static final int MAX_CANCELS_PER_ENTRY = 4096;

    private final StrategyTable strategies;
    private final GroupTable group;
    private final OrderTable orders;
    private final CancelableOrderIndex cancelableOrders;
    private final EntryContext context;
    private final OrderLifecycle lifecycle;
    private final IntUnaryOperator unpacedCancel;
    private final IntUnaryOperator pacedCancel;

    /** The entry to which {@link #remainingBudget} belongs. */
    private long budgetIndex;

    private int remainingBudget;

    BulkCancels(
            StrategyTable strategies,
            GroupTable group,
            OrderTable orders,
            CancelableOrderIndex cancelableOrders,
            EntryContext context,
            OrderLifecycle lifecycle,
            CancelPacing pacing) {
        this.strategies = strategies;
        this.group = group;
        this.orders = orders;
        this.cancelableOrders = cancelableOrders;
        this.context = context;
        this.lifecycle = lifecycle;
        unpacedCancel = order -> cancelOrder(order, 1);
        pacedCancel = order -> cancelOrder(order, pacing.computeCost(order));
    }

    /** Takes the first step. It replaces an unfinished bulk cancel of the strategy. */
    public void startCancel(int strategyId, Reason reason) {
        startCancel(strategyId, reason, strategies.getNextBulkCancelNumber(strategyId));
    }

    /** Returns the number of a cancel-all that may start later, and then covers only the orders that exist now. */
    public long reserveNumber(int strategyId) {
        long number = strategies.getNextBulkCancelNumber(strategyId);
        strategies.set(strategyId, StrategyTable.RESERVED_BULK_CANCEL_NUMBER, number);
        strategies.setFlag(strategyId, StrategyTable.HAS_RESERVED_BULK_CANCEL, true);
        return number;
    }

    /** {@code number} is a result of {@link #reserveNumber}. A bulk cancel with a higher one has covered its orders. */
    public void startReservedCancel(int strategyId, long number) {
        if (number > strategies.get(strategyId, BULK_CANCEL_NUMBER)) {
            startCancel(strategyId, Reason.CANCEL_ALL, number);
        }
    }

    private void startCancel(int strategyId, Reason reason, long number) {
        if (number >= strategies.get(strategyId, StrategyTable.RESERVED_BULK_CANCEL_NUMBER)) {
            strategies.setFlag(strategyId, StrategyTable.HAS_RESERVED_BULK_CANCEL, false);
        }
        boolean wasPending = isPending(strategyId);
        strategies.set(strategyId, StrategyTable.LAST_BULK_CANCEL_REASON, reason.value());
        strategies.set(strategyId, BULK_CANCEL_REASON, reason.value());
        strategies.set(strategyId, BULK_CANCEL_NUMBER, number);
        cancelableOrders.restoreSkippedOrders(strategyId);
        group.add(BULK_CANCEL_COUNT, wasPending ? 0 : 1);
        takeStep(strategyId, wasPending ? pacedCancel : unpacedCancel);
    }

    public boolean isPending(int strategyId) {
        return strategies.hasBulkCancel(strategyId);
    }

    /** Returns the reason with which a later step would cancel {@code order}, or NONE. */
    public Reason getPendingReason(int order) {
        int strategyId = orders.getInt(order, OrderTable.STRATEGY_ID);
        return orders.getFirstBulkCancelNumber(order) > strategies.get(strategyId, BULK_CANCEL_NUMBER)
                ? Reason.NONE
                : Reason.get((short) strategies.get(strategyId, BULK_CANCEL_REASON));
    }

    public void continueCancel(int strategyId) {
        if (isPending(strategyId)) {
            takeStep(strategyId, pacedCancel);
        }
    }

    /** Cancels an open order ahead of its step, if a later one would. Returns the cost in a step's budget. */
    public int cancelIfCovered(int order) {
        return getPendingReason(order) == Reason.NONE ? 0 : pacedCancel.applyAsInt(order);
    }

    private int cancelOrder(int order, int cost) {
        Reason reason = getPendingReason(order);
        if (reason == Reason.NONE) {
            return CancelableOrderIndex.SKIPPED;
        }
        // The index is not replicated, so replicas visit different orders with a pending cancel, and must change none.
        return orders.isCancelable(order) && lifecycle.tryCancelOrder(order, reason) ? cost : 0;
    }

    private void takeStep(int strategyId, IntUnaryOperator cancelAction) {
        if (budgetIndex != context.index) {
            budgetIndex = context.index;
            remainingBudget = MAX_CANCELS_PER_ENTRY;
        }
        remainingBudget -= cancelableOrders.drainOrders(strategyId, remainingBudget, cancelAction);
        if (remainingBudget > 0) {
            strategies.set(strategyId, BULK_CANCEL_REASON, Reason.NONE.value());
            group.add(BULK_CANCEL_COUNT, -1);
        }
    }
}
