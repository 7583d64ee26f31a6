package com.rakestone.simulation.cluster;

import com.rakestone.fixvenue.FixFrames;
import com.rakestone.ouchvenue.OuchFrames;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.RelayNoticeDecoder;
import com.rakestone.protocol.sbe.RelayRequestDecoder;
import com.rakestone.protocol.sbe.VenueLogonDecoder;
import com.rakestone.transport.memory.StreamObserver;
import java.util.List;
import java.util.function.BiConsumer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Splits one direction of a connection into frames, for the cluster's listeners. */
final class FrameObserver implements StreamObserver {
    private final Node source;
    private final Node destination;
    private final List<ClusterListener> listeners;
    private final NanoClock clock;
    private final ExpandableArrayBuffer stream = new ExpandableArrayBuffer();
    private WireFrame.Schema schema;
    private @Nullable FrameObserver reverseObserver;
    private int writtenLength;
    private int readLength;
    private int nextSentOffset;
    private int nextReceivedOffset;
    private long sendStartTimeNs;
    private boolean hasVenueLogon;
    private boolean isRelayed;

    FrameObserver(Node source, Node destination, List<ClusterListener> listeners, NanoClock clock) {
        this.clock = clock;
        this.source = source;
        this.destination = destination;
        this.listeners = listeners;
        schema = deriveSchema(source, destination);
    }

    @Override
    public StreamObserver createReverseObserver() {
        reverseObserver = new FrameObserver(/* source= */ destination, /* destination= */ source, listeners, clock);
        return reverseObserver;
    }

    @Override
    public void onWrite(byte[] bytes) {
        int startOffset = nextSentOffset;
        sendStartTimeNs = startOffset == writtenLength ? clock.nanoTime() : sendStartTimeNs;
        stream.putBytes(writtenLength, bytes);
        writtenLength += bytes.length;
        nextSentOffset = publishFrames(startOffset, writtenLength, sendStartTimeNs, ClusterListener::onFrameSent);
        sendStartTimeNs = nextSentOffset == startOffset ? sendStartTimeNs : clock.nanoTime();
    }

    @Override
    public void onRead(int byteCount) {
        readLength += byteCount;
        nextReceivedOffset =
                publishFrames(nextReceivedOffset, readLength, clock.nanoTime(), ClusterListener::onFrameReceived);
        if (nextReceivedOffset == writtenLength) {
            writtenLength = 0;
            readLength = 0;
            nextSentOffset = 0;
            nextReceivedOffset = 0;
        }
    }

    /** Returns the offset of the first incomplete frame. */
    private int publishFrames(
            int startOffset, int endOffset, long firstStartTimeNs, BiConsumer<ClusterListener, WireFrame> callback) {
        if (schema == WireFrame.Schema.FIX) {
            return publishFixMessages(startOffset, endOffset, firstStartTimeNs, callback);
        }
        if (schema == WireFrame.Schema.SOUP) {
            return publishSoupPackets(startOffset, endOffset, firstStartTimeNs, callback);
        }
        int offset = startOffset;
        while (offset + Frame.HEADER_LENGTH <= endOffset
                && offset + Frame.getFrameLength(stream, offset) <= endOffset) {
            updateSchema(Frame.getType(stream, offset));
            WireFrame frame = new WireFrame(
                    source,
                    destination,
                    schema,
                    Frame.getType(stream, offset),
                    stream,
                    offset + Frame.HEADER_LENGTH,
                    Frame.getBodyLength(stream, offset),
                    offset == startOffset ? firstStartTimeNs : clock.nanoTime(),
                    isRelayed);
            if (source instanceof GatewayNode gateway
                    && !hasVenueLogon
                    && frame.hasType(WireFrame.Schema.VENUE, VenueLogonDecoder.TEMPLATE_ID)) {
                hasVenueLogon = true;
                isRelayed = frame.decodeBody(new VenueLogonDecoder()).epoch() != gateway.getPrimaryEpoch();
            }
            listeners.forEach(listener -> callback.accept(listener, frame));
            offset = frame.offset() + frame.length();
        }
        return offset;
    }

    private int publishFixMessages(
            int startOffset, int endOffset, long firstStartTimeNs, BiConsumer<ClusterListener, WireFrame> callback) {
        int offset = startOffset;
        for (int length = FixFrames.getMessageLength(stream, offset, endOffset);
                length != FixFrames.INCOMPLETE;
                length = FixFrames.getMessageLength(stream, offset, endOffset)) {
            long startTimeNs = offset == startOffset ? firstStartTimeNs : clock.nanoTime();
            WireFrame frame = new WireFrame(
                    source,
                    destination,
                    schema,
                    FixFrames.getType(stream, offset),
                    stream,
                    offset,
                    length,
                    startTimeNs,
                    false);
            listeners.forEach(listener -> callback.accept(listener, frame));
            offset += length;
        }
        return offset;
    }

    private int publishSoupPackets(
            int startOffset, int endOffset, long firstStartTimeNs, BiConsumer<ClusterListener, WireFrame> callback) {
        int offset = startOffset;
        for (int length = OuchFrames.getPacketLength(stream, offset, endOffset);
                length != OuchFrames.INCOMPLETE;
                length = OuchFrames.getPacketLength(stream, offset, endOffset)) {
            int packetType = OuchFrames.getPacketType(stream, offset);
            int payloadOffset = offset + OuchFrames.HEADER_LENGTH;
            boolean isData = packetType == 'U' || packetType == 'S';
            WireFrame frame = new WireFrame(
                    source,
                    destination,
                    isData ? WireFrame.Schema.OUCH : WireFrame.Schema.SOUP,
                    isData ? stream.getByte(payloadOffset) : packetType,
                    stream,
                    payloadOffset,
                    length - OuchFrames.HEADER_LENGTH,
                    offset == startOffset ? firstStartTimeNs : clock.nanoTime(),
                    false);
            listeners.forEach(listener -> callback.accept(listener, frame));
            offset += length;
        }
        return offset;
    }

    /** Between two replicas, a tunnel starts at the primary for a venue, and ends at it for a strategy. */
    private void updateSchema(int frameType) {
        boolean isRequest = frameType == RelayRequestDecoder.TEMPLATE_ID;
        if (reverseObserver != null
                && schema == WireFrame.Schema.REPLICATION
                && (isRequest || frameType == RelayNoticeDecoder.TEMPLATE_ID)) {
            schema = isRequest ? WireFrame.Schema.VENUE : WireFrame.Schema.STRATEGY;
            reverseObserver.schema = schema;
        }
    }

    private static WireFrame.Schema deriveSchema(Node source, Node destination) {
        if (source instanceof GatewayNode sender && destination instanceof GatewayNode receiver) {
            return sender.getGroupId() == receiver.getGroupId()
                    ? WireFrame.Schema.REPLICATION
                    : WireFrame.Schema.BETWEEN_GROUPS;
        }
        if ((source instanceof VenueNode ? source : destination) instanceof VenueNode venue) {
            if (venue.isOuch()) {
                return WireFrame.Schema.SOUP;
            }
            return venue.isFix() ? WireFrame.Schema.FIX : WireFrame.Schema.VENUE;
        }
        return WireFrame.Schema.STRATEGY;
    }
}
