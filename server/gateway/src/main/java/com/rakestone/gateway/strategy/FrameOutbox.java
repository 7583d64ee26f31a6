package com.rakestone.gateway.strategy;

import com.rakestone.gateway.pipeline.RecordBacklog;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTypeFields;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.ImageOrderEncoder;
import com.rakestone.protocol.sbe.SendWindowEncoder;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.transport.Connection;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * The sending side of a strategy connection. Frames that cannot be read again from the event history wait in a backlog
 * while the send buffer is full. The session reads nothing while there is a backlog, and requests no further part of
 * its state image. {@link StrategyAgent} bounds the sum of the backlogs.
 */
final class FrameOutbox {
    /** The protocol version that adds the frames of {@link #sendVersion4Message}. */
    static final int VERSION_4 = 4;

    /** The protocol version that adds the order types and the auctions. */
    static final int VERSION_5 = 5;

    private static final int BACKLOG_BLOCK_CAPACITY = 8 * 1024;

    private static final int MIN_SEND_WINDOW_VERSION = 3;
    private static final int MIN_EXTENDED_TERMS_VERSION = 3;

    private final SendWindowEncoder sendWindow = new SendWindowEncoder();
    private final UnsafeBuffer reducedOrder =
            new UnsafeBuffer(new byte[Frame.HEADER_LENGTH + ImageOrderEncoder.BLOCK_LENGTH + OrderInstructions.LENGTH]);
    private final Connection connection;
    private final RecordBacklog backlog = new RecordBacklog(BACKLOG_BLOCK_CAPACITY);
    private final RecordBacklog.Handler backlogSender;

    private boolean isImagePending;

    FrameOutbox(Connection connection) {
        this.connection = connection;
        backlogSender = connection::offerFrames;
    }

    int getProtocolVersion() {
        return connection.getProtocolVersion();
    }

    boolean supportsScales() {
        return getProtocolVersion() >= Scale.STRATEGY_PROTOCOL_VERSION;
    }

    boolean hasBacklog() {
        return !backlog.isEmpty();
    }

    long getBacklogBytes() {
        return backlog.getAllocatedBytes();
    }

    boolean isImagePending() {
        return isImagePending;
    }

    /** A state image arrives in parts, and the events that occur meanwhile must follow its end. */
    void setImagePending(boolean isPending) {
        isImagePending = isPending;
    }

    /** Returns how many bytes {@link #offerFrames} would take now. */
    int getSendSpace() {
        return hasBacklog() || isImagePending ? 0 : connection.getSendSpace();
    }

    /** Sends whole frames now or not at all. */
    boolean offerFrames(DirectBuffer buffer, int offset, int length) {
        if (hasBacklog() || isImagePending) {
            return false;
        }
        if (connection.getSendSpace() < length) {
            // A burst can fill the buffer before this session's turn to write, although its strategy keeps up.
            connection.flush();
        }
        return connection.offerFrames(buffer, offset, length);
    }

    /** Sends one frame now or later. */
    void sendFrame(DirectBuffer buffer, int frameOffset) {
        int length = Frame.getFrameLength(buffer, frameOffset);
        if (connection.isOpen() && (hasBacklog() || !connection.offerFrames(buffer, frameOffset, length))) {
            backlog.appendRecord(buffer, frameOffset, length);
        }
    }

    /** As {@link #sendFrame}, for the message that {@code fieldWriter} completes. */
    <E extends MessageEncoderFlyweight> void sendMessage(E encoder, Consumer<E> fieldWriter) {
        ExpandableArrayBuffer frame = new ExpandableArrayBuffer();
        encoder.wrap(frame, Frame.HEADER_LENGTH);
        fieldWriter.accept(encoder);
        Frame.putHeader(frame, 0, encoder.sbeTemplateId(), encoder.encodedLength());
        sendFrame(frame, 0);
    }

    /** As {@link #sendMessage}. A client of an earlier protocol version is sent nothing. */
    <E extends MessageEncoderFlyweight> void sendVersion4Message(E encoder, Consumer<E> fieldWriter) {
        if (getProtocolVersion() >= VERSION_4) {
            sendMessage(encoder, fieldWriter);
        }
    }

    /** As {@link #sendFrame}. A client of an earlier protocol version gets only the terms that it can decode. */
    void sendImageOrder(DirectBuffer buffer, int frameOffset) {
        if (getProtocolVersion() >= VERSION_5) {
            sendFrame(buffer, frameOffset);
            return;
        }
        reducedOrder.putBytes(0, buffer, frameOffset, Frame.getFrameLength(buffer, frameOffset));
        OrderTypeFields.clearFields(reducedOrder.byteArray(), Frame.HEADER_LENGTH + ImageOrderEncoder.BLOCK_LENGTH);
        int timeInForceOffset = ImageOrderEncoder.timeInForceEncodingOffset();
        replaceCode(timeInForceOffset, TimeInForce.AT_THE_OPEN.value(), TimeInForce.DAY.value());
        replaceCode(timeInForceOffset, TimeInForce.AT_THE_CLOSE.value(), TimeInForce.DAY.value());
        if (getProtocolVersion() < MIN_EXTENDED_TERMS_VERSION) {
            Frame.putHeader(reducedOrder, 0, ImageOrderEncoder.TEMPLATE_ID, ImageOrderEncoder.BLOCK_LENGTH);
            replaceCode(ImageOrderEncoder.sideEncodingOffset(), Side.SELL_SHORT.value(), Side.SELL.value());
            replaceCode(timeInForceOffset, TimeInForce.FOK.value(), TimeInForce.IOC.value());
        }
        sendFrame(reducedOrder, 0);
    }

    private void replaceCode(int fieldOffset, short code, short replacement) {
        if (reducedOrder.getByte(Frame.HEADER_LENGTH + fieldOffset) == code) {
            reducedOrder.putByte(Frame.HEADER_LENGTH + fieldOffset, (byte) replacement);
        }
    }

    /** Returns false if the frame does not fit now. A client of an earlier protocol version is sent nothing. */
    boolean offerSendWindow(int requestCount) {
        if (connection.getProtocolVersion() < MIN_SEND_WINDOW_VERSION) {
            return true;
        }
        boolean hasSpace = getSendSpace() >= Frame.HEADER_LENGTH + SendWindowEncoder.BLOCK_LENGTH;
        if (hasSpace) {
            connection.claimMessage(sendWindow).requestCount(requestCount);
        }
        return hasSpace;
    }

    int getUnsentByteCount() {
        return connection.getUnsentByteCount();
    }

    int flush() {
        return connection.flush();
    }

    void drainBacklog() {
        long previousBytes = Long.MAX_VALUE;
        while (hasBacklog() && getBacklogBytes() < previousBytes) {
            previousBytes = getBacklogBytes();
            backlog.consumeRecords(backlogSender);
        }
    }

    /** Also releases the backlog's memory. */
    void discardBacklog() {
        backlog.clear();
    }
}
