package com.rakestone.gateway.session;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.protocol.sbe.OrderWithheldEntryEncoder;
import org.agrona.collections.Long2LongHashMap;

/** Journals the requests that a session omits. Later requests do not wait for those entries to commit. */
final class WithheldOrders {
    private final OrderWithheldEntryEncoder entry = new OrderWithheldEntryEncoder();
    private final ChunkQueue entries;
    private final int sessionId;
    private final VenueQueue queue;

    /** The last omitted request of each order, by order handle, until the state machine has applied the entries. */
    private final Long2LongHashMap omittedNumbersByOrder = new Long2LongHashMap(VenueQueue.NO_REQUEST);

    private long lastOmittedNumber;

    WithheldOrders(ChunkQueue entries, int sessionId, VenueQueue queue) {
        this.entries = entries;
        this.sessionId = sessionId;
        this.queue = queue;
    }

    /** As {@link VenueQueue#isWithheld}, and includes the requests of an order whose omission is not applied yet. */
    boolean isWithheld(long requestNumber, long wallClockNs) {
        return queue.isWithheld(requestNumber, wallClockNs)
                || (!omittedNumbersByOrder.isEmpty() && followsOmission(requestNumber));
    }

    /** Returns false if the queue to the sequencer is full. */
    boolean tryRecordOmission(long requestNumber) {
        boolean hasCapacity = entries.hasCapacity();
        if (hasCapacity) {
            recordOmission(requestNumber);
        }
        return hasCapacity;
    }

    /**
     * Repeats the entries that an earlier primary did not commit. The venue answers in request order, so it has not
     * received the requests between two consecutive answers.
     */
    void recordOmissionsBetween(long previousAnsweredNumber, long answeredNumber) {
        for (long number = queue.findNextRequestNumber(previousAnsweredNumber);
                number != VenueQueue.NO_REQUEST && number < answeredNumber;
                number = queue.findNextRequestNumber(number)) {
            if (isWithheld(number, Long.MAX_VALUE)) {
                recordOmission(number);
            }
        }
    }

    private boolean followsOmission(long requestNumber) {
        if (queue.getOrderHandle(lastOmittedNumber) == 0) {
            omittedNumbersByOrder.clear();
        }
        int order = queue.getOrderHandle(requestNumber);
        return order != 0 && queue.getOrderHandle(omittedNumbersByOrder.get(order)) == order;
    }

    private void recordOmission(long requestNumber) {
        lastOmittedNumber = requestNumber;
        omittedNumbersByOrder.put(queue.getOrderHandle(requestNumber), requestNumber);
        entries.claimMessage(entry).sessionId(sessionId).requestNumber(requestNumber);
    }
}
