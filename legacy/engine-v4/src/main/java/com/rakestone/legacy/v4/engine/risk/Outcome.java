package com.rakestone.legacy.v4.engine.risk;

import com.rakestone.legacy.v4.engine.api.LimitValues;
import com.rakestone.legacy.v4.protocol.Event;
import com.rakestone.legacy.v4.protocol.sbe.EventType;
import com.rakestone.legacy.v4.protocol.sbe.Reason;

/** The outcome of the request being applied: ACKED until a check denies it. One instance is reused. */
public final class Outcome {
    private final Event denial = new Event();
    private long clientOrderId;
    private boolean isDenied;

    private boolean isDeferred;
    private long amendedOrderId;

    public void reset(long clientOrderId) {
        isDeferred = false;
        isDenied = false;
        amendedOrderId = clientOrderId;
        this.clientOrderId = clientOrderId;
    }

    /** Returns the first ID of the order that a cancel or replace names, or else the request's own ID. */
    public long getOrderId() {
        return amendedOrderId;
    }

    public void setOrderId(long orderId) {
        amendedOrderId = orderId;
    }

    public boolean isDenied() {
        return isDenied;
    }

    /** Requires {@link #isDenied}. */
    public Event getDenial() {
        return denial;
    }

    /** Leaves the request without an outcome, to be applied again later. Returns false. */
    public boolean defer() {
        isDeferred = true;
        return false;
    }

    public boolean isDeferred() {
        return isDeferred;
    }

    /** Returns false, so that a check can be written as {@code condition || outcome.deny(reason)}. */
    public boolean deny(Reason reason) {
        return deny(reason, 0, 0, 0);
    }

    /** Returns false. */
    public boolean deny(Reason reason, long limit, long used, long requested) {
        isDenied = true;
        denial.reset(EventType.DENIED, clientOrderId, reason);
        denial.limitAmount = limit;
        denial.usedAmount = used;
        denial.requestedAmount = requested;
        return false;
    }

    /** Marks the amounts of a denial as notional, unless they are a capacity. Returns false. */
    public boolean markNotional() {
        denial.isNotional = denial.reason != Reason.CAPACITY;
        return false;
    }

    /** Returns whether {@code used + requested} fits. A request that adds nothing passes even over the limit. */
    public boolean checkLimit(Reason reason, long limit, long used, long requested) {
        // With a limit that is set and a request that is not negative, the difference cannot overflow.
        return ((limit | requested) >= 0 && used < limit - requested)
                || checkExactLimit(reason, limit, used, requested);
    }

    private boolean checkExactLimit(Reason reason, long limit, long used, long requested) {
        if (limit == LimitValues.UNSET) {
            return deny(Reason.LIMIT_MISSING, 0, used, requested);
        }
        return requested <= 0
                || !Amounts.exceedsLimit(Amounts.addSaturated(used, requested), limit)
                || deny(reason, limit, used, requested);
    }
}
