package com.rakestone.gateway.adapters.ouch;

import com.rakestone.transport.Network;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A connection's bounded buffers, and the framing of its input. The codec works on arrays, and the socket and its TLS on the network's buffers. */
final class PacketBuffers {
    /** No further message is encoded above this length, which bounds how many can wait behind a full socket. */
    private static final int MAX_WRITE_LENGTH = 16 * 1024;

    private static final int MAX_READ_LENGTH = 32 * 1024;

    final byte[] input = new byte[SoupBinTcp.MAX_PACKET_LENGTH];
    final byte[] output = new byte[MAX_WRITE_LENGTH + 2 * RequestEncoder.MAX_PACKET_LENGTH];

    /** May be raised only after {@link #flushTo} has returned true, and while {@link #hasOutputSpace}. */
    int outputLength;

    private final ByteBuffer receivedBytes;
    private final ByteBuffer unwrittenBytes;
    private int inputOffset;
    private int inputLimit;
    private boolean hasWriteFailed;

    PacketBuffers(Network network) {
        receivedBytes = network.allocateBuffer(MAX_READ_LENGTH);
        unwrittenBytes = network.allocateBuffer(output.length);
    }

    /** Starts another connection. */
    void clear() {
        inputOffset = 0;
        inputLimit = 0;
        outputLength = 0;
        unwrittenBytes.limit(0);
        hasWriteFailed = false;
    }

    boolean hasOutputSpace() {
        return outputLength < MAX_WRITE_LENGTH;
    }

    boolean hasPacket() {
        int length = inputLimit - inputOffset;
        return length >= Short.BYTES && length >= Short.BYTES + Wire.getUnsignedShort(input, inputOffset);
    }

    /** Returns the offset of the next packet in {@link #input}, where it stays until the next read. {@link #hasPacket} must be true. */
    int takePacket() {
        int offset = inputOffset;
        inputOffset += Short.BYTES + Wire.getUnsignedShort(input, offset);
        return offset;
    }

    /** Returns the number of bytes read, or -1 at the end of the stream. {@link #hasPacket} must be false. */
    int readFrom(Socket socket) throws IOException {
        inputLimit -= inputOffset;
        System.arraycopy(input, inputOffset, input, 0, inputLimit);
        inputOffset = 0;
        int byteCount = socket.read(receivedBytes.clear().limit(Math.min(MAX_READ_LENGTH, input.length - inputLimit)));
        receivedBytes.get(0, input, inputLimit, receivedBytes.position());
        inputLimit += receivedBytes.position();
        return byteCount;
    }

    /** Returns whether everything is written. A failure is left to a read, after the venue's last messages. */
    boolean flushTo(Socket socket) {
        if (outputLength > 0) {
            unwrittenBytes.clear().put(output, 0, outputLength).flip();
            outputLength = 0;
        }
        try {
            if (!hasWriteFailed && hasUnwrittenBytes(socket)) {
                socket.write(unwrittenBytes);
            }
        } catch (IOException cause) {
            hasWriteFailed = true;
        }
        return !hasWriteFailed && !hasUnwrittenBytes(socket);
    }

    private boolean hasUnwrittenBytes(Socket socket) {
        return unwrittenBytes.hasRemaining() || socket.getUnsentByteCount() > 0;
    }
}
