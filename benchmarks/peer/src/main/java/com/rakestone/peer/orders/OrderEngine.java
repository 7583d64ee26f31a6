package com.rakestone.peer.orders;

import com.rakestone.checker.history.Action;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Hashing;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/** The service's order logic. Its tables are sized in advance, so it does not allocate or rehash during a run. */
final class OrderEngine {
    private static final int OPEN_ORDER_CAPACITY = 1 << 18;
    private static final long NO_OFFSET = -1;

    private final AccountRisk[] accounts;
    private final LongHashSet usedKeys;
    private final Long2LongHashMap offsetsByKey =
            new Long2LongHashMap(OPEN_ORDER_CAPACITY, Hashing.DEFAULT_LOAD_FACTOR, NO_OFFSET);
    private final MutableDirectBuffer openOrders = new ExpandableArrayBuffer(OPEN_ORDER_CAPACITY * Message.LENGTH);
    private final IntArrayList freeOffsets = new IntArrayList(OPEN_ORDER_CAPACITY, IntArrayList.DEFAULT_NULL_VALUE);
    private final Message closedOrder = new Message();

    OrderEngine(Job job) {
        accounts = job.accounts().stream()
                .map(limits -> new AccountRisk(limits, job.referencePrices().size()))
                .toArray(AccountRisk[]::new);
        usedKeys = new LongHashSet(2 * job.countRequests());
    }

    /** Returns the answer. A replacement reserves its whole exposure until the venue has removed its target. */
    Status applyRequest(Message request) {
        if (!usedKeys.add(request.getOrderKey())) {
            return Status.DUPLICATE;
        }
        if (request.action != Action.NEW && !offsetsByKey.containsKey(request.getTargetKey())) {
            return Status.UNKNOWN_ORDER;
        }
        if (request.action == Action.CANCEL) {
            return Status.ACKED;
        }
        Status answer = accounts[request.accountIndex].reserveOrder(request);
        if (answer == Status.ACKED) {
            int offset = freeOffsets.isEmpty() ? offsetsByKey.size() * Message.LENGTH : freeOffsets.popInt();
            request.encodeTo(openOrders, offset);
            offsetsByKey.put(request.getOrderKey(), offset);
        }
        return answer;
    }

    void applyReport(Message report) {
        if (report.status == Status.ACCEPTED) {
            if (report.action != Action.NEW) {
                closeOrder(report.getTargetKey(), false);
            }
        } else if (report.action != Action.CANCEL) {
            closeOrder(report.getOrderKey(), report.status == Status.FILLED);
        }
    }

    private void closeOrder(long key, boolean isFilled) {
        int offset = (int) offsetsByKey.remove(key);
        if (offset == NO_OFFSET) {
            throw new IllegalStateException("a report closes order key " + key + ", which is not open");
        }
        freeOffsets.pushInt(offset);
        AccountRisk account = accounts[closedOrder.decodeFrom(openOrders, offset).accountIndex];
        if (isFilled) {
            account.fillOrder(closedOrder);
        } else {
            account.releaseOrder(closedOrder);
        }
    }
}
