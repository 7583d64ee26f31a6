package com.rakestone.transport.tls;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that compute a process's handshakes, because a socket's own thread may carry orders. Each socket has at
 * most one task queued. A flood of inbound handshakes delays no outbound one.
 */
final class HandshakeThreads {
    private static final int THREADS_PER_DIRECTION = 2;

    static final ThreadPoolExecutor INBOUND = createExecutor("tls-inbound");
    static final ThreadPoolExecutor OUTBOUND = createExecutor("tls-outbound");

    private HandshakeThreads() {}

    /** Its users start the threads in advance, since a thread inherits the CPU affinity of the one that starts it. */
    private static ThreadPoolExecutor createExecutor(String threadName) {
        return new ThreadPoolExecutor(
                THREADS_PER_DIRECTION,
                THREADS_PER_DIRECTION,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                task -> {
                    Thread thread = new Thread(task, threadName);
                    thread.setDaemon(true);
                    return thread;
                });
    }
}
