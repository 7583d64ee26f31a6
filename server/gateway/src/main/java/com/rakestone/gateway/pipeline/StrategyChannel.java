package com.rakestone.gateway.pipeline;

import com.rakestone.gateway.lookup.MemoryLookups;
import com.rakestone.protocol.Frame;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Principal;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.agrona.concurrent.QueuedPipe;

/** The queues and the published state of one strategy stage. */
public final class StrategyChannel {
    /** An authenticated connection that is attached to no poller. */
    public record Arrival(Principal principal, Connection connection) {}

    /** Each arrival holds its buffers, and strategies keep reconnecting while their stage is stalled. */
    private static final int MAX_ARRIVAL_COUNT = 1024;

    /** Journal entries, to the sequencer. An order or replace that is not too old yet has its creation time. */
    public final ChunkQueue entries;

    /** {@link Notification} records, from the event stage. */
    public final ChunkQueue notifications;

    /** To the engine stage: a logon token requests the next part of its state image, and a negated one discards the image. */
    public final ChunkQueue imageRequests;

    public final QueuedPipe<Arrival> arrivals = new OneToOneConcurrentArrayQueue<>(MAX_ARRIVAL_COUNT);
    public final ProgressFlag progress = new ProgressFlag();
    public final Runnable wakeup;
    public final MemoryLookups lookups;

    /** Whether a strategy was heard in the last 125 to 150 ms. */
    public volatile boolean hasResponsiveStrategy;

    /** Whether a strategy was heard in the last 50 to 75 ms. */
    public volatile boolean hasRecentFrame;

    /** The longest current wait of a request for its ID lookup. */
    public volatile long lookupWaitNs;

    /** The highest age at which a request was admitted in the last tick, or 0. */
    public volatile long requestAgeNs;

    /** By how much the stage's smoothed answer latency exceeds that at which writes are paced. */
    public volatile long excessLatencyNs;

    /** The keys whose relayed connections the acceptor closes. A published set is never changed. */
    public volatile BitSet keysWithoutRelay = new BitSet();

    /** Set before the first entry. */
    public volatile long maxOrderAgeNs = Long.MAX_VALUE;

    private final Queue<RoleChange> roleChanges = new ConcurrentLinkedQueue<>();

    StrategyChannel(
            int queueCapacity,
            Runnable wakeup,
            Runnable sequencerWakeup,
            Runnable engineWakeup,
            MemoryLookups lookups) {
        this.wakeup = wakeup;
        entries = new ChunkQueue(queueCapacity, sequencerWakeup);
        notifications = new ChunkQueue(queueCapacity, wakeup);
        this.lookups = lookups;
        imageRequests = new ChunkQueue(queueCapacity, engineWakeup);
    }

    /** Event stage only. */
    public void sendRoleChange(RoleChange change) {
        roleChanges.add(change);
        int offset = notifications.claim(Notification.HEADER_LENGTH + Frame.HEADER_LENGTH);
        MutableDirectBuffer buffer = notifications.getBuffer();
        Frame.putHeader(buffer, Notification.putHeader(buffer, offset, Notification.ROLE_CHANGE_TOKEN, 0), 0, 0);
    }

    /** Returns the message for a notification with {@link Notification#ROLE_CHANGE_TOKEN}. */
    public RoleChange takeRoleChange() {
        return roleChanges.remove();
    }
}
