package com.rakestone.checker;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks one strategy's outcomes from one group against its order rate and its breaker. Each change restarts the counts. */
final class StrategyLimitCheck {
    private static final Set<Reason> BREAKER_REASONS = EnumSet.of(
            Reason.NOTIONAL_LIMIT,
            Reason.POSITION_LIMIT,
            Reason.RATE_LIMIT,
            Reason.ORDER_LIMIT,
            Reason.INVALID_ORDER,
            Reason.NOT_PERMITTED,
            Reason.LIMIT_MISSING,
            Reason.OPEN_NOTIONAL_LIMIT,
            Reason.REDUCE_ONLY,
            Reason.STRATEGY_RATE_LIMIT,
            Reason.FIRM_LIMIT);

    private record Terms(
            String venue,
            String account,
            String symbol,
            Side side,
            long quantity,
            long price,
            long stopPrice,
            long pegOffset) {}

    private final StrategyContext context;
    private final ScopeLimitCursor limits;
    private final boolean hasLimits;
    private final SlidingCount acks = new SlidingCount();
    private final SlidingCount denials = new SlidingCount();
    private boolean mustBeHalted;
    private @Nullable Terms lastTerms;
    private long lastOrderTimeNs;
    private long identicalCount;

    StrategyLimitCheck(StrategyContext context, int groupId) {
        this.context = context;
        limits = new ScopeLimitCursor(context.run().metadata, groupId, context.strategyId());
        hasLimits = limits.hasChanges();
    }

    void checkOutcome(Request request, Event outcome) {
        if (!hasLimits) {
            return;
        }
        if (limits.advanceTo(outcome.journalIndex)) {
            acks.clear();
            denials.clear();
            mustBeHalted = false;
            lastTerms = null;
        }
        if (outcome.type == EventType.DENIED) {
            mustBeHalted |= BREAKER_REASONS.contains(outcome.reason)
                    && denials.addEvent(outcome.journalTimeNs) > limits.getLimit(ScopeLimitType.MAX_DENIALS_PER_SECOND);
        } else if (request.action == Action.NEW || request.action == Action.REPLACE) {
            checkCount(request, ScopeLimitType.MAX_ORDERS_PER_SECOND, acks.addEvent(outcome.journalTimeNs));
            if (request.action == Action.NEW && request.order != null) {
                checkBreaker(request, request.order, outcome.journalTimeNs);
            }
        }
    }

    private void checkBreaker(Request request, Order order, long timeNs) {
        if (mustBeHalted) {
            context.addViolation(
                    Check.STRATEGY_LIMIT, request.clientOrderId, "was acked after max_denials_per_second was exceeded");
        }
        OrderInstructions instructions = Objects.requireNonNullElse(order.instructions, OrderInstructions.NONE);
        Terms terms = new Terms(
                request.venue,
                order.account,
                order.symbol,
                order.side,
                request.quantity,
                request.price,
                instructions.getStopPrice(),
                instructions.getPegOffset());
        identicalCount =
                terms.equals(lastTerms) && timeNs - lastOrderTimeNs < SlidingCount.WINDOW_NS ? identicalCount + 1 : 1;
        lastTerms = terms;
        lastOrderTimeNs = timeNs;
        checkCount(request, ScopeLimitType.MAX_IDENTICAL_ORDERS, identicalCount);
    }

    private void checkCount(Request request, ScopeLimitType type, long count) {
        if (count > limits.getLimit(type)) {
            context.addViolation(
                    Check.STRATEGY_LIMIT,
                    request.clientOrderId,
                    "is ack number " + count + ", but " + type.getColumnName() + " is " + limits.getLimit(type));
        }
    }
}
