package com.rakestone.transport;

import org.jspecify.annotations.Nullable;

/** A bound server socket. */
public interface Listener extends AutoCloseable {
    /** Returns the next inbound socket, or null if none is pending. */
    @Nullable
    Socket accept();

    /** Returns whether the last attempt to accept failed, as without file descriptors. Any thread may call it. */
    default boolean isAcceptFailing() {
        return false;
    }

    @Override
    void close();
}
