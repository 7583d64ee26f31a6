package com.rakestone.transport;

/**
 * A view of a thread's poller that tells one owner of sockets when it has to poll them. The owner must then keep polling
 * while {@link Socket#isReadable} is true, because only a drained socket is reported again.
 *
 * @param listener runs inside the parent's polls, when a socket that is attached to this view connects or is readable
 * @param wakeListener runs at each {@link #wake}, on any thread
 */
public record ListeningPoller(Poller parent, Runnable listener, Runnable wakeListener) implements Poller {
    /** For an owner that also keeps polling during a TLS handshake, whose steps end with a {@link #wake}. */
    public ListeningPoller(Poller parent, Runnable listener) {
        this(parent, listener, () -> {});
    }

    @Override
    public void poll() {
        parent.poll();
    }

    @Override
    public void await(long timeoutMs) {
        parent.await(timeoutMs);
    }

    @Override
    public void wake() {
        wakeListener.run();
        parent.wake();
    }

    /** The parent belongs to its thread, and stays open. */
    @Override
    public void close() {}
}
