package com.rakestone.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Copies bytes between an initiator and its target. A full buffer stops the reads of its direction. */
final class Tunnel implements AutoCloseable {
    /** Longer than the silence timeouts of both ends, so it only releases a tunnel whose ends are both gone. */
    static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    /** An attempt starts a host's next address after a delay, which no socket reports. */
    private static final long CONNECT_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    final Principal principal;

    private final TransportContext context;
    private final Socket initiator;
    private final BufferPool bufferPool;
    private final ReadyQueue<Tunnel>.Entry readyEntry;
    private final DeadlineQueue.Timer timer;
    private BufferPool.@Nullable Buffers buffers;
    private @Nullable InetSocketAddress targetAddress;
    private @Nullable Socket target;
    private long deadlineNs;
    private boolean isOpen = true;

    Tunnel(
            TransportContext context,
            Principal principal,
            Socket initiator,
            BufferPool bufferPool,
            ReadyQueue<Tunnel> readyTunnels,
            DeadlineQueue deadlines) {
        readyEntry = readyTunnels.createEntry(this);
        timer = deadlines.createTimer(readyEntry::markReady);
        this.context = context.withPoller(readyEntry.createPoller(context.poller()));
        this.principal = principal;
        this.initiator = initiator;
        this.bufferPool = bufferPool;
        deadlineNs = context.clock().nanoTime() + Dialer.CONNECT_TIMEOUT_NS;
        initiator.attach(this.context.poller());
        readyEntry.markReady();
    }

    boolean isOpen() {
        return isOpen;
    }

    /**
     * A tunnel waits for its first target until the connect timeout, so an initiator that dials during an election
     * neither redials nor misses the result. Another target ends it, because the previous one may never close.
     */
    void updateTarget(@Nullable InetSocketAddress address) {
        if (targetAddress == null) {
            targetAddress = address;
        } else if (address != null && !address.equals(targetAddress)) {
            isOpen = false;
        }
        if (!isOpen || target == null) {
            readyEntry.markReady();
        }
    }

    /** Returns the number of bytes forwarded. */
    int forwardBytes(long nowNs) {
        int byteCount = 0;
        try {
            if (target != null && buffers != null) {
                byteCount = copyBytes(target, buffers.send(), initiator);
                byteCount += copyBytes(initiator, buffers.receive(), target);
            } else if (tryConnect()) {
                buffers = bufferPool.acquire();
                buffers.receive().clear();
                buffers.send().clear();
                deadlineNs = nowNs + IDLE_TIMEOUT_NS;
                return forwardBytes(nowNs);
            }
        } catch (IOException failure) {
            isOpen = false;
        }
        if (byteCount > 0) {
            deadlineNs = nowNs + IDLE_TIMEOUT_NS;
        }
        isOpen &= nowNs - deadlineNs < 0;
        scheduleVisit(nowNs);
        return byteCount;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(readyEntry, initiator, target);
        if (buffers != null) {
            bufferPool.release(buffers);
            buffers = null;
        }
    }

    private void scheduleVisit(long nowNs) {
        if (target == null) {
            timer.scheduleNoLaterThan(deadlineNs);
        } else if (buffers == null) {
            timer.scheduleNoLaterThan(nowNs + CONNECT_POLL_INTERVAL_NS);
        } else if (hasBytes(target, buffers.send(), initiator) || hasBytes(initiator, buffers.receive(), target)) {
            readyEntry.markReady();
        } else {
            timer.scheduleNoLaterThan(deadlineNs);
        }
    }

    private static boolean hasBytes(Socket source, ByteBuffer buffer, Socket destination) {
        return source.isReadable() || buffer.position() > 0 || destination.getUnsentByteCount() > 0;
    }

    private boolean tryConnect() throws IOException {
        if (target == null && targetAddress != null) {
            target = context.network().connect(targetAddress);
            target.attach(context.poller());
        }
        return target != null && target.finishConnect();
    }

    /** The end of a stream ends the tunnel once the bytes before it are written. */
    private int copyBytes(Socket source, ByteBuffer buffer, Socket destination) throws IOException {
        boolean isEndOfStream = buffer.hasRemaining() && source.isReadable() && source.read(buffer) < 0;
        if (buffer.position() == 0 && destination.getUnsentByteCount() == 0) {
            isOpen &= !isEndOfStream;
            return 0;
        }
        int byteCount = destination.write(buffer.flip());
        buffer.compact();
        return byteCount;
    }
}
