package com.rakestone.transport;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A non-blocking byte stream. It belongs to the thread of the poller that it is attached to. */
public interface Socket extends AutoCloseable {
    void attach(Poller poller);

    /** Releases the socket from its poller, so that another thread can attach it. */
    void detach();

    /** Returns whether the connection is established. */
    boolean finishConnect() throws IOException;

    /** Returns whether an established connection can carry data. Reads and writes also advance a TLS handshake. */
    default boolean finishHandshake() throws IOException {
        return true;
    }

    /** Returns the peer's address without its port. Requires an established connection. */
    String getRemoteHost();

    /** Returns false, without a system call, if {@link #read} is known to return 0. */
    boolean isReadable();

    /** Returns a lower bound of the number of bytes that {@link #read} can return without waiting. */
    int getReadableByteCount() throws IOException;

    /** Returns the number of bytes read, or -1 at the end of the stream. */
    int read(ByteBuffer destination) throws IOException;

    /** Returns the number of bytes written, which is 0 if the socket's buffer is full. */
    int write(ByteBuffer source) throws IOException;

    /**
     * Returns the number of encrypted bytes that the operating system has not taken yet. Only {@link #write} sends them, so
     * call it, with an empty buffer if necessary, until this is 0.
     */
    default int getUnsentByteCount() {
        return 0;
    }

    @Override
    void close();
}
