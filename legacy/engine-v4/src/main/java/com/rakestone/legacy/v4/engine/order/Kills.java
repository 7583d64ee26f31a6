package com.rakestone.legacy.v4.engine.order;

import static com.rakestone.legacy.v4.engine.state.GroupTable.UNFINISHED_KILL_COUNT;
import static com.rakestone.legacy.v4.engine.state.HaltTable.NEXT_ORDER;
import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.state.GroupTable;
import com.rakestone.legacy.v4.engine.state.HaltTable;
import com.rakestone.legacy.v4.engine.state.OrderScopeIndex;
import com.rakestone.legacy.v4.protocol.sbe.Reason;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Queues the cancels of kills in bounded steps. A kill's halt keeps new orders out of the rows that it has passed. */
public final class Kills {
    private static final int MAX_ORDERS_PER_STEP = 8192;

    private final OrderScopeIndex orderScopes;
    private final GroupTable group;
    private final HaltTable halts;
    private final OrderLifecycle lifecycle;
    private final CancelPacing pacing;

    Kills(
            HaltTable halts,
            OrderScopeIndex orderScopes,
            GroupTable group,
            OrderLifecycle lifecycle,
            CancelPacing pacing) {
        this.pacing = pacing;
        this.orderScopes = orderScopes;
        this.group = group;
        this.lifecycle = lifecycle;
        this.halts = halts;
    }

    /** Takes the first step. Returns the number of cancels that it queued, plus the open orders left for later steps. */
    public int startKill(int halt) {
        int cancelCount = cancelOrders(halt, NO_ROW, order -> 1);
        if (!halts.isSet(halt, NEXT_ORDER)) {
            return cancelCount;
        }
        int openOrderCount = orderScopes.countOpenOrders(halts.getScope(halt), halts.getInt(halt, HaltTable.TARGET_ID));
        return cancelCount + openOrderCount - MAX_ORDERS_PER_STEP;
    }

    public boolean isPending() {
        return group.isSet(UNFINISHED_KILL_COUNT);
    }

    public void continueKills() {
        if (isPending()) {
            int halt = streamUnfinishedKills().findFirst().orElseThrow();
            cancelOrders(halt, halts.getInt(halt, NEXT_ORDER), pacing::computeCost);
        }
    }

    /** Returns whether a later step would cancel {@code order}. */
    public boolean isAwaitingCancel(int order) {
        return isPending() && streamUnfinishedKills().anyMatch(halt -> isInScope(order, halt));
    }

    /** Cancels an open order that a kill has skipped for a pending cancel, which the venue has since refused. */
    public void cancelIfKilled(int order) {
        if (halts.streamRows().anyMatch(halt -> halts.isSet(halt, HaltTable.IS_KILL) && isInScope(order, halt))) {
            lifecycle.tryCancelOrder(order, Reason.KILL_SWITCH);
        }
    }

    private boolean isInScope(int order, int halt) {
        return orderScopes.isInScope(order, halts.getScope(halt), halts.getInt(halt, HaltTable.TARGET_ID));
    }

    private IntStream streamUnfinishedKills() {
        return halts.streamRows().filter(halt -> halts.isSet(halt, NEXT_ORDER));
    }

    private int cancelOrders(int halt, int firstOrder, IntUnaryOperator costFunction) {
        int[] orders = new int[MAX_ORDERS_PER_STEP];
        int orderCount = orderScopes.findOpenOrders(
                halts.getScope(halt), halts.getInt(halt, HaltTable.TARGET_ID), firstOrder, orders);
        int cancelCount = 0;
        int remainingBudget = MAX_ORDERS_PER_STEP;
        int index = 0;
        for (; index < orderCount && remainingBudget > 0; index++) {
            remainingBudget -= costFunction.applyAsInt(orders[index]);
            cancelCount += lifecycle.tryCancelOrder(orders[index], Reason.KILL_SWITCH) ? 1 : 0;
        }
        int nextOrder = remainingBudget <= 0 ? orders[index - 1] + 1 : NO_ROW;
        group.add(UNFINISHED_KILL_COUNT, Integer.signum(nextOrder) - Integer.signum(halts.getInt(halt, NEXT_ORDER)));
        halts.set(halt, NEXT_ORDER, nextOrder);
        return cancelCount;
    }
}
