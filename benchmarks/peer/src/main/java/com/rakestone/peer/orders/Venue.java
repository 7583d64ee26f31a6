package com.rakestone.peer.orders;

import com.rakestone.checker.history.Action;
import org.agrona.collections.LongHashSet;

/** A venue without a book or a ledger. It fills an order that crosses the reference price, and reports once per request. */
final class Venue {
    private static final int RESTING_ORDER_CAPACITY = 1 << 17;

    private final long[] referencePrices;
    private final LongHashSet restingKeys = new LongHashSet(RESTING_ORDER_CAPACITY);

    Venue(Job job) {
        referencePrices =
                job.referencePrices().stream().mapToLong(Long::longValue).toArray();
    }

    /** Returns the status of the report. */
    Status executeRequest(Message request) {
        if (request.action == Action.NEW) {
            long referencePrice = referencePrices[request.symbolIndex];
            if (request.isBuy ? request.price > referencePrice : request.price < referencePrice) {
                return Status.FILLED;
            }
            if (request.isImmediateOrCancel) {
                return Status.EXPIRED;
            }
        } else if (!restingKeys.remove(request.getTargetKey())) {
            return Status.REJECTED;
        }
        if (request.action != Action.CANCEL) {
            restingKeys.add(request.getOrderKey());
        }
        return Status.ACCEPTED;
    }
}
