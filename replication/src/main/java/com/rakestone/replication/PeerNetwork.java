package com.rakestone.replication;

import com.rakestone.protocol.sbe.RefusalReason;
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
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to each peer, and does the socket reads and writes of a duty cycle. */
final class PeerNetwork implements AutoCloseable {
    /** Send buffer space that batches and chunks never use, so that back-pressure does not stop heartbeats. */
    private static final int CONTROL_RESERVE_LENGTH = 4096;

    private final ReplicaCore core;
    private final Acceptor acceptor;
    private final PeerReader[] readers;
    private final List<OutboundLink> outboundLinks = new ArrayList<>();
    private final Map<Principal, Peer> inboundPeers = new HashMap<>();
    private final BiConsumer<Principal, Connection> acceptHandler = this::onAccepted;

    private CredentialSource foreignCredentials = principal -> null;
    private BiConsumer<Principal, Connection> foreignHandler = (principal, connection) -> connection.close();

    private record OutboundLink(Peer peer, Dialer dialer) {}

    PeerNetwork(ReplicaCore core, TransportContext transport) {
        this.core = core;
        Membership membership = core.membership;
        int bufferCapacity = core.maxBatchLength + core.chunkLength + CONTROL_RESERVE_LENGTH;
        BufferSizes bufferSizes = new BufferSizes(bufferCapacity, bufferCapacity);
        Credential credential = membership.deriveCredential(core.replicaId);
        for (Peer peer : core.peers) {
            if (peer.id < core.replicaId) {
                InetSocketAddress address = membership.replicaAddresses().get(peer.id);
                long retryNs = core.options.reconnectIntervalNs();
                outboundLinks.add(
                        new OutboundLink(peer, new Dialer(transport, address, credential, bufferSizes, retryNs)));
            } else {
                inboundPeers.put(membership.deriveCredential(peer.id).getPrincipal(), peer);
            }
        }
        readers = Arrays.stream(core.peers)
                .map(peer -> new PeerReader(core, peer))
                .toArray(PeerReader[]::new);
        acceptor = new Acceptor(
                transport, membership.listenAddress(), credential.getClusterId(), this::findCredential, bufferSizes);
    }

    void sharePort(CredentialSource credentials, BiConsumer<Principal, Connection> handler) {
        foreignCredentials = credentials;
        foreignHandler = handler;
    }

    int receive() {
        int workCount = acceptor.poll(acceptHandler);
        for (int index = 0; index < outboundLinks.size(); index++) {
            pollDialer(outboundLinks.get(index));
        }
        for (PeerReader reader : readers) {
            workCount += reader.poll();
        }
        return workCount;
    }

    /** Any frame counts as a heartbeat, so a replica that withholds heartbeats withholds payloads too. */
    int send() {
        int workCount = 0;
        for (Peer peer : core.peers) {
            if (peer.isConnected() && core.roles.getCurrent().isHeartbeatEnabled()) {
                peer.writer.sendMembersIfChanged();
                workCount += peer.journalSender.sendBatches() + peer.snapshotUpload.sendChunk();
                if (peer.nextHeartbeat.restartIfExpired()) {
                    peer.writer.sendHeartbeat();
                    core.digests.resendUnconfirmedDigest(peer);
                }
            }
            peer.writer.flush();
        }
        return workCount;
    }

    void setPeerAddress(int replicaId, InetSocketAddress address) {
        outboundLinks.stream()
                .filter(link -> link.peer().id == replicaId)
                .forEach(link -> link.dialer().setAddress(address));
    }

    @Override
    public void close() {
        acceptor.close();
        for (Peer peer : core.peers) {
            peer.disconnect("the replica was closed");
        }
        outboundLinks.forEach(link -> link.dialer().close());
    }

    private void pollDialer(OutboundLink link) {
        Peer peer = link.peer();
        peer.checkConnection();
        Connection connection = link.dialer().poll(core.clock.getCycleStartNs());
        if (connection == null) {
            peer.recordConnectionFailure(link.dialer().getLastFailure());
        } else if (peer.getConnection() == null) {
            peer.adoptConnection(connection);
        }
    }

    private @Nullable Credential findCredential(Principal principal) {
        Peer peer = inboundPeers.get(principal);
        return peer == null ? foreignCredentials.findCredential(principal) : core.membership.deriveCredential(peer.id);
    }

    private void onAccepted(Principal principal, Connection connection) {
        Peer peer = inboundPeers.get(principal);
        if (peer == null) {
            foreignHandler.accept(principal, connection);
        } else if (peer.isResponsive()) {
            // Two processes with one replica ID would otherwise displace each other continually.
            connection.refuse(RefusalReason.NOT_AUTHORIZED, "another process is connected as replica " + peer.id);
        } else {
            peer.adoptConnection(connection);
        }
    }
}
