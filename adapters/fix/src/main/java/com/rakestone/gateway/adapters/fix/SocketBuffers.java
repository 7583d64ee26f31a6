package com.rakestone.gateway.adapters.fix;

import com.rakestone.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A session's bounded buffers around its current socket. They are heap buffers, because the codec works on arrays. */
final class SocketBuffers {
    /** No further message is encoded above this length, which bounds how many can wait behind a full socket. */
    private static final int MAX_WRITE_LENGTH = 32 * 1024;

    /** Unconsumed bytes are between the position and the limit. */
    private final ByteBuffer input = ByteBuffer.allocate(Framing.MAX_BODY_LENGTH + Framing.MAX_ENVELOPE_LENGTH);

    /** Unwritten bytes are before the position. */
    private final ByteBuffer output = ByteBuffer.allocate(MAX_WRITE_LENGTH + MessageEncoder.MAX_MESSAGE_LENGTH);

    private boolean hasWriteFailed;

    void clear() {
        input.limit(0);
        output.clear();
        hasWriteFailed = false;
    }

    ByteBuffer getInput() {
        return input;
    }

    ByteBuffer getOutput() {
        return output;
    }

    boolean hasOutputSpace() {
        return output.position() < MAX_WRITE_LENGTH;
    }

    /** Returns the number of bytes read, or -1 at the end of the stream. */
    int readFrom(Socket socket) throws IOException {
        try {
            return socket.read(input.compact());
        } finally {
            input.flip();
        }
    }

    /** Returns whether everything is written. A failure is left to a read, after the venue's last messages. */
    boolean flushTo(Socket socket) {
        if (output.position() > 0 && !hasWriteFailed) {
            try {
                socket.write(output.flip());
            } catch (IOException cause) {
                hasWriteFailed = true;
            }
            output.compact();
        }
        return output.position() == 0 && !hasWriteFailed;
    }
}
