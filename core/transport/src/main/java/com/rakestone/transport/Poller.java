package com.rakestone.transport;

/** Tracks which of one thread's sockets and listeners are readable. */
public interface Poller extends AutoCloseable {
    /** Updates readiness without blocking. The thread's loop calls this once per duty cycle; components do not. */
    void poll();

    /** As {@link #poll}, but blocks until a socket is ready, {@link #wake} is called or {@code timeoutMs} passes. */
    void await(long timeoutMs);

    /** Ends the current or next {@link #await}. Any thread may call this. */
    void wake();

    @Override
    void close();
}
