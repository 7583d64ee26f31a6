package com.rakestone.engine.strategy;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.RiskNotifier;
import com.rakestone.engine.state.Candidate;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.HaltTable;
import com.rakestone.engine.state.ScopeLimitTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.table.Hashes;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OrderTypeFields;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.Reason;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Halts a strategy that exceeds its limit on denials or on identical orders. See journal/strategy-limits.md. */
final class Breaker {
    private static final String AUTHOR = "breaker";
    private static final long MAX_IDENTICAL_ORDER_GAP_NS = TimeUnit.SECONDS.toNanos(1);

    /** An outage, an overload or a cancel that races a fill says nothing about the strategy. */
    private static final Set<Reason> COUNTED_REASONS = EnumSet.of(
            Reason.NOT_PERMITTED,
            Reason.INVALID_ORDER,
            Reason.LIMIT_MISSING,
            Reason.ORDER_LIMIT,
            Reason.POSITION_LIMIT,
            Reason.NOTIONAL_LIMIT,
            Reason.OPEN_NOTIONAL_LIMIT,
            Reason.REDUCE_ONLY,
            Reason.RATE_LIMIT,
            Reason.STRATEGY_RATE_LIMIT,
            Reason.FIRM_LIMIT);

    private final State state;
    private final StrategyTable strategies;
    private final ScopeLimitTable limits;
    private final EntryContext context;
    private final RiskNotifier notifier;

    Breaker(EngineServices services) {
        state = services.state();
        strategies = state.strategies;
        limits = state.scopeLimits;
        context = services.context();
        notifier = new RiskNotifier(services);
    }

    void recordDenial(int strategyId, Reason reason) {
        if (!strategies.isSet(strategyId, StrategyTable.HAS_LIMITS) || !isCountedReason(reason)) {
            return;
        }
        int row = limits.findStrategyRow(strategyId);
        long limit = limits.getLimit(row, ScopeLimitType.MAX_DENIALS_PER_SECOND);
        if (limit != LimitType.NONE && !state.halts.isHalted(HaltScope.STRATEGY, strategyId)) {
            long share = limits.getShare(row, ScopeLimitType.MAX_DENIALS_PER_SECOND);
            state.rateWindow.markDenial(strategyId, context.journalTimeNs);
            if (strategies.get(strategyId, StrategyTable.DENIALS_IN_WINDOW) > share) {
                haltStrategy(strategyId, describeDenials(share, limit, reason));
            }
        }
    }

    private boolean isCountedReason(Reason reason) {
        return COUNTED_REASONS.contains(reason) || reason == Reason.SELF_TRADE;
    }

    private static String describeDenials(long share, long limit, Reason lastReason) {
        return "more than " + share + " denials in one second"
                + (share == limit ? "" : " (this group's share of " + limit + ")") + ", the last with " + lastReason;
    }

    /** Halts the strategy, and returns true, if the candidate is one identical order too many. */
    boolean haltIfRepeated(Candidate candidate, int strategyRow) {
        long limit = limits.getLimit(strategyRow, ScopeLimitType.MAX_IDENTICAL_ORDERS);
        boolean isExcess = isCounted(candidate, strategyRow) && countPredecessors(candidate) >= limit;
        if (isExcess) {
            haltStrategy(candidate.strategyId, "more than " + limit + " identical orders in a row");
        }
        return isExcess;
    }

    /** Only acks count, because an order that waits for an allocation is checked more than once. */
    void recordAdmission(Candidate candidate, int strategyRow) {
        if (isCounted(candidate, strategyRow)) {
            strategies.set(candidate.strategyId, StrategyTable.IDENTICAL_ORDER_COUNT, countPredecessors(candidate) + 1);
            strategies.set(candidate.strategyId, StrategyTable.LAST_ORDER_HASH, hashOrder(candidate));
            strategies.set(candidate.strategyId, StrategyTable.LAST_ORDER_TIME_NS, context.journalTimeNs);
        }
    }

    private boolean isCounted(Candidate candidate, int strategyRow) {
        return candidate.order == NO_ROW && limits.hasLimit(strategyRow, ScopeLimitType.MAX_IDENTICAL_ORDERS);
    }

    private long countPredecessors(Candidate candidate) {
        int strategyId = candidate.strategyId;
        boolean isRepetition = strategies.get(strategyId, StrategyTable.LAST_ORDER_HASH) == hashOrder(candidate)
                && context.journalTimeNs - strategies.get(strategyId, StrategyTable.LAST_ORDER_TIME_NS)
                        < MAX_IDENTICAL_ORDER_GAP_NS;
        return isRepetition ? strategies.get(strategyId, StrategyTable.IDENTICAL_ORDER_COUNT) : 0;
    }

    private long hashOrder(Candidate candidate) {
        int routedId = state.sessions.getRoutedSessionId(candidate.sessionId);
        long hash = Hashes.combineHash(candidate.accountId, (long) candidate.symbolId << Integer.SIZE);
        hash = Hashes.combineHash(hash, candidate.selectBySide(routedId, -routedId));
        hash = Hashes.combineHash(Hashes.combineHash(hash, candidate.quantity), candidate.price);
        if (!OrderTerms.hasInstructions(candidate.attributes)) {
            return hash;
        }
        // The orders of a ladder of stops or pegs have one price, and differ only in one of these.
        long level = OrderTypeFields.getStopPrice(candidate.instructions)
                + OrderTypeFields.getPegOffset(candidate.instructions);
        return level == 0 ? hash : Hashes.combineHash(hash, level);
    }

    private void haltStrategy(int strategyId, String reason) {
        int halt = state.halts.findOrInsertRow(HaltScope.STRATEGY.value(), strategyId);
        HaltTable.ATTRIBUTION.writeAttribution(
                state.halts, halt, new Attribution(context.index, context.wallClockNs, AUTHOR, reason, ""));
        notifier.notifyHalt(halt, true);
    }
}
