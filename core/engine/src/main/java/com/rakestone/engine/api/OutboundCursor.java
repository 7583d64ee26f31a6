package com.rakestone.engine.api;

import com.rakestone.protocol.OutboundMessage;

/** Reads the messages of one connection from an {@link OutboundQueue}, in the order in which they are written. */
public final class OutboundCursor {
    private final long epoch;
    private final long logonNumber;
    private long nextSlot;
    private long nextResentSlot;
    private long resendCount;
    private long venueResetCount;
    private int numberingDay;

    /** The queue's next slot at the last {@link #hasNextMessage}, or 0 if a resend was pending then. */
    private long endSlot;

    public OutboundCursor(long epoch, long logonNumber) {
        this.epoch = epoch;
        this.logonNumber = logonNumber;
    }

    /** Is false until the connect entry is applied, and once a later one is. */
    public boolean isLatestConnection(OutboundQueue queue) {
        return queue.isLatestConnection(epoch, logonNumber);
    }

    public boolean hasNextMessage(OutboundQueue queue) {
        endSlot = 0;
        if (!isLatestConnection(queue) || queue.getPhase() == OutboundQueue.Phase.DOWN) {
            return false;
        }
        if (numberingDay != queue.getNumberingDay() || venueResetCount != queue.getVenueResetCount()) {
            venueResetCount = queue.getVenueResetCount();
            numberingDay = queue.getNumberingDay();
            nextSlot = queue.getLogonSlot();
        }
        if (resendCount != queue.getResendCount()) {
            resendCount = queue.getResendCount();
            nextResentSlot = queue.getResendBeginSlot();
        }
        nextSlot = Math.max(nextSlot, queue.getLogonSlot());
        if (resendCount == 0 || nextResentSlot >= queue.getResendLimitSlot()) {
            endSlot = queue.getNextSlot();
            return nextSlot < endSlot;
        }
        return isResending(queue) || nextSlot < queue.getNextSlot();
    }

    /** As {@link #hasNextMessage}, which it must follow with no entry applied since. It is much faster. */
    public boolean hasFurtherMessage(OutboundQueue queue) {
        return endSlot == 0 ? hasNextMessage(queue) : nextSlot < endSlot;
    }

    /** Must follow a true result of {@link #hasNextMessage}, with no entry applied since. */
    public void copyNextMessage(OutboundQueue queue, OutboundMessage target) {
        if (endSlot == 0 && isResending(queue)) {
            queue.copySlot(nextResentSlot, true, target);
            nextResentSlot = target.getNextSequenceNumber();
        } else {
            queue.copySlot(nextSlot, false, target);
            nextSlot = target.getNextSequenceNumber();
        }
    }

    /** As {@link #copyNextMessage}, for the messages of {@link OutboundQueue#copySlotRecords}. The result can be 0. */
    public int copyNextRecords(OutboundQueue queue, int maxCount, long[] words) {
        int recordCount =
                endSlot == 0 ? 0 : queue.copySlotRecords(nextSlot, (int) Math.min(maxCount, endSlot - nextSlot), words);
        nextSlot += recordCount;
        return recordCount;
    }

    /**
     * A resend follows the first transmission of its slots, or a session message among them would never be written. It
     * includes the confirmed slots as gap fills: a venue that has crashed may wait for a number that it has answered.
     */
    private boolean isResending(OutboundQueue queue) {
        return resendCount > 0 && nextSlot >= queue.getResendEndSlot() && nextResentSlot < queue.getResendLimitSlot();
    }
}
