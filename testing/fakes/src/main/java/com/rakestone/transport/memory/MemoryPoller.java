package com.rakestone.transport.memory;

import com.rakestone.transport.Poller;

/** A simulated socket computes its own readiness, and a simulation never blocks, so this poller has nothing to do. */
enum MemoryPoller implements Poller {
    INSTANCE;

    @Override
    public void poll() {}

    @Override
    public void await(long timeoutMs) {}

    @Override
    public void wake() {}

    @Override
    public void close() {}
}
