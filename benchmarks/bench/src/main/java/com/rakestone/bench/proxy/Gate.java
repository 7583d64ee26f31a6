package com.rakestone.bench.proxy;

import java.io.InterruptedIOException;
import java.util.concurrent.atomic.AtomicInteger;

/** Blocks threads while it is closed. Closes nest, so that overlapping faults do not undo each other. */
final class Gate {
    private final AtomicInteger closeCount = new AtomicInteger();

    boolean isOpen() {
        return closeCount.get() <= 0;
    }

    void close() {
        closeCount.incrementAndGet();
    }

    synchronized void open() {
        closeCount.decrementAndGet();
        notifyAll();
    }

    synchronized void reset() {
        closeCount.set(0);
        notifyAll();
    }

    void awaitOpen() throws InterruptedIOException {
        if (isOpen()) {
            return;
        }
        synchronized (this) {
            try {
                while (!isOpen()) {
                    wait();
                }
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while the link was cut");
            }
        }
    }
}
