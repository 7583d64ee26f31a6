package com.rakestone.transport;

import com.rakestone.protocol.WireProtocol;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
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
    static final long TARGET_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Selects the target of a principal, without a call to another thread. */
    public interface TargetSource {
        /** Returns null while the principal has no target or may not use the relay. */
        @Nullable
        InetSocketAddress findTarget(Principal principal);
    }

    private record Arrival(Principal principal, Socket socket) {}

    private final OneToOneConcurrentArrayQueue<Arrival> arrivals =
            new OneToOneConcurrentArrayQueue<>(Acceptor.MAX_HANDSHAKE_COUNT);
    private final List<Tunnel> tunnels = new ArrayList<>();
    private final TransportContext context;
    private final TargetSource targets;
    private final BufferPool bufferPool;
    private final Runnable wakeup;
    private final IntervalTimer targetTimer;

    /** {@code bufferCapacity} is that of each direction of a tunnel. {@code wakeup} wakes this agent's thread. */
    public Relay(TransportContext context, TargetSource targets, int bufferCapacity, Runnable wakeup) {
        this.context = context;
        this.targets = targets;
        this.wakeup = wakeup;
        targetTimer =
                new IntervalTimer(TARGET_CHECK_INTERVAL_NS, context.clock().nanoTime());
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
        int workCount = openTunnel();
        long nowNs = context.clock().nanoTime();
        boolean isTargetCheckDue = targetTimer.pollTick(nowNs);
        for (int index = tunnels.size() - 1; index >= 0; index--) {
            Tunnel tunnel = tunnels.get(index);
            if (isTargetCheckDue) {
                tunnel.updateTarget(targets.findTarget(tunnel.principal));
            }
            workCount += tunnel.forwardBytes(nowNs);
            if (!tunnel.isOpen()) {
                tunnels.remove(index).close();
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
            Tunnel tunnel = new Tunnel(context, principal, arrival.socket(), bufferPool);
            tunnel.updateTarget(targets.findTarget(principal));
            tunnels.add(tunnel);
        } else {
            arrival.socket().close();
        }
        return 1;
    }

    private boolean hasCapacity(Principal principal) {
        int roleCount = 0;
        int ownCount = 0;
        for (Tunnel tunnel : tunnels) {
            if (tunnel.principal.role() == principal.role()) {
                roleCount++;
                ownCount += tunnel.principal.id() == principal.id() ? 1 : 0;
            }
        }
        return roleCount < MAX_TUNNELS_PER_ROLE
                && (WireProtocol.ofRole(principal.role()) != WireProtocol.STRATEGY
                        || ownCount < MAX_TUNNELS_PER_STRATEGY);
    }
}
