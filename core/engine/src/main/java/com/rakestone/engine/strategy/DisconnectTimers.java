package com.rakestone.engine.strategy;

import static com.rakestone.engine.state.GroupTable.NEXT_TIMER_NS;
import static com.rakestone.engine.state.StrategyTable.CANCEL_DEADLINE_NS;

import com.rakestone.engine.order.BulkCancels;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.sbe.Reason;
import java.util.concurrent.TimeUnit;

/**
 * The grace periods of cancel-on-disconnect, in journal time. NEXT_TIMER_NS is only a lower bound of the deadlines, so a logon
 * or a disconnection scans no other strategy.
 */
public final class DisconnectTimers {
    private static final long NO_DEADLINE = 0;
    private static final long SUSPENDED = Long.MAX_VALUE;

    /** Twice the time in which a running client follows a takeover. */
    private static final long RECONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    private final GroupTable group;
    private final StrategyTable strategies;
    private final EntryContext context;
    private final BulkCancels bulkCancels;

    public DisconnectTimers(GroupTable group, StrategyTable strategies, EntryContext context, BulkCancels bulkCancels) {
        this.group = group;
        this.strategies = strategies;
        this.context = context;
        this.bulkCancels = bulkCancels;
    }

    /** Must be called at the end of every entry. */
    public void fireDueTimers() {
        if (isDue(group.get(NEXT_TIMER_NS))) {
            scanDeadlines();
        }
    }

    private void scanDeadlines() {
        long nextDeadlineNs = NO_DEADLINE;
        for (int strategyId = 1; strategyId < strategies.getRowLimit(); strategyId++) {
            long deadlineNs = strategies.get(strategyId, CANCEL_DEADLINE_NS);
            if (isDue(deadlineNs)) {
                stopTimer(strategyId);
                bulkCancels.startCancel(strategyId, Reason.STRATEGY_DISCONNECTED);
            } else if (deadlineNs != NO_DEADLINE) {
                nextDeadlineNs = selectEarlierDeadline(nextDeadlineNs, deadlineNs);
            }
        }
        group.set(NEXT_TIMER_NS, nextDeadlineNs);
    }

    boolean isRunning(int strategyId) {
        return strategies.isSet(strategyId, CANCEL_DEADLINE_NS);
    }

    /** Starts or restarts the grace period, if the strategy's last logon asked for cancel-on-disconnect. */
    void startTimer(int strategyId) {
        if (strategies.isSet(strategyId, StrategyTable.CANCELS_ON_DISCONNECT)) {
            long gracePeriodNs =
                    TimeUnit.MILLISECONDS.toNanos(strategies.get(strategyId, StrategyTable.GRACE_PERIOD_MS));
            long deadlineNs = Math.max(1, context.journalTimeNs + gracePeriodNs);
            strategies.set(strategyId, CANCEL_DEADLINE_NS, deadlineNs);
            group.set(NEXT_TIMER_NS, selectEarlierDeadline(group.get(NEXT_TIMER_NS), deadlineNs));
        }
    }

    /** Follows a takeover. The new primary accepts logons only after its replay, and after the venues confirm a cold start. */
    void restartTimer(int strategyId) {
        // No logon can meet a period of 0.
        if (strategies.isSet(strategyId, StrategyTable.GRACE_PERIOD_MS)) {
            strategies.set(strategyId, CANCEL_DEADLINE_NS, SUSPENDED);
            group.setFlag(GroupTable.HAS_SUSPENDED_TIMERS, true);
        } else {
            startTimer(strategyId);
        }
    }

    /** Follows a takeover that has ended the logon of a running instance. */
    void awaitReconnection(int strategyId) {
        strategies.set(strategyId, StrategyTable.RECONNECT_DEADLINE_NS, SUSPENDED);
        group.setFlag(GroupTable.HAS_SUSPENDED_TIMERS, true);
    }

    /** Must be called at every tick. Only a primary that has replayed its journal writes one. */
    public void resumeTimers() {
        if (group.canResumeTimers()) {
            group.setFlag(GroupTable.HAS_SUSPENDED_TIMERS, false);
            for (int strategyId = 1; strategyId < strategies.getRowLimit(); strategyId++) {
                if (strategies.get(strategyId, CANCEL_DEADLINE_NS) == SUSPENDED) {
                    startTimer(strategyId);
                }
                if (strategies.get(strategyId, StrategyTable.RECONNECT_DEADLINE_NS) == SUSPENDED) {
                    strategies.set(
                            strategyId,
                            StrategyTable.RECONNECT_DEADLINE_NS,
                            context.journalTimeNs + RECONNECT_TIMEOUT_NS);
                }
            }
        }
    }

    void stopTimer(int strategyId) {
        strategies.set(strategyId, CANCEL_DEADLINE_NS, NO_DEADLINE);
    }

    private static long selectEarlierDeadline(long optionalDeadlineNs, long deadlineNs) {
        return optionalDeadlineNs == NO_DEADLINE ? deadlineNs : Math.min(optionalDeadlineNs, deadlineNs);
    }

    private boolean isDue(long deadlineNs) {
        return deadlineNs != NO_DEADLINE && deadlineNs <= context.journalTimeNs;
    }
}
