package com.rakestone.peer.harness;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** An open-loop schedule. Each message carries its index and its intended send time, which a late send does not move. */
public final class SendSchedule {
    static final int INDEX_OFFSET = 0;
    static final int INTENDED_TIME_OFFSET = Long.BYTES;

    private final LoadSettings load;
    private final long startTimeNs;
    private final int clientCount;
    private long nextIndex;

    public SendSchedule(LoadSettings load, long startTimeNs) {
        this(load, startTimeNs, 0, 1);
    }

    /** The share of one of {@code clientCount} clients, which take the messages in turn. */
    public SendSchedule(LoadSettings load, long startTimeNs, int clientIndex, int clientCount) {
        this.load = load;
        this.startTimeNs = startTimeNs;
        this.clientCount = clientCount;
        nextIndex = clientIndex;
    }

    /** Returns the start time of the schedule that the first message of {@code messages} belongs to. */
    public static long decodeStartTimeNs(LoadSettings load, DirectBuffer messages) {
        return messages.getLong(INTENDED_TIME_OFFSET) - load.toSendOffsetNs(messages.getLong(INDEX_OFFSET));
    }

    public boolean isMessageDue(long nowNs) {
        return !isComplete() && getIntendedTimeNs() <= nowNs;
    }

    public boolean isComplete() {
        return nextIndex >= load.countMessages();
    }

    public void encodeMessage(MutableDirectBuffer buffer, int offset) {
        buffer.putLong(offset + INDEX_OFFSET, nextIndex);
        buffer.putLong(offset + INTENDED_TIME_OFFSET, getIntendedTimeNs());
    }

    public void markSent() {
        nextIndex += clientCount;
    }

    public long getIntendedTimeNs() {
        return startTimeNs + load.toSendOffsetNs(nextIndex);
    }
}
