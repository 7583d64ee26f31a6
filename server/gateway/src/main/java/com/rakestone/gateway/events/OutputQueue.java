package com.rakestone.gateway.events;

import com.rakestone.gateway.pipeline.RecordRing;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.RecordBuffer;
import com.rakestone.protocol.VenueDetails;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Carries events, image frames and {@link OutputMessage}s from the engine stage to the event stage, in one order.
 *
 * <p>The state machine cannot stop in the middle of an entry, so it appends to a private buffer. What does not fit the
 * ring stays there, and the engine stage takes no new input until {@link #hasCapacity}.
 */
public final class OutputQueue {
    /** Receives the output on the event stage. */
    interface Handler {
        /** Receives consecutive {@link EventRecord}s. */
        void onEvents(long[] words, int startOffset, int endOffset);

        /** {@code details} belong to the next event, and are valid until it has been received. */
        void onVenueDetails(VenueDetails details);

        /** Has the parameters of {@code EventHistory.indexEvent}. */
        void onIndexEntry(int strategyId, long sequence, int orderDay, long orderId);

        void onFrame(long connectionToken, DirectBuffer frame);

        void onMessage(OutputMessage message);
    }

    // Type codes that no event has.
    private static final int MESSAGE = 0xF0;
    private static final int FRAGMENT = 0xF1;
    private static final int LAST_FRAGMENT = 0xF2;
    private static final int LAST_DETAILS_FRAGMENT = 0xF3;
    private static final int INDEX_ENTRY = 0xF4;

    // The words of a fragment of a frame or of venue details.
    private static final int TOKEN = 1;
    private static final int PAYLOAD = 2;
    private static final int FRAGMENT_LENGTH = (EventRecord.WORD_COUNT - PAYLOAD) * Long.BYTES;
    private static final int MIN_FRAME_CAPACITY = VenueDetails.MAX_LENGTH + FRAGMENT_LENGTH;

    private final RecordRing ring;
    private final RecordBuffer records = new RecordBuffer(EventRecord.WORD_COUNT);
    private final MutableDirectBuffer paddedFrame = new ExpandableArrayBuffer(MIN_FRAME_CAPACITY);
    private final Runnable consumerWakeup;

    /** Each has a record, which bounds their number. */
    private final Queue<OutputMessage> messages = new ConcurrentLinkedQueue<>();

    private volatile boolean hasOverflow;
    private boolean isWakeupDue;

    OutputQueue(int recordCapacity, Runnable consumerWakeup) {
        this.consumerWakeup = consumerWakeup;
        ring = new RecordRing(EventRecord.WORD_COUNT, recordCapacity);
    }

    public RecordBuffer getEventRecords() {
        return records;
    }

    public void appendMessage(OutputMessage message) {
        messages.add(message);
        int offset = records.claimRecord();
        records.getWords()[offset + EventRecord.HEADER] = MESSAGE;
    }

    /** Appends a frame of the strategy protocol for one connection, without allocating. */
    public void appendFrame(long connectionToken, DirectBuffer buffer, int frameOffset, int frameLength) {
        paddedFrame.checkLimit(frameLength + FRAGMENT_LENGTH);
        paddedFrame.putBytes(0, buffer, frameOffset, frameLength);
        appendFragments(connectionToken, frameLength, LAST_FRAGMENT);
    }

    /** Appends the details of the next event record, without allocating. */
    public void appendVenueDetails(VenueDetails details) {
        appendFragments(0, details.copyTo(paddedFrame.byteArray(), 0), LAST_DETAILS_FRAGMENT);
    }

    /** Appends the parameters of {@code EventHistory.indexEvent}, without allocating. */
    public void appendIndexEntry(int strategyId, long sequence, int orderDay, long orderId) {
        int offset = records.claimRecord();
        long[] words = records.getWords();
        words[offset + EventRecord.HEADER] = EventRecord.createHeader(strategyId, INDEX_ENTRY, 0);
        words[offset + EventRecord.SEQUENCE] = sequence;
        words[offset + EventRecord.FIRST_VALUE] = orderDay;
        words[offset + EventRecord.CLIENT_ORDER_ID] = orderId;
    }

    private void appendFragments(long connectionToken, int frameLength, int lastTypeCode) {
        byte[] bytes = paddedFrame.byteArray();
        int copiedLength = 0;
        while (copiedLength < frameLength) {
            int offset = records.claimRecord();
            long[] words = records.getWords();
            for (int word = 0; word < EventRecord.WORD_COUNT - PAYLOAD; word++) {
                words[offset + PAYLOAD + word] = LittleEndian.getLong(bytes, copiedLength + word * Long.BYTES);
            }
            copiedLength += FRAGMENT_LENGTH;
            words[offset + EventRecord.HEADER] = copiedLength < frameLength ? FRAGMENT : lastTypeCode;
            words[offset + TOKEN] = connectionToken;
        }
    }

    /** Makes the output visible to the event stage. The engine stage calls this in every duty cycle. */
    public void publishRecords() {
        transferRecords();
        if (isWakeupDue) {
            isWakeupDue = false;
            consumerWakeup.run();
        }
    }

    /** As {@link #publishRecords}, but leaves the wakeup to the next call of that method. */
    public void transferRecords() {
        if (ring.transferFrom(records)) {
            isWakeupDue = true;
        }
        if (hasOverflow != (records.getWordCount() > 0)) {
            hasOverflow = records.getWordCount() > 0;
        }
    }

    /** Returns whether the last {@link #publishRecords} left nothing behind. */
    boolean hasCapacity() {
        return !hasOverflow;
    }

    /** Returns whether the event stage has processed all output. Engine stage only. */
    public boolean isDrained() {
        return records.getWordCount() == 0 && ring.isEmpty();
    }

    Reader createReader(Handler handler) {
        return new Reader(ring, messages, handler);
    }

    /** The consumer's end. */
    static final class Reader implements RecordRing.Handler {
        private final MutableDirectBuffer frame = new ExpandableArrayBuffer(MIN_FRAME_CAPACITY);
        private final byte[] detailsBytes = new byte[MIN_FRAME_CAPACITY];
        private final VenueDetails details = new VenueDetails(detailsBytes);
        private final RecordRing ring;
        private final Queue<OutputMessage> messages;
        private final Handler handler;
        private int frameLength;

        private Reader(RecordRing ring, Queue<OutputMessage> messages, Handler handler) {
            this.ring = ring;
            this.messages = messages;
            this.handler = handler;
        }

        boolean hasRecords() {
            return !ring.isEmpty();
        }

        /** Returns the number of records that it delivered. */
        int pollRecords(int recordLimit) {
            return ring.pollRecords(this, recordLimit);
        }

        @Override
        public void onRecords(long[] words, int startOffset, int endOffset) {
            int eventsOffset = startOffset;
            for (int offset = startOffset; offset < endOffset; offset += EventRecord.WORD_COUNT) {
                int typeCode = EventRecord.getTypeCode(words[offset + EventRecord.HEADER]);
                if (typeCode >= MESSAGE) {
                    deliverEvents(words, eventsOffset, offset);
                    eventsOffset = offset + EventRecord.WORD_COUNT;
                    if (typeCode == MESSAGE) {
                        handler.onMessage(messages.remove());
                    } else if (typeCode == INDEX_ENTRY) {
                        handler.onIndexEntry(
                                EventRecord.getStrategyId(words[offset + EventRecord.HEADER]),
                                words[offset + EventRecord.SEQUENCE],
                                (int) words[offset + EventRecord.FIRST_VALUE],
                                words[offset + EventRecord.CLIENT_ORDER_ID]);
                    } else {
                        addFragment(words, offset);
                    }
                }
            }
            deliverEvents(words, eventsOffset, endOffset);
        }

        private void deliverEvents(long[] words, int startOffset, int endOffset) {
            if (startOffset < endOffset) {
                handler.onEvents(words, startOffset, endOffset);
            }
        }

        private void addFragment(long[] words, int offset) {
            frame.checkLimit(frameLength + FRAGMENT_LENGTH);
            byte[] bytes = frame.byteArray();
            for (int word = 0; word < EventRecord.WORD_COUNT - PAYLOAD; word++) {
                LittleEndian.putLong(bytes, frameLength + word * Long.BYTES, words[offset + PAYLOAD + word]);
            }
            frameLength += FRAGMENT_LENGTH;
            if (words[offset + EventRecord.HEADER] == LAST_FRAGMENT) {
                frameLength = 0;
                handler.onFrame(words[offset + TOKEN], frame);
            } else if (words[offset + EventRecord.HEADER] == LAST_DETAILS_FRAGMENT) {
                frame.getBytes(0, detailsBytes, 0, frameLength);
                frameLength = 0;
                handler.onVenueDetails(details);
            }
        }
    }
}
