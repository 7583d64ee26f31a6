package com.rakestone.gateway.adapters.fix;

import com.rakestone.gateway.adapters.fix.log.LineType;
import com.rakestone.gateway.adapters.fix.log.SessionRecorder;
import com.rakestone.gateway.adapters.fix.wire.Framing;
import com.rakestone.transport.Network;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A session's bounded buffers. The codec works on arrays, and the socket and its TLS on the network's buffers. */
final class SocketBuffers {
    /** No further message is encoded above this length, which bounds how many can wait behind a full socket. */
    private static final int MAX_WRITE_LENGTH = 32 * 1024;

    private static final int MAX_READ_LENGTH = 64 * 1024;

    /** Unconsumed bytes are between the position and the limit. */
    private final ByteBuffer input = ByteBuffer.allocate(Framing.MAX_BODY_LENGTH + Framing.MAX_ENVELOPE_LENGTH);

    /** Encoded bytes are before the position. */
    private final ByteBuffer output = ByteBuffer.allocate(MAX_WRITE_LENGTH + MessageEncoder.MAX_MESSAGE_LENGTH);

    private final ByteBuffer receivedBytes;
    private final ByteBuffer unwrittenBytes;
    private final @Nullable SessionRecorder recorder;
    private boolean hasWriteFailed;

    SocketBuffers(Network network, @Nullable SessionRecorder recorder) {
        this.recorder = recorder;
        receivedBytes = network.allocateBuffer(MAX_READ_LENGTH);
        unwrittenBytes = network.allocateBuffer(output.capacity());
    }

    /** Starts another connection. */
    void clear() {
        if (recorder != null) {
            recorder.recordConnection();
        }
        input.limit(0);
        output.clear();
        unwrittenBytes.limit(0);
        hasWriteFailed = false;
    }

    ByteBuffer getInput() {
        return input;
    }

    /** May be appended to only after {@link #flushTo} has returned true. */
    ByteBuffer getOutput() {
        return output;
    }

    boolean hasWriteFailed() {
        return hasWriteFailed;
    }

    boolean hasOutputSpace() {
        return output.position() < MAX_WRITE_LENGTH;
    }

    /** Returns the number of bytes read, or -1 at the end of the stream. */
    int readFrom(Socket socket) throws IOException {
        int maxByteCount = Math.min(MAX_READ_LENGTH, input.capacity() - input.remaining());
        int byteCount = socket.read(receivedBytes.clear().limit(maxByteCount));
        recordBytes(LineType.IN, receivedBytes, 0);
        input.compact().put(receivedBytes.flip()).flip();
        return byteCount;
    }

    /** Returns whether everything is written. A failure is left to a read, after the venue's last messages. */
    boolean flushTo(Socket socket) {
        if (output.position() > 0) {
            unwrittenBytes.clear().put(output.flip()).flip();
            output.clear();
        }
        try {
            if (!hasWriteFailed && hasUnwrittenBytes(socket)) {
                int startOffset = unwrittenBytes.position();
                socket.write(unwrittenBytes);
                recordBytes(LineType.OUT, unwrittenBytes, startOffset);
            }
        } catch (IOException cause) {
            hasWriteFailed = true;
        }
        return !hasWriteFailed && !hasUnwrittenBytes(socket);
    }

    private void recordBytes(LineType direction, ByteBuffer buffer, int startOffset) {
        if (recorder != null) {
            recorder.recordBytes(direction, buffer, startOffset);
        }
    }

    private boolean hasUnwrittenBytes(Socket socket) {
        return unwrittenBytes.hasRemaining() || socket.getUnsentByteCount() > 0;
    }
}
