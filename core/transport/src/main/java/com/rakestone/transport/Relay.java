package com.rakestone.transport;

import com.rakestone.protocol.WireProtocol;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.Set;
import org.agrona.CloseHelper;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the bytes of authenticated initiators to targets that they cannot reach themselves. It parses nothing, and
 * the two ends authenticate each other inside the tunnel. An initiator names no address: its key selects the target.
 */
public final class Relay implements Agent, AutoCloseable {
    static final int MAX_TUNNELS_PER_STRATEGY = 16;
    private static final int MAX_TUNNELS_PER_ROLE = 2048;
    private static final int ALL_IDS = -1;

    /** Selects the target of a principal, without a call to another thread. */
    public interface TargetSource {
        /** Returns null while the principal has no target or may not use the relay. */
        @Nullable
        InetSocketAddress findTarget(Principal principal);

        /** Returns false only if no result of {@link #findTarget} has changed since the previous call. */
        default boolean pollChange() {
            return true;
        }
    }

    private record Arrival(Principal principal, Socket socket) {}

    private final OneToOneConcurrentArrayQueue<Arrival> arrivals =
            new OneToOneConcurrentArrayQueue<>(Acceptor.MAX_HANDSHAKE_COUNT);
    private final Set<Tunnel> tunnels = new LinkedHashSet<>();
    private final ReadyQueue<Tunnel> readyTunnels = new ReadyQueue<>();
    private final DeadlineQueue deadlines = new DeadlineQueue();

    /** By {@link #getCountKey}. */
    private final Int2IntCounterMap tunnelCounts = new Int2IntCounterMap(0);

    private final TransportContext context;
    private final TargetSource targets;
    private final BufferPool bufferPool;
    private final Runnable wakeup;

    /** {@code bufferCapacity} is that of each direction of a tunnel. {@code wakeup} wakes this agent's thread. */
    public Relay(TransportContext context, TargetSource targets, int bufferCapacity, Runnable wakeup) {
        this.context = context;
        this.targets = targets;
        this.wakeup = wakeup;
        bufferPool = new BufferPool(context.network(), new BufferSizes(bufferCapacity, bufferCapacity));
    }

    /** Takes over a socket from the acceptor's thread. */
    void offerSocket(Principal principal, Socket socket) {
        socket.detach();
        if (!arrivals.offer(new Arrival(principal, socket))) {
            socket.close();
        }
        wakeup.run();
    }

    @Override
    public int doWork() {
        long nowNs = context.clock().nanoTime();
        if (targets.pollChange()) {
            tunnels.forEach(tunnel -> tunnel.updateTarget(targets.findTarget(tunnel.principal)));
        }
        int workCount = openTunnel();
        deadlines.fireTimers(nowNs);
        for (int remainingCount = readyTunnels.beginPass(); remainingCount > 0; remainingCount--) {
            Tunnel tunnel = readyTunnels.takeItem();
            workCount += tunnel.forwardBytes(nowNs);
            if (!tunnel.isOpen()) {
                tunnels.remove(tunnel);
                addToCounts(tunnel.principal, -1);
                tunnel.close();
            }
        }
        return workCount;
    }

    @Override
    public String roleName() {
        return "relay";
    }

    @Override
    public void close() {
        CloseHelper.closeAll(tunnels);
        arrivals.drain(arrival -> arrival.socket().close());
    }

    private int openTunnel() {
        Arrival arrival = arrivals.poll();
        if (arrival == null) {
            return 0;
        }
        Principal principal = arrival.principal();
        if (hasCapacity(principal)) {
            Tunnel tunnel = new Tunnel(context, principal, arrival.socket(), bufferPool, readyTunnels, deadlines);
            tunnel.updateTarget(targets.findTarget(principal));
            tunnels.add(tunnel);
            addToCounts(principal, 1);
        } else {
            arrival.socket().close();
        }
        return 1;
    }

    private boolean hasCapacity(Principal principal) {
        return tunnelCounts.get(getCountKey(principal, ALL_IDS)) < MAX_TUNNELS_PER_ROLE
                && (WireProtocol.ofRole(principal.role()) != WireProtocol.STRATEGY
                        || tunnelCounts.get(getCountKey(principal, principal.id())) < MAX_TUNNELS_PER_STRATEGY);
    }

    private void addToCounts(Principal principal, int increment) {
        tunnelCounts.addAndGet(getCountKey(principal, ALL_IDS), increment);
        tunnelCounts.addAndGet(getCountKey(principal, principal.id()), increment);
    }

    private static int getCountKey(Principal principal, int id) {
        return (id << Byte.SIZE) | principal.role().value();
    }
}
