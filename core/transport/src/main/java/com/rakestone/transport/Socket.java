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

    /** Returns the peer's address without its port. Requires an established connection. */
    String getRemoteHost();

    /** Returns false, without a system call, if {@link #read} is known to return 0. */
    boolean isReadable();

    /** Returns the number of bytes in the socket's receive buffer. */
    int getReadableByteCount() throws IOException;

    /** Returns the number of bytes read, or -1 at the end of the stream. */
    int read(ByteBuffer destination) throws IOException;

    /** Returns the number of bytes written, which is 0 if the socket's buffer is full. */
    int write(ByteBuffer source) throws IOException;

    @Override
    void close();
}
