package com.rakestone.fix;

import com.rakestone.transport.Network;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A session's bounded buffers. The codec works on arrays, and the socket and its TLS on the network's buffers. */
public final class SocketBuffers {
    /** Receives what passes the socket: the bytes from {@code startOffset} to the buffer's position. */
    public interface Recorder {
        void recordConnection();

        void recordInput(ByteBuffer buffer, int startOffset);

        void recordOutput(ByteBuffer buffer, int startOffset);
    }

    /** No further message is encoded above this length, which bounds how many can wait behind a full socket. */
    private static final int MAX_WRITE_LENGTH = 32 * 1024;

    private static final int MAX_READ_LENGTH = 64 * 1024;

    /** Unconsumed bytes are between the position and the limit. */
    private final ByteBuffer input = ByteBuffer.allocate(Framing.MAX_BODY_LENGTH + Framing.MAX_ENVELOPE_LENGTH);

    /** Encoded bytes are before the position. */
    private final ByteBuffer output;

    private final ByteBuffer receivedBytes;
    private final ByteBuffer unwrittenBytes;
    private final @Nullable Recorder recorder;
    private boolean hasWriteFailed;

    public SocketBuffers(Network network, int maxSentMessageLength, @Nullable Recorder recorder) {
        this.recorder = recorder;
        output = ByteBuffer.allocate(MAX_WRITE_LENGTH + maxSentMessageLength);
        receivedBytes = network.allocateBuffer(MAX_READ_LENGTH);
        unwrittenBytes = network.allocateBuffer(output.capacity());
    }

    /** Starts another connection. */
    public void clear() {
        if (recorder != null) {
            recorder.recordConnection();
        }
        input.limit(0);
        output.clear();
        unwrittenBytes.limit(0);
        hasWriteFailed = false;
    }

    public ByteBuffer getInput() {
        return input;
    }

    /** May be appended to only after {@link #flushTo} has returned true. */
    public ByteBuffer getOutput() {
        return output;
    }

    public boolean hasWriteFailed() {
        return hasWriteFailed;
    }

    public boolean hasOutputSpace() {
        return output.position() < MAX_WRITE_LENGTH;
    }

    /** Returns the number of bytes read, or -1 at the end of the stream. */
    public int readFrom(Socket socket) throws IOException {
        int maxByteCount = Math.min(MAX_READ_LENGTH, input.capacity() - input.remaining());
        int byteCount = socket.read(receivedBytes.clear().limit(maxByteCount));
        if (recorder != null) {
            recorder.recordInput(receivedBytes, 0);
        }
        input.compact().put(receivedBytes.flip()).flip();
        return byteCount;
    }

    /** Returns whether everything is written. A failure is left to a read, after the peer's last messages. */
    public boolean flushTo(Socket socket) {
        if (output.position() > 0) {
            unwrittenBytes.clear().put(output.flip()).flip();
            output.clear();
        }
        try {
            if (!hasWriteFailed && hasUnwrittenBytes(socket)) {
                int startOffset = unwrittenBytes.position();
                socket.write(unwrittenBytes);
                if (recorder != null) {
                    recorder.recordOutput(unwrittenBytes, startOffset);
                }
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
