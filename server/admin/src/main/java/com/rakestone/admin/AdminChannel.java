package com.rakestone.admin;

import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.Connection;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.util.ByteArrayBuilder;
import tools.jackson.databind.json.JsonMapper;

/**
 * Carries JSON messages over a connection, for both the client and the gateway. A message is split into frames of at
 * most 32 KiB. The client sends its next request only after the previous reply.
 */
public final class AdminChannel {
    public static final BufferSizes BUFFER_SIZES = new BufferSizes(64 * 1024, 64 * 1024);
    public static final int MAX_REQUEST_LENGTH = 16 * 1024 * 1024;
    public static final int MAX_REPLY_LENGTH = 64 * 1024 * 1024;

    private static final int PARTIAL_FRAME_TYPE = 1;
    private static final int FINAL_FRAME_TYPE = 2;
    private static final int MAX_CHUNK_LENGTH = 32 * 1024;
    private static final byte[] NO_BYTES = {};

    private final Connection connection;
    private final int maxReceivedLength;
    private final UnsafeBuffer unsentBytes = new UnsafeBuffer(NO_BYTES);

    /** It grows in small segments, so it holds little more than its content. */
    private ByteArrayBuilder receivedBytes = new ByteArrayBuilder();

    private boolean isMessageComplete;
    private int lastReceivedLength;

    public AdminChannel(Connection connection, int maxReceivedLength) {
        this.maxReceivedLength = maxReceivedLength;
        this.connection = connection;
    }

    /** Starts to send {@code message}; {@link #flush} sends the rest. Requires that {@link #isSending} is false. */
    public void send(Object message) {
        sendJson(getMapper().writeValueAsBytes(message));
    }

    void sendJson(byte[] json) {
        if (isSending()) {
            throw new IllegalStateException("the previous message has " + unsentBytes.capacity() + " unsent bytes");
        }
        unsentBytes.wrap(json);
        flush();
    }

    /** Sends an empty frame, which the peer ignores. A host that has lost the connection answers it with a reset. */
    public void sendKeepalive() {
        connection.claim(PARTIAL_FRAME_TYPE, 0);
    }

    public boolean isSending() {
        return unsentBytes.capacity() > 0 || connection.getUnsentByteCount() > 0;
    }

    /** Returns the bytes that a partly received and a partly sent message occupy. */
    public int getBufferedByteCount() {
        return receivedBytes.size() + unsentBytes.byteArray().length;
    }

    /** Returns the length of the message that {@link #poll} last returned. */
    public int getLastReceivedLength() {
        return lastReceivedLength;
    }

    /** Writes what the socket accepts and returns the number of bytes. Call it in every duty cycle. */
    public int flush() {
        while (unsentBytes.capacity() > 0) {
            int chunkLength = Math.min(unsentBytes.capacity(), MAX_CHUNK_LENGTH);
            int remainingLength = unsentBytes.capacity() - chunkLength;
            if (!connection.offer(
                    remainingLength == 0 ? FINAL_FRAME_TYPE : PARTIAL_FRAME_TYPE, unsentBytes, 0, chunkLength)) {
                break;
            }
            if (remainingLength == 0) {
                unsentBytes.wrap(NO_BYTES);
            } else {
                unsentBytes.wrap(unsentBytes, chunkLength, remainingLength);
            }
        }
        return connection.flush();
    }

    /** Returns the next complete message, or null. A malformed or oversized message closes the connection. */
    public <T> @Nullable T poll(Class<T> messageType) {
        connection.poll(this::onFrame);
        if (!isMessageComplete) {
            return null;
        }
        byte[] json = receivedBytes.toByteArray();
        receivedBytes = new ByteArrayBuilder();
        isMessageComplete = false;
        lastReceivedLength = json.length;
        try {
            T message = getMapper().readValue(json, messageType);
            if (message == null) {
                connection.refuse(RefusalReason.MALFORMED_FRAME, "invalid admin message: null");
            }
            return message;
        } catch (JacksonException cause) {
            connection.refuse(
                    RefusalReason.MALFORMED_FRAME,
                    "invalid admin message: %.300s".formatted(cause.getOriginalMessage())
                            + (connection.getProtocolVersion() == 1
                                    ? "; if the client is from 0.1.0, upgrade it"
                                    : ""));
            return null;
        }
    }

    private JsonMapper getMapper() {
        return VersionedJson.getMapper(connection.getProtocolVersion());
    }

    private boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (isMessageComplete) {
            return false;
        }
        if (type != PARTIAL_FRAME_TYPE && type != FINAL_FRAME_TYPE) {
            connection.refuseFrame(type, length);
        } else if (receivedBytes.size() + length > maxReceivedLength) {
            connection.refuse(RefusalReason.MALFORMED_FRAME, "admin message exceeds " + maxReceivedLength + " bytes");
        } else {
            byte[] chunk = new byte[length];
            buffer.getBytes(offset, chunk);
            receivedBytes.write(chunk);
            isMessageComplete = type == FINAL_FRAME_TYPE;
        }
        return connection.isOpen();
    }
}
