package com.rakestone.gateway.session;

import com.rakestone.engine.api.OutboundCursor;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * A ring that carries the messages of one connection of a sequenced session from the engine stage to the venue stage.
 * It gets nothing until the connect entry is applied, and nothing once a later one is.
 */
final class OutboundStream {
    private static final int CAPACITY = 1024;

    // Indexes in positions. The two threads write different cache lines.
    private static final int HEAD = 8;
    private static final int TAIL = 24;

    /** The producer's copies, which spare it a cache miss in each visit. It reads HEAD only when the ring seems full. */
    private static final int KNOWN_HEAD = 40;

    private static final int KNOWN_TAIL = KNOWN_HEAD + 1;
    private static final int POSITION_COUNT = KNOWN_HEAD + 16;

    private final OutboundMessage[] messages = new OutboundMessage[CAPACITY];
    private final AtomicLongArray positions = new AtomicLongArray(POSITION_COUNT);
    private final OutboundCursor cursor;
    private final Runnable producerWakeup;

    /** LOGOUT_SENT only once the last message is in the ring. */
    private volatile OutboundQueue.Phase phase = OutboundQueue.Phase.LOGON_SENT;

    private volatile long firstInboundNumber;
    private final AtomicLong confirmedSlot = new AtomicLong();

    OutboundStream(long epoch, long logonNumber, Runnable producerWakeup) {
        cursor = new OutboundCursor(epoch, logonNumber);
        this.producerWakeup = producerWakeup;
    }

    OutboundQueue.Phase getPhase() {
        return phase;
    }

    /** Returns the inbound number that the state machine expected at the connect entry; 0 until that is applied. */
    long getFirstInboundNumber() {
        return firstInboundNumber;
    }

    /** The result is at least as recent as the messages in the ring. */
    long getConfirmedSlot() {
        return confirmedSlot.getAcquire();
    }

    @Nullable
    OutboundMessage peekMessage() {
        return positions.getPlain(HEAD) == positions.getAcquire(TAIL) ? null : getMessage(positions.getPlain(HEAD));
    }

    /** The producer is woken after each half of the ring. */
    void consumeMessage() {
        long position = positions.getPlain(HEAD) + 1;
        positions.setRelease(HEAD, position);
        if (position % (CAPACITY / 2) == 0) {
            producerWakeup.run();
        }
    }

    /** Appends the messages that fit. Returns whether the consumer has something new to see. */
    boolean fillFrom(OutboundQueue queue) {
        if (!cursor.isLatestConnection(queue)) {
            return false;
        }
        if (firstInboundNumber == 0) {
            firstInboundNumber = queue.getNextInboundNumber();
        }
        confirmedSlot.setRelease(queue.getConfirmedSlot());
        OutboundQueue.Phase newPhase = queue.getPhase();
        boolean hasAdvanced = appendMessages(queue);
        if (newPhase == phase || (newPhase == OutboundQueue.Phase.LOGOUT_SENT && cursor.hasNextMessage(queue))) {
            return hasAdvanced;
        }
        phase = newPhase;
        return true;
    }

    /** See {@link RequestStream#markWithheldRequests}. */
    boolean markWithheldRequests(VenueQueue queue) {
        long endPosition = positions.getPlain(TAIL);
        for (long position = positions.getAcquire(HEAD); position < endPosition; position++) {
            OutboundMessage message = getMessage(position);
            long number = message.hasRequest() ? RequestRecord.getNumber(message.getWords(), message.getOffset()) : 0;
            if (number != 0 && queue.isWithheld(number, 0)) {
                RequestRecord.markWithheld(message.getWords(), message.getOffset());
            }
        }
        positions.setRelease(TAIL, endPosition);
        return positions.getAcquire(HEAD) < endPosition;
    }

    private boolean appendMessages(OutboundQueue queue) {
        long startPosition = positions.getPlain(KNOWN_TAIL);
        long position = startPosition;
        for (boolean hasMessage = cursor.hasNextMessage(queue);
                hasMessage && hasSpace(position);
                hasMessage = cursor.hasFurtherMessage(queue)) {
            cursor.copyNextMessage(queue, claimMessage(position++));
        }
        if (position == startPosition) {
            return false;
        }
        positions.setPlain(KNOWN_TAIL, position);
        positions.setRelease(TAIL, position);
        return true;
    }

    private boolean hasSpace(long position) {
        if (position - positions.getPlain(KNOWN_HEAD) == CAPACITY) {
            positions.setPlain(KNOWN_HEAD, positions.getAcquire(HEAD));
        }
        return position - positions.getPlain(KNOWN_HEAD) < CAPACITY;
    }

    /** The ring fills on its first pass, so that a refused logon costs one element. */
    private OutboundMessage claimMessage(long position) {
        if (position < CAPACITY) {
            messages[(int) position] = new OutboundMessage();
        }
        return getMessage(position);
    }

    private OutboundMessage getMessage(long position) {
        return messages[(int) position & (CAPACITY - 1)];
    }
}
