package com.rakestone.venue;

import com.rakestone.transport.Connection;
import com.rakestone.transport.FrameQueue;
import com.rakestone.transport.Poller;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Reads and timestamps the logged-on connections on a thread of its own, so that an arrival time includes none of the
 * venue's matching, ledger writes or reports. See journal/simulated-venue.md.
 */
final class ArrivalReader implements Agent {
    /** The trading thread reads any further connection itself. */
    static final int MAX_SOCKET_COUNT = 8;

    private static final int CHUNKS_PER_QUEUE = 32;

    /** Reused, because only a garbage collection would free them. */
    record Buffers(FrameQueue chunks, ByteBuffer chunkBytes) {}

    private final Queue<Buffers> freeBuffers = new ConcurrentLinkedQueue<>();
    private final Queue<ReadAheadSocket> addedSockets = new ConcurrentLinkedQueue<>();
    private final List<ReadAheadSocket> sockets = new ArrayList<>();
    private final Poller poller;
    private final NanoClock clock;

    /** A socket is not read while {@code queueCapacity} bytes of it wait for the trading thread. */
    ArrivalReader(Poller poller, NanoClock clock, int queueCapacity, Runnable tradingWakeup) {
        this.poller = poller;
        this.clock = clock;
        for (int index = 0; index < MAX_SOCKET_COUNT; index++) {
            freeBuffers.add(new Buffers(
                    new FrameQueue(queueCapacity, tradingWakeup),
                    ByteBuffer.allocateDirect(queueCapacity / CHUNKS_PER_QUEUE)));
        }
    }

    /** Called by the trading thread. Returns null if the reader has {@link #MAX_SOCKET_COUNT} sockets. */
    @Nullable
    ReadAheadSocket tryAddConnection(Connection connection, long previousReadTimeNs) {
        Buffers buffers = freeBuffers.poll();
        if (buffers == null) {
            return null;
        }
        connection.detach();
        ReadAheadSocket added =
                connection.wrapSocket(socket -> new ReadAheadSocket(socket, buffers, previousReadTimeNs));
        addedSockets.add(added);
        poller.wake();
        return added;
    }

    @Override
    public int doWork() {
        for (ReadAheadSocket added = addedSockets.poll(); added != null; added = addedSockets.poll()) {
            added.attach(poller);
            sockets.add(added);
        }
        int workCount = 0;
        for (int index = sockets.size() - 1; index >= 0; index--) {
            if (sockets.get(index).isClosed()) {
                freeBuffers.add(sockets.remove(index).releaseBuffers());
            } else {
                workCount += sockets.get(index).readChunk(clock);
            }
        }
        return workCount;
    }

    /** The trading thread must have stopped. */
    @Override
    public void onClose() {
        sockets.addAll(addedSockets);
        sockets.forEach(ReadAheadSocket::releaseBuffers);
    }

    @Override
    public String roleName() {
        return "venue-reader";
    }
}
