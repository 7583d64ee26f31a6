package com.rakestone.transport;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.RefusalDecoder;
import com.rakestone.protocol.sbe.RefusalEncoder;
import com.rakestone.protocol.sbe.RefusalReason;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * A framed, non-blocking connection with bounded buffers. {@link Dialer} and {@link Acceptor} return it authenticated.
 *
 * <p>No method throws for anything that the peer or the network does: the connection closes, and
 * {@link #getCloseReason} says why. One thread owns a connection at a time.
 */
public final class Connection implements AutoCloseable {
    /** The result of {@link #claim} when the send buffer is full or the connection is closed. */
    public static final int BACK_PRESSURED = -1;

    private static final int HANDSHAKE_BUFFER_CAPACITY = 256;
    private static final ByteBuffer NO_STORAGE = ByteBuffer.allocate(0);

    private final Socket socket;
    private final ByteQueue inbound = new ByteQueue(HANDSHAKE_BUFFER_CAPACITY);
    private final ByteQueue outbound = new ByteQueue(HANDSHAKE_BUFFER_CAPACITY);
    private @Nullable Runnable bufferRelease;
    private @Nullable String closeReason;
    private @Nullable RefusalReason refusalReason;
    private int protocolVersion;
    private Route route = Route.DIRECT;
    private long readPosition;

    /** What {@link Socket#getUnsentByteCount} returned after the last write. */
    private int socketUnsentByteCount;

    Connection(Socket socket) {
        this.socket = socket;
    }

    /** As {@link #refuse}, for an accepted socket that has no connection yet. */
    public static void refuseSocket(Socket socket, RefusalReason reason, String detail) {
        new Connection(socket).refuse(reason, detail);
    }

    /**
     * Appends a frame and returns the offset of its body in {@link #getSendBuffer}, or {@link #BACK_PRESSURED}. The
     * caller writes every byte of the body before its next call. Nothing is sent until {@link #flush}.
     */
    public int claim(int type, int bodyLength) {
        if (!outbound.ensureSpace(Frame.HEADER_LENGTH + bodyLength)) {
            return BACK_PRESSURED;
        }
        int bodyOffset = Frame.putHeader(outbound.buffer, outbound.tail, type, bodyLength);
        outbound.tail = bodyOffset + bodyLength;
        return bodyOffset;
    }

    /** As {@link #claim} for a fixed-length message, when the send buffer is known to have space for it. */
    public <E extends MessageEncoderFlyweight> E claimMessage(E encoder) {
        int bodyOffset = claim(encoder.sbeTemplateId(), encoder.sbeBlockLength());
        if (bodyOffset == BACK_PRESSURED) {
            throw new IllegalStateException("the send buffer has no space for frame type " + encoder.sbeTemplateId());
        }
        encoder.wrap(outbound.buffer, bodyOffset);
        return encoder;
    }

    /** Appends a frame with a copy of the given body. Returns false if it does not fit. */
    public boolean offer(int type, DirectBuffer body, int offset, int length) {
        int bodyOffset = claim(type, length);
        if (bodyOffset != BACK_PRESSURED) {
            outbound.buffer.putBytes(bodyOffset, body, offset, length);
        }
        return bodyOffset != BACK_PRESSURED;
    }

    /** Appends whole frames that already have their headers. Returns false if they do not all fit. */
    public boolean offerFrames(DirectBuffer frames, int offset, int length) {
        if (!outbound.ensureSpace(length)) {
            return false;
        }
        outbound.buffer.putBytes(outbound.tail, frames, offset, length);
        outbound.tail += length;
        return true;
    }

    public MutableDirectBuffer getSendBuffer() {
        return outbound.buffer;
    }

    /** Returns how many more bytes, frame headers included, the send buffer can take. */
    public int getSendSpace() {
        return outbound.buffer.capacity() - outbound.size();
    }

    /** Returns the number of bytes that await a {@link #flush}, those that TLS has already encrypted included. */
    public int getUnsentByteCount() {
        return outbound.size() + socketUnsentByteCount;
    }

    /** Keeps only the next {@code byteCount} bytes that a flush would write, which must end at a frame boundary. */
    public void truncateUnsentBytes(int byteCount) {
        outbound.tail = outbound.head + byteCount;
    }

    /** Makes at most one socket write and returns the number of bytes written. Call it in every duty cycle. */
    public int flush() {
        if (getUnsentByteCount() == 0) {
            return 0;
        }
        try {
            int byteCount = outbound.writeTo(socket);
            socketUnsentByteCount = socket.getUnsentByteCount();
            return byteCount;
        } catch (IOException cause) {
            close("write failed: " + cause.getMessage());
            return 0;
        }
    }

    /** Makes at most one socket read and delivers every complete frame. Returns the number of frames consumed. */
    public int poll(FrameHandler handler) {
        return poll(handler, Integer.MAX_VALUE);
    }

    /** As {@link #poll(FrameHandler)}, but delivers at most {@code frameLimit} frames. */
    public int poll(FrameHandler handler, int frameLimit) {
        if (socket.isReadable() && isOpen() && !hasCompleteFrame()) {
            readSocket();
        }
        int frameCount = 0;
        while (frameCount < frameLimit && tryDeliverFrame(handler)) {
            frameCount++;
        }
        return frameCount;
    }

    /**
     * Passes at most {@code frameLimit} received frames to {@code handler} without consuming them, and returns their
     * number. During {@link #poll}, the first one is the frame being delivered.
     */
    public int peekFrames(FrameHandler handler, int frameLimit) {
        int frameCount = 0;
        int frameOffset = inbound.head;
        while (frameCount < frameLimit && frameOffset + Frame.HEADER_LENGTH <= inbound.tail) {
            int type = Frame.getType(inbound.buffer, frameOffset);
            int length = Frame.getBodyLength(inbound.buffer, frameOffset);
            int offset = frameOffset + Frame.HEADER_LENGTH;
            if (offset + length > inbound.tail || !handler.onFrame(type, inbound.buffer, offset, length)) {
                break;
            }
            frameOffset = offset + length;
            frameCount++;
        }
        return frameCount;
    }

    /** Returns whether handlers have consumed every byte that is known to have arrived. */
    public boolean isDrained() {
        return inbound.size() == 0 && !socket.isReadable();
    }

    /** Returns the position in the inbound stream of the first frame that no handler has consumed. */
    public long getConsumedPosition() {
        return readPosition - inbound.size();
    }

    /** Returns a position up to which the inbound stream has reached this host. It may make one system call. */
    public long getArrivedPosition() {
        try {
            return readPosition + (isOpen() && socket.isReadable() ? socket.getReadableByteCount() : 0);
        } catch (IOException cause) {
            close("read failed: " + cause.getMessage());
            return readPosition;
        }
    }

    /** Returns the negotiated version. The peer may be sent only the messages, fields and codes of that version. */
    public int getProtocolVersion() {
        return protocolVersion;
    }

    void setProtocolVersion(int version) {
        protocolVersion = version;
    }

    /** Returns whether the connection passes through a {@link Relay}. */
    public boolean isRelayed() {
        return route == Route.RELAYED;
    }

    Route getRoute() {
        return route;
    }

    void setRoute(Route route) {
        this.route = route;
    }

    public boolean isOpen() {
        return closeReason == null;
    }

    /** Returns why the connection closed, or null while it is open. */
    public @Nullable String getCloseReason() {
        return closeReason;
    }

    /** Returns the reason of the refusal, by either side, that closed the connection, or null. */
    public @Nullable RefusalReason getRefusalReason() {
        return refusalReason;
    }

    /** Releases the connection from the calling thread's poller, so that another thread can {@link #attach} it. */
    public void detach() {
        socket.detach();
    }

    public void attach(Poller poller) {
        if (isOpen()) {
            socket.attach(poller);
        }
    }

    /** Refuses the connection because of a frame whose type is unexpected or whose body is invalid. */
    public void refuseFrame(int type, int bodyLength) {
        refuse(
                RefusalReason.MALFORMED_FRAME,
                "invalid or unexpected frame: type=" + type + ", bodyLength=" + bodyLength);
    }

    /** Sends the reason to the peer, if the socket has space, and closes the connection. */
    public void refuse(RefusalReason reason, String detail) {
        if (isOpen()) {
            RefusalEncoder encoder = new RefusalEncoder().wrap(new ExpandableArrayBuffer(), 0);
            encoder.reason(reason).detail(detail);
            offer(RefusalEncoder.TEMPLATE_ID, encoder.buffer(), 0, encoder.encodedLength());
            flush();
            closeRefused(reason, detail);
        }
    }

    @Override
    public void close() {
        close("closed locally");
    }

    /** Closes the socket. Unread and unsent bytes are discarded, and a frame being delivered is no longer valid. */
    public void close(String reason) {
        if (!isOpen()) {
            return;
        }
        closeReason = reason;
        socket.close();
        socketUnsentByteCount = 0;
        for (ByteQueue queue : List.of(inbound, outbound)) {
            queue.clear();
            queue.replaceStorage(NO_STORAGE.duplicate());
        }
        if (bufferRelease != null) {
            bufferRelease.run();
        }
    }

    /** Replaces the handshake buffers. Until then an unauthenticated peer holds almost no memory. */
    void acquireBuffers(BufferPool pool) {
        BufferPool.Buffers buffers = pool.acquire();
        inbound.replaceStorage(buffers.receive());
        outbound.replaceStorage(buffers.send());
        bufferRelease = () -> pool.release(buffers);
    }

    private void readSocket() {
        try {
            int byteCount = inbound.readFrom(socket);
            if (byteCount < 0) {
                close("closed by the peer");
            } else {
                readPosition += byteCount;
            }
        } catch (IOException cause) {
            close("read failed: " + cause.getMessage());
        }
    }

    private boolean hasCompleteFrame() {
        return inbound.size() >= Frame.HEADER_LENGTH
                && hasCompleteBody(Frame.getBodyLength(inbound.buffer, inbound.head));
    }

    /** Refuses the connection if the first frame can never fit the receive buffer. */
    private boolean hasCompleteBody(int bodyLength) {
        int frameLength = Frame.HEADER_LENGTH + bodyLength;
        if (frameLength > inbound.buffer.capacity()) {
            refuse(
                    RefusalReason.MALFORMED_FRAME,
                    "frame length " + frameLength + " exceeds the limit of " + inbound.buffer.capacity() + " bytes");
        }
        return frameLength <= inbound.size();
    }

    private boolean tryDeliverFrame(FrameHandler handler) {
        if (inbound.size() < Frame.HEADER_LENGTH) {
            return false;
        }
        int header = Frame.getHeader(inbound.buffer, inbound.head);
        int type = Frame.getType(header);
        int length = Frame.getBodyLength(header);
        if (!hasCompleteBody(length)) {
            return false;
        }
        int offset = inbound.head + Frame.HEADER_LENGTH;
        if (type == RefusalDecoder.TEMPLATE_ID) {
            onRefusal(new UnsafeBuffer(inbound.buffer, offset, length));
            return false;
        }
        boolean isConsumed = handler.onFrame(type, inbound.buffer, offset, length);
        if (isConsumed && isOpen()) {
            inbound.head = offset + length;
        }
        return isConsumed;
    }

    private void onRefusal(DirectBuffer body) {
        RefusalDecoder decoder = new RefusalDecoder().wrap(body, 0, RefusalDecoder.BLOCK_LENGTH, 0);
        int detailLength = body.capacity() - RefusalDecoder.BLOCK_LENGTH - RefusalDecoder.detailHeaderLength();
        if (detailLength >= 0 && decoder.detailLength() <= detailLength) {
            closeRefused(decoder.reason(), decoder.detail().replaceAll("\\p{Cntrl}", "?"));
        } else {
            closeRefused(RefusalReason.MALFORMED_FRAME, "truncated Refusal frame");
        }
    }

    private void closeRefused(RefusalReason reason, String detail) {
        refusalReason = reason;
        close(reason + ": " + detail);
    }
}
