package com.rakestone.gateway.strategy;

import com.rakestone.gateway.lookup.OrderEventSearch;
import com.rakestone.protocol.sbe.OrderSearchStatusEncoder;

/** Runs the search for an observer that has sent an OrderSelection, and tells it the progress. */
final class SelectedOrder {
    private static final long EVENTS_PER_STATUS = 1 << 18;

    private final OrderEventSearch search;
    private final DiskRead searchStep;
    private final FrameOutbox outbox;
    private long reportedCount;
    private boolean isFinished;

    SelectedOrder(HistoryAccess history, OrderEventSearch search, FrameOutbox outbox) {
        this.search = search;
        this.outbox = outbox;
        searchStep = new DiskRead(history, search::runStep);
    }

    /** Returns the sequence of the event to send after {@code lastSentSequence}, or 0 if there is none now. */
    long pollNextSequence(long lastSentSequence) {
        if (isFinished || searchStep.isPending() || outbox.hasBacklog()) {
            return 0;
        }
        if (search.isDayReleased()) {
            isFinished = true;
            return 0;
        }
        if (!search.isComplete()) {
            long remainingCount = search.getRemainingCount();
            if (remainingCount > 0 && Math.abs(remainingCount - reportedCount) >= EVENTS_PER_STATUS) {
                sendStatus(remainingCount);
            }
            searchStep.start();
            return 0;
        }
        long sequence = search.findNextSequence(lastSentSequence);
        if (sequence == 0) {
            isFinished = true;
            sendStatus(0);
        }
        return sequence;
    }

    boolean isFinished() {
        return isFinished;
    }

    private void sendStatus(long remainingCount) {
        reportedCount = remainingCount;
        outbox.sendMessage(new OrderSearchStatusEncoder(), status -> status.remainingCount(remainingCount));
    }
}
