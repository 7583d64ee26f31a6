package com.rakestone.transport.memory;

import com.rakestone.transport.Poller;
import java.util.ArrayList;
import java.util.List;

/**
 * A simulated socket computes its own readiness, and a simulation never blocks. So this poller only calls the listeners of
 * its views, and must be polled only if it has one.
 */
final class MemoryPoller implements Poller {
    private final List<MemorySocket> sockets = new ArrayList<>();

    void addSocket(MemorySocket socket) {
        sockets.add(socket);
    }

    void removeSocket(MemorySocket socket) {
        sockets.remove(socket);
    }

    @Override
    public void poll() {
        sockets.forEach(MemorySocket::reportReadiness);
    }

    @Override
    public void await(long timeoutMs) {}

    @Override
    public void wake() {}

    @Override
    public void close() {}
}
