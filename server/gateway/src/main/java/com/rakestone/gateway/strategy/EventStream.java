package com.rakestone.gateway.strategy;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.eventstore.EventReader;
import com.rakestone.gateway.lookup.OrderEventSearch;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventCodec;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionEventEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one logon's sequenced events with no gap or repeat. An event that is next and fits the send buffer goes out
 * directly. Any other is read from the event history later, so a slow strategy holds no memory and delays nobody.
 */
final class EventStream {
    /** At least the events of one page, so that a replay reads each page from the disk once. */
    private static final int MAX_EVENTS_PER_READ = 1024;

    /** The history thread's other tasks, such as ID lookups, wait for the whole read. */
    private static final int MAX_PAGES_PER_DISK_READ = 4;

    /**
     * The logon flags that affect events.
     *
     * @param hasCache every execution is sent with its account, symbol and side
     * @param isHistoryFiltered of the events before the logon, only the executions and the last one are sent
     * @param selectedOrderId unless it is 0, only this order's events before the logon are sent
     * @param namesExecutions as {@code hasCache}, without a cache's other messages
     * @param writeIntervalNs the minimum time between two writes of live events
     */
    record Format(
            boolean hasCache,
            boolean isHistoryFiltered,
            boolean isObserver,
            long selectedOrderId,
            boolean namesExecutions,
            long writeIntervalNs) {
        static final Format DEFAULT = new Format(false, false, false, 0, false, 0);
    }

    private final HistoryAccess history;
    private final Supplier<ReferenceSnapshot> referenceData;
    private final boolean supportsNamedExecutions;
    private final boolean supportsVenueDetails;
    private final boolean supportsReplaceQuantities;
    private final boolean supportsVersion5;
    private final LogonScope scope;
    private final FrameOutbox outbox;
    private final DiskRead diskRead;
    private long lastKnownSequence;
    private boolean hasDayEnded;
    private boolean namesEveryExecution;
    private boolean namesEveryAck;
    private long firstUnfilteredSequence;
    private boolean isLastReadFromDisk;
    private @Nullable SelectedOrder selectedOrder;

    // The history thread owns these fields while a disk read is pending.

    private final MutableDirectBuffer readFrames = new ExpandableArrayBuffer();
    private final Consumer<Event> frameEncoder = this::encodeFrame;
    private long lastSentSequence;
    private int maxReadCount;
    private int maxReadLength;
    private int readCount;
    private int readLength;
    private boolean isExhausted;
    private boolean hasReadScaledEvent;

    EventStream(
            HistoryAccess history,
            Supplier<ReferenceSnapshot> referenceData,
            LogonScope scope,
            FrameOutbox outbox,
            long resumeSequence,
            long lastSequence) {
        this.history = history;
        this.referenceData = referenceData;
        supportsNamedExecutions = outbox.getProtocolVersion() >= EventCodec.NAMED_EXECUTION_VERSION;
        supportsReplaceQuantities = outbox.getProtocolVersion() >= FrameOutbox.VERSION_4;
        supportsVersion5 = outbox.getProtocolVersion() >= FrameOutbox.VERSION_5;
        supportsVenueDetails = outbox.getProtocolVersion() >= EventCodec.VENUE_DETAILS_VERSION;
        this.scope = scope;
        this.outbox = outbox;
        lastSentSequence = resumeSequence;
        lastKnownSequence = lastSequence;
        diskRead = new DiskRead(history, this::readPagesFromDisk);
    }

    /** Must precede the first event. */
    void setFormat(Format format) {
        namesEveryExecution = format.hasCache() || format.namesExecutions();
        namesEveryAck =
                supportsNamedExecutions && format.hasCache() && format.isObserver() && !format.isHistoryFiltered();
        firstUnfilteredSequence = format.isHistoryFiltered() ? lastKnownSequence : 0;
        if (format.selectedOrderId() != 0) {
            OrderEventSearch search = new OrderEventSearch(
                    history.eventStore,
                    scope.tradingDay(),
                    scope.strategyId(),
                    format.selectedOrderId(),
                    lastKnownSequence,
                    referenceData.get().journalGeneration() != 0);
            selectedOrder = new SelectedOrder(history, search, outbox);
        }
    }

