package com.rakestone.transport.tls;

import com.rakestone.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The direct buffers of one TLS connection. They are pooled, because a process that rarely collects garbage would never
 * free them. Between calls, the content of each is from its position to its limit.
 */
final class RecordBuffers {
    private static final int HEADER_LENGTH = 5;
    private static final int ALERT_TYPE = 21;
    private static final int HANDSHAKE_TYPE = 22;
    private static final int MAJOR_VERSION = 3;

    /** Above the longest record, and above the space that the JDK's engine requires for one. */
    private static final int RECORD_CAPACITY = 17 * 1024;

    private static final Queue<RecordBuffers> FREE_BUFFERS = new ConcurrentLinkedQueue<>();

    /** Received records. */
    final ByteBuffer inbound = ByteBuffer.allocateDirect(2 * RECORD_CAPACITY);

    /** Records that the socket has not taken. */
    final ByteBuffer outbound = ByteBuffer.allocateDirect(2 * RECORD_CAPACITY);

    /** The rest of a decrypted record that did not fit the reader's buffer. */
    final ByteBuffer plaintext = ByteBuffer.allocateDirect(RECORD_CAPACITY);

    private RecordBuffers() {}

    static RecordBuffers acquire() {
        RecordBuffers pooled = FREE_BUFFERS.poll();
        RecordBuffers buffers = pooled != null ? pooled : new RecordBuffers();
        buffers.inbound.limit(0);
        buffers.outbound.limit(0);
        buffers.plaintext.limit(0);
        return buffers;
    }

    void release() {
        FREE_BUFFERS.add(this);
    }

    /** Makes one socket read. Returns the number of bytes read, or -1 at the end of the stream. */
    int readFrom(Socket socket) throws IOException {
        try {
            return socket.read(inbound.compact());
        } finally {
            inbound.flip();
        }
    }

    /** Makes at most one socket write. Returns whether the socket has taken every record. */
    boolean writeTo(Socket socket) throws IOException {
        if (outbound.hasRemaining()) {
            socket.write(outbound);
        }
        return !outbound.hasRemaining();
    }

    boolean hasRecordHeader() {
        return inbound.remaining() >= HEADER_LENGTH;
    }

    /** Returns whether the received bytes can be the start of a TLS stream. No handshake frame starts like one. */
    boolean isTlsStream() {
        int type = inbound.get(inbound.position());
        return (type == HANDSHAKE_TYPE || type == ALERT_TYPE) && inbound.get(inbound.position() + 1) == MAJOR_VERSION;
    }

    /** Returns whether the engine can consume or reject the next record without more bytes. */
    boolean hasRecord() {
        if (!hasRecordHeader()) {
            return false;
        }
        int length = HEADER_LENGTH + Short.toUnsignedInt(inbound.getShort(inbound.position() + 3));
        return length <= inbound.remaining() || length > RECORD_CAPACITY;
    }

    /** Moves as many bytes as fit. */
    static void moveBytes(ByteBuffer source, ByteBuffer destination) {
        int limit = source.limit();
        destination.put(source.limit(source.position() + Math.min(source.remaining(), destination.remaining())));
        source.limit(limit);
    }
}
