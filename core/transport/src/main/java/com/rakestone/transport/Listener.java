package com.rakestone.transport;

import org.jspecify.annotations.Nullable;

/** A bound server socket. */
public interface Listener extends AutoCloseable {
    /** Returns the next inbound socket, or null if none is pending. */
    @Nullable
    Socket accept();

    @Override
    void close();
}