    void onLiveEvent(long sequence, DirectBuffer buffer, int frameOffset) {
        if (hasDayEnded || selectedOrder != null) {
            // After the day's end, the event may belong to the next day.
            return;
        }
        boolean isNext = lastSentSequence == lastKnownSequence && sequence == lastSentSequence + 1;
        lastKnownSequence = sequence;
        // Only the stored event of an execution or an ack has its order.
        boolean needsNames = namesEveryExecution
                ? Frame.getType(buffer, frameOffset) == ExecutionEventEncoder.TEMPLATE_ID
                        || (namesEveryAck && EventCodec.isAck(buffer, frameOffset))
                : EventCodec.isLateExecution(buffer, frameOffset);
        if (isNext
                && !needsNames
                && (supportsVersion5 || !EventCodec.needsVersion5(buffer, frameOffset))
                && (supportsVenueDetails || !EventCodec.hasVenueDetails(buffer, frameOffset))
                && outbox.offerFrames(buffer, frameOffset, Frame.getFrameLength(buffer, frameOffset))) {
            lastSentSequence = sequence;
        }
    }

    /** Takes the remaining events from the history, which is complete once the logon's trading day has ended. */
    void endDay() {
        hasDayEnded = true;
        lastKnownSequence = Long.MAX_VALUE;
    }

    boolean hasDayEnded() {
        return hasDayEnded;
    }

    /** Returns whether the day has ended, and the history has no further event of it. */
    boolean isComplete() {
        return hasDayEnded && !diskRead.isPending() && (isExhausted || !isBehind());
    }

    /** Returns whether the next event is a note, or has a scale, that the connection's protocol version cannot express. */
    boolean isBlockedByScale() {
        return !diskRead.isPending() && hasReadScaledEvent && readCount == 0;
    }

    boolean hasSent(long sequence) {
        return sequence <= lastSentSequence;
    }

    boolean isBehind() {
        return selectedOrder == null ? lastSentSequence < lastKnownSequence : !selectedOrder.isFinished();
    }

    boolean isReplayingFromDisk() {
        return isLastReadFromDisk && isBehind();
    }

    /** Sends the next stored events if the stream is behind. Returns whether the filter dropped all of them. */
    boolean replayEvents() {
        if (!isBehind() || diskRead.isPending()) {
            return false;
        }
        if (readCount == 0) {
            if (selectedOrder != null && !skipToSelectedEvent(selectedOrder)) {
                return false;
            }
            maxReadLength = outbox.getSendSpace();
            long sendableCount =
                    Math.min(lastKnownSequence - lastSentSequence, maxReadLength / EventCodec.MAX_FRAME_LENGTH);
            maxReadCount = (int) Math.min(sendableCount, selectedOrder == null ? MAX_EVENTS_PER_READ : 1);
            isLastReadFromDisk = maxReadCount > 0 && readEvents(history.memoryReader) == EventReader.NOT_IN_MEMORY;
            if (isLastReadFromDisk) {
                diskRead.start();
                return false;
            }
        }
        boolean isDropped = readCount > 0 && readLength == 0;
        if (readCount > 0 && outbox.offerFrames(readFrames, 0, readLength)) {
            lastSentSequence += readCount;
            readCount = 0;
            readLength = 0;
        }
        return isDropped && readCount == 0;
    }

    private boolean skipToSelectedEvent(SelectedOrder order) {
        long sequence = order.pollNextSequence(lastSentSequence);
        lastSentSequence = Math.max(lastSentSequence, sequence - 1);
        return sequence != 0;
    }

