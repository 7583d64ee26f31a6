package com.rakestone.transport;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Reuses the direct buffers of closed connections, which a process that rarely collects garbage would never free. */
final class BufferPool {
    record Buffers(ByteBuffer receive, ByteBuffer send) {}

    private final Queue<Buffers> freeBuffers = new ConcurrentLinkedQueue<>();
    private final Network network;
    private final BufferSizes sizes;

    BufferPool(Network network, BufferSizes sizes) {
        this.network = network;
        this.sizes = sizes;
    }

    Buffers acquire() {
        Buffers buffers = freeBuffers.poll();
        return buffers != null
                ? buffers
                : new Buffers(
                        network.allocateBuffer(sizes.receiveCapacity()), network.allocateBuffer(sizes.sendCapacity()));
    }

    void release(Buffers buffers) {
        freeBuffers.add(buffers);
    }
}
