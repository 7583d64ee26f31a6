package com.rakestone.fixvenue;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The next MsgSeqNum that a lean session expects, and the messages that have arrived beyond a gap. */
final class InboundSequence {
    /** A further message is dropped. The ResendRequest has no upper limit, so it covers that message too. */
    private static final int MAX_QUEUED_COUNT = 1 << 18;

    private final NavigableMap<Integer, byte[]> queuedMessages = new TreeMap<>();
    private int expectedSequence = 1;

    /** The missing numbers of the pending ResendRequest. The last one is 0 without one. */
    private int firstRequestedSequence;

    private int lastRequestedSequence;

    int getExpectedSequence() {
        return expectedSequence;
    }

    boolean isNextWithoutGap(int sequence) {
        return sequence == expectedSequence && lastRequestedSequence == 0 && queuedMessages.isEmpty();
    }

    void setExpectedSequence(int sequence) {
        expectedSequence = sequence;
    }

    void advance() {
        expectedSequence++;
    }

    void advanceIfExpected(int sequence) {
        expectedSequence += sequence == expectedSequence ? 1 : 0;
    }

    /** Skips to {@code sequence}, and drops the queued messages below it. */
    void skipTo(int sequence) {
        expectedSequence = sequence;
        while (!queuedMessages.isEmpty() && queuedMessages.firstKey() < sequence) {
            queuedMessages.pollFirstEntry();
        }
    }

    void queueMessage(int sequence, InboundMessage message) {
        if (queuedMessages.size() < MAX_QUEUED_COUNT) {
            queuedMessages.put(sequence, message.copyFrame());
        }
    }

    /** Removes and returns the queued message with the expected number, as {@link InboundMessage#copyFrame} gave it. */
    byte @Nullable [] pollMessage() {
        return queuedMessages.isEmpty() ? null : queuedMessages.remove(expectedSequence);
    }

    /** Returns false if a pending ResendRequest covers {@code receivedSequence}. After a reset it may not. */
    boolean tryOpenGap(int receivedSequence) {
        if (lastRequestedSequence != 0 && receivedSequence >= firstRequestedSequence) {
            return false;
        }
        firstRequestedSequence = expectedSequence;
        lastRequestedSequence = receivedSequence - 1;
        return true;
    }

    void closeGapIfFilled(int sequence) {
        lastRequestedSequence = sequence >= lastRequestedSequence ? 0 : lastRequestedSequence;
    }

    void discardGap() {
        queuedMessages.clear();
        lastRequestedSequence = 0;
    }
}
