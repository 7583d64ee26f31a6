package com.rakestone.engine.order;

import static com.rakestone.engine.state.GroupTable.BULK_CANCEL_COUNT;
import static com.rakestone.engine.state.StrategyTable.BULK_CANCEL_REASON;

import com.rakestone.engine.state.CancelableOrderIndex;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.Rule;
import com.rakestone.protocol.sbe.Reason;
import java.util.function.IntPredicate;

/**
 * Queues the cancels of a cancel-all or cancel-on-disconnect in bounded steps. No request of the strategy may be applied
 * before the last step, which would cancel a new order too. See journal/bulk-commands.md.
 */
public final class BulkCancels {
    /** For all strategies together, because the grace periods of many can end in one entry. */
    private static final int MAX_CANCELS_PER_ENTRY = 4096;

    private final StrategyTable strategies;
    private final GroupTable group;
    private final OrderTable orders;
    private final CancelableOrderIndex cancelableOrders;
    private final EntryContext context;
    private final IntPredicate cancelAction;

    /** The entry to which {@link #remainingBudget} belongs. */
    private long budgetIndex;

    private int remainingBudget;

    BulkCancels(
            StrategyTable strategies,
            GroupTable group,
            OrderTable orders,
            CancelableOrderIndex cancelableOrders,
            EntryContext context,
            OrderLifecycle lifecycle) {
        this.strategies = strategies;
        this.group = group;
        this.orders = orders;
        this.cancelableOrders = cancelableOrders;
        this.context = context;
        cancelAction = order -> lifecycle.tryCancelOrder(order, getPendingReason(order));
    }

    /** Takes the first step. An unfinished bulk cancel of the strategy keeps its reason. */
    public void startCancel(int strategyId, Reason reason) {
        if (!isPending(strategyId)) {
            strategies.set(strategyId, BULK_CANCEL_REASON, reason.value());
            group.add(BULK_CANCEL_COUNT, 1);
        }
        continueCancel(strategyId);
    }

    public boolean isPending(int strategyId) {
        return strategies.hasBulkCancel(strategyId);
    }

    /** Returns the reason with which a later step would cancel {@code order}, or NONE. */
    public Reason getPendingReason(int order) {
        return Reason.get((short) strategies.get(orders.getInt(order, OrderTable.STRATEGY_ID), BULK_CANCEL_REASON));
    }

    public void continueCancel(int strategyId) {
        if (!isPending(strategyId)) {
            return;
        }
        if (budgetIndex != context.index) {
            budgetIndex = context.index;
            remainingBudget = group.isActive(Rule.BOUNDED_BULK_CANCEL) ? MAX_CANCELS_PER_ENTRY : Integer.MAX_VALUE;
        }
        remainingBudget -= cancelableOrders.drainOrders(strategyId, remainingBudget, cancelAction);
        if (remainingBudget > 0) {
            strategies.set(strategyId, BULK_CANCEL_REASON, Reason.NONE.value());
            group.add(BULK_CANCEL_COUNT, -1);
        }
    }
}
