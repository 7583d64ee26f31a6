package com.rakestone.checker;

import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.util.EnumSet;
import java.util.Set;

/** A new order that was denied for a notional, position or rate limit, or for lack of allocation. */
record LimitDenial(long intendedTimeNs, long receiveTimeNs, String symbol, Side side, long quantity, long price) {
    private static final Set<Reason> REASONS =
            EnumSet.of(Reason.NOTIONAL_LIMIT, Reason.POSITION_LIMIT, Reason.RATE_LIMIT, Reason.ALLOCATION_UNAVAILABLE);

    static boolean isLimitReason(Reason reason) {
        return REASONS.contains(reason);
    }

    static LimitDenial of(Order order) {
        Request request = order.newRequest;
        return new LimitDenial(
                request.intendedTimeNs,
                request.outcomeTimeNs,
                order.symbol,
                order.side,
                request.quantity,
                request.price);
    }
}
