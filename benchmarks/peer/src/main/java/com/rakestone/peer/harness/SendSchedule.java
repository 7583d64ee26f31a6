package com.rakestone.peer.harness;

import org.agrona.MutableDirectBuffer;

/** An open-loop schedule. Each message carries its index and its intended send time, which a late send does not move. */
public final class SendSchedule {
    static final int INDEX_OFFSET = 0;
    public static final int INTENDED_TIME_OFFSET = Long.BYTES;

    private final LoadSettings load;
    private final long startTimeNs;
    private long sentCount;

    public SendSchedule(LoadSettings load, long startTimeNs) {
        this.load = load;
        this.startTimeNs = startTimeNs;
    }

    public boolean isMessageDue(long nowNs) {
        return !isComplete() && getIntendedTimeNs() <= nowNs;
    }

    public boolean isComplete() {
        return sentCount == load.countMessages();
    }

    public void encodeMessage(MutableDirectBuffer buffer, int offset) {
        buffer.putLong(offset + INDEX_OFFSET, sentCount);
        buffer.putLong(offset + INTENDED_TIME_OFFSET, getIntendedTimeNs());
    }

    public void markSent() {
        sentCount++;
    }

    private long getIntendedTimeNs() {
        return startTimeNs + load.toSendOffsetNs(sentCount);
    }
}
