package com.rakestone.replication.peer;

import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.replication.Membership;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.transport.Acceptor;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Credential;
import com.rakestone.transport.CredentialSource;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to each peer. */
public final class PeerNetwork implements AutoCloseable {
    /** Send buffer space that batches and chunks never use, so that back-pressure does not stop heartbeats. */
    private static final int CONTROL_RESERVE_LENGTH = 4096;

    private final Membership membership;
    private final TimeoutClock clock;
    private final Peers peers;
    private final SiteFence fence;
    private final Credential fenceCredential;
    private final Acceptor acceptor;
    private final List<OutboundLink> outboundLinks = new ArrayList<>();
    private final Map<Principal, Peer> inboundPeers = new HashMap<>();
    private final BiConsumer<Principal, Connection> acceptHandler = this::onAccepted;

    private CredentialSource foreignCredentials = principal -> null;
    private BiConsumer<Principal, Connection> foreignHandler = (principal, connection) -> connection.close();

    private record OutboundLink(Peer peer, Dialer dialer) {}

    public PeerNetwork(
            Membership membership,
            ReplicaOptions options,
            TimeoutClock clock,
            Peers peers,
            int maxBatchLength,
            int chunkLength,
            TransportContext transport,
            SiteFence fence) {
        this.fence = fence;
        fenceCredential = membership.deriveFenceCredential();
        this.membership = membership;
        this.clock = clock;
        this.peers = peers;
        int bufferCapacity = maxBatchLength + chunkLength + CONTROL_RESERVE_LENGTH;
        BufferSizes bufferSizes = new BufferSizes(bufferCapacity, bufferCapacity);
        Credential credential = membership.deriveCredential(peers.getLocalId());
        for (Peer peer : peers.getAll()) {
            if (peer.id < peers.getLocalId()) {
                InetSocketAddress address = membership.replicaAddresses().get(peer.id);
                long retryNs = options.reconnectIntervalNs();
                outboundLinks.add(
                        new OutboundLink(peer, new Dialer(transport, address, credential, bufferSizes, retryNs)));
            } else {
                inboundPeers.put(membership.deriveCredential(peer.id).getPrincipal(), peer);
            }
        }
        acceptor = new Acceptor(
                transport, membership.listenAddress(), credential.getClusterId(), this::findCredential, bufferSizes);
    }

    public void sharePort(CredentialSource credentials, BiConsumer<Principal, Connection> handler) {
        foreignCredentials = credentials;
        foreignHandler = handler;
    }

    public int pollConnections(boolean isPrimary) {
        int workCount = acceptor.poll(acceptHandler);
        fence.poll(clock.getCycleStartNs(), isPrimary);
        for (int index = 0; index < outboundLinks.size(); index++) {
            pollDialer(outboundLinks.get(index));
        }
        return workCount;
    }

    public void setPeerAddress(int replicaId, InetSocketAddress address) {
        outboundLinks.stream()
                .filter(link -> link.peer().id == replicaId)
                .forEach(link -> link.dialer().setAddress(address));
    }

    @Override
    public void close() {
        acceptor.close();
        fence.close();
        for (Peer peer : peers.getAll()) {
            peer.disconnect("the replica was closed");
        }
        outboundLinks.forEach(link -> link.dialer().close());
    }

    private void pollDialer(OutboundLink link) {
        Peer peer = link.peer();
        peer.checkConnection();
        Connection connection = link.dialer().poll(clock.getCycleStartNs());
        if (connection == null) {
            peer.recordConnectionFailure(link.dialer().getLastFailure());
        } else if (peer.getConnection() == null) {
            peer.adoptConnection(connection);
        }
    }

    private @Nullable Credential findCredential(Principal principal) {
        if (principal.equals(fenceCredential.getPrincipal())) {
            return fenceCredential;
        }
        Peer peer = inboundPeers.get(principal);
        return peer == null ? foreignCredentials.findCredential(principal) : membership.deriveCredential(peer.id);
    }

    private void onAccepted(Principal principal, Connection connection) {
        Peer peer = inboundPeers.get(principal);
        if (principal.equals(fenceCredential.getPrincipal())) {
            fence.acceptConnection(connection);
        } else if (peer == null) {
            foreignHandler.accept(principal, connection);
        } else if (peer.isResponsive()) {
            // Two processes with one replica ID would otherwise displace each other continually.
            connection.refuse(RefusalReason.NOT_AUTHORIZED, "another process is connected as replica " + peer.id);
        } else {
            peer.adoptConnection(connection);
        }
    }
}