    /** One page can fill only a small part of the send space, and each read costs a round trip between two threads. */
    private void readPagesFromDisk() {
        int decodedCount = readEvents(history.diskReader);
        for (int pageCount = 1; pageCount < MAX_PAGES_PER_DISK_READ; pageCount++) {
            // decodedCount exceeds readCount once encodeFrame has refused an event.
            if (decodedCount != readCount || readCount == 0 || readCount == maxReadCount) {
                return;
            }
            int result = readNextPage(history.diskReader);
            if (result <= 0) {
                return;
            }
            decodedCount += result;
        }
    }

    private int readEvents(EventReader reader) {
        int result = readNextPage(reader);
        isExhausted = result == 0 || result == EventReader.WRONG_TRADING_DAY;
        return result;
    }

    private int readNextPage(EventReader reader) {
        return reader.read(
                scope.tradingDay(),
                scope.strategyId(),
                lastSentSequence + readCount + 1,
                maxReadCount - readCount,
                frameEncoder);
    }

    private void encodeFrame(Event event) {
        VenueDetails details = supportsVenueDetails ? event.venueDetails : null;
        int frameOffset = readLength;
        int maxEndOffset =
                frameOffset + EventCodec.MAX_FRAME_LENGTH + (details == null ? 0 : details.getEncodedLength());
        // maxReadCount omits venue details. The first event that exceeds the send space ends the read.
        if ((frameOffset > 0 && maxEndOffset > maxReadLength) || event.sequence != lastSentSequence + readCount + 1) {
            return;
        }
        if (event.sequence < firstUnfilteredSequence && !EventRecord.isExecution(event.type.value())) {
            readCount++;
            return;
        }
        if (event.type == EventType.ACKED) {
            event.scaleCode = namesEveryAck ? getAckScaleCode(event) : Scale.DEFAULT_CODE;
        }
        if (!supportsVersion5 && (event.scaleCode != Scale.DEFAULT_CODE || event.type == EventType.NOTE)) {
            hasReadScaledEvent = true;
            return;
        }
        readCount++;
        // This grows the array.
        readFrames.checkLimit(maxEndOffset);
        byte[] bytes = readFrames.byteArray();
        boolean hasKey = supportsNamedExecutions && event.getOrderKey() != OrderKeys.NONE;
        if (event.type == EventType.ACKED) {
            event.replaceQuantity = supportsReplaceQuantities ? event.replaceQuantity : 0;
            event.setOrderKey(supportsVersion5 ? event.getOrderKey() : OrderKeys.toVersion4AckKey(event.getOrderKey()));
            readLength += namesEveryAck
                    ? EventCodec.encodeNamedAck(event, hasKey ? resolveNames(event) : null, bytes, readLength)
                    : EventCodec.encodeFrame(event, bytes, readLength);
        } else if (hasKey
                && (namesEveryExecution || event.reason == Reason.PREVIOUS_DAY || event.reason == Reason.CORRECTION)) {
            readLength += EventCodec.encodeNamedExecution(event, resolveNames(event), bytes, readLength);
        } else {
            readLength += EventCodec.encodeFrame(event, bytes, readLength);
        }
        if (details != null) {
            readLength += EventCodec.appendVenueDetails(
                    supportsVersion5 ? details : details.withoutFillAttributes(), bytes, frameOffset);
        }
    }

    /** The stored ack of a new order has its venue instead of its scale. */
    private int getAckScaleCode(Event ack) {
        return ack.getOrderKey() == OrderKeys.NONE
                ? ack.scaleCode
                : referenceData
                        .get()
                        .catalog()
                        .getScale(OrderKeys.getSymbolId(ack.getOrderKey()), scope.tradingDay())
                        .getCode();
    }

    private Event.ExecutedOrder resolveNames(Event event) {
        ReferenceSnapshot names = referenceData.get();
        return OrderKeys.resolveNames(event.getOrderKey(), names.accounts(), names.symbols());
    }
}
