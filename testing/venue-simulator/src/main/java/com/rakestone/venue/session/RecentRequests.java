package com.rakestone.venue.session;

import com.rakestone.protocol.sbe.RequestStatus;
import com.rakestone.venue.ledger.LedgerRow;

/** A ring of a session's latest requests, in ascending order of request number. */
final class RecentRequests {
    private final long[] requestNumbers;
    private final long[] clientOrderIds;
    private final int[] strategyIds;
    private long endPosition;

    /** {@code capacity} is a power of two. */
    RecentRequests(int capacity) {
        requestNumbers = new long[capacity];
        clientOrderIds = new long[capacity];
        strategyIds = new int[capacity];
    }

    void addRequest(LedgerRow row) {
        int slot = getSlot(endPosition++);
        requestNumbers[slot] = row.getRequestNumber();
        clientOrderIds[slot] = row.getClientOrderId();
        strategyIds[slot] = row.getStrategyId();
    }

    /** Returns false if a request with this number may have been overwritten. */
    boolean coversRequest(long requestNumber) {
        return endPosition <= requestNumbers.length || requestNumber >= requestNumbers[getSlot(endPosition)];
    }

    RequestStatus findStatus(long requestNumber, int strategyId, long clientOrderId) {
        long low = Math.max(0, endPosition - requestNumbers.length);
        long high = endPosition - 1;
        while (low <= high) {
            long middle = (low + high) >>> 1;
            int slot = getSlot(middle);
            if (requestNumbers[slot] == requestNumber) {
                boolean hasSameId = strategyIds[slot] == strategyId && clientOrderIds[slot] == clientOrderId;
                return hasSameId ? RequestStatus.RECEIVED : RequestStatus.MISMATCH;
            } else if (requestNumbers[slot] < requestNumber) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return RequestStatus.NOT_RECEIVED;
    }

    private int getSlot(long position) {
        return (int) position & (requestNumbers.length - 1);
    }
}
