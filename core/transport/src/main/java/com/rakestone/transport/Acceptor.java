package com.rakestone.transport;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Listens on one address and authenticates inbound connections. */
public final class Acceptor implements AutoCloseable {
    private static final long HANDSHAKE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
    static final int MAX_HANDSHAKE_COUNT = 1024;

    private final ArrayDeque<AcceptorHandshake> handshakes = new ArrayDeque<>();
    private final TransportContext context;
    private final Listener listener;
    private final long clusterId;
    private final CredentialSource credentials;
    private final BufferPool bufferPool;
    private @Nullable Relay relay;
    private CredentialSource relayCredentials = principal -> null;

    public Acceptor(
            TransportContext context,
            InetSocketAddress address,
            long clusterId,
            CredentialSource credentials,
            BufferSizes bufferSizes) {
        this.context = context;
        this.clusterId = clusterId;
        this.credentials = credentials;
        bufferPool = new BufferPool(context.network(), bufferSizes);
        listener = context.network().listen(address, context.poller());
    }

    /** Passes requests for a tunnel to {@code relay}, if {@code relayCredentials} has their key. */
    public void setRelay(Relay relay, CredentialSource relayCredentials) {
        this.relayCredentials = relayCredentials;
        this.relay = relay;
    }

    /** Passes each newly authenticated connection to {@code handler}, which then owns it. Returns their number. */
    public int poll(BiConsumer<Principal, Connection> handler) {
        acceptSocket();
        int connectionCount = 0;
        long nowNs = handshakes.isEmpty() ? 0 : context.clock().nanoTime();
        for (int remainingCount = handshakes.size(); remainingCount > 0; remainingCount--) {
            AcceptorHandshake handshake = handshakes.remove();
            handshake.hasReceivedBytes = handshake.hasReceivedBytes || handshake.socket.isReadable();
            if (handshake.advance()) {
                dispatchConnection(handshake, handler);
                connectionCount++;
            } else if (nowNs - handshake.startTimeNs > HANDSHAKE_TIMEOUT_NS) {
                handshake.connection.close();
            } else if (handshake.connection.isOpen()) {
                handshakes.add(handshake);
            }
        }
        return connectionCount;
    }

    /** Any thread may call it. */
    public boolean isAcceptFailing() {
        return listener.isAcceptFailing();
    }

    @Override
    public void close() {
        listener.close();
        handshakes.forEach(handshake -> handshake.connection.close());
        handshakes.clear();
    }

    private void dispatchConnection(AcceptorHandshake handshake, BiConsumer<Principal, Connection> handler) {
        if (handshake.connection.getRoute() != Route.TO_RELAY) {
            handshake.connection.acquireBuffers(bufferPool);
            handler.accept(handshake.getPrincipal(), handshake.connection);
        } else {
            Objects.requireNonNull(relay).offerSocket(handshake.getPrincipal(), handshake.socket);
        }
    }

    private void acceptSocket() {
        Socket socket = listener.accept();
        if (socket == null) {
            return;
        }
        if (handshakes.size() == MAX_HANDSHAKE_COUNT) {
            evictHandshake();
        }
        socket.attach(context.poller());
        handshakes.add(new AcceptorHandshake(socket, context, clusterId, credentials, relayCredentials));
    }

    /**
     * Closes a handshake of the host that has the most, so that a flood from one host evicts only its own. That is the
     * oldest silent one, or else a random one, so that no rate of connections evicts every attempt of a client.
     */
    private void evictHandshake() {
        List<AcceptorHandshake> candidates = Collections.max(
                handshakes.stream()
                        .collect(Collectors.groupingBy(
                                handshake -> handshake.remoteHost, LinkedHashMap::new, Collectors.toList()))
                        .values(),
                Comparator.comparingInt(List::size));
        // The newest ones have had no time to send anything.
        AcceptorHandshake evicted = candidates.stream()
                .limit(candidates.size() / 2)
                .filter(handshake -> !handshake.hasReceivedBytes)
                .findFirst()
                .orElseGet(() -> candidates.get(context.random().nextInt(candidates.size())));
        evicted.connection.close();
        handshakes.remove(evicted);
    }
}
