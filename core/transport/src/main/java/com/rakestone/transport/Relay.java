package com.rakestone.transport;

import com.rakestone.protocol.sbe.Role;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;

/**
 * Forwards the bytes of authenticated initiators to targets that they cannot reach themselves. It parses nothing, and
 * the two ends authenticate each other inside the tunnel. An initiator names no address: its key selects the target.
 */
public final class Relay implements Agent, AutoCloseable {
    static final int MAX_TUNNELS_PER_STRATEGY = 16;
    private static final int MAX_TUNNELS_PER_ROLE = 2048;

    /** Selects the target of a principal. */
    public interface TargetSource {
        /** Completes with no address if the principal has no target or may not use the relay. */
        CompletableFuture<Optional<InetSocketAddress>> findTarget(Principal principal);
    }

    private record Arrival(Principal principal, Socket socket) {}

    private final OneToOneConcurrentArrayQueue<Arrival> arrivals =
            new OneToOneConcurrentArrayQueue<>(Acceptor.MAX_HANDSHAKE_COUNT);
    private final List<Tunnel> tunnels = new ArrayList<>();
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
        int workCount = openTunnel();
        long nowNs = context.clock().nanoTime();
        for (int index = tunnels.size() - 1; index >= 0; index--) {
            workCount += tunnels.get(index).forwardBytes(nowNs);
            if (!tunnels.get(index).isOpen()) {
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
            tunnels.add(new Tunnel(context, principal, arrival.socket(), targets.findTarget(principal), bufferPool));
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
                && (principal.role() != Role.STRATEGY || ownCount < MAX_TUNNELS_PER_STRATEGY);
    }
}
