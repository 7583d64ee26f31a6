package com.rakestone.replication;

import com.rakestone.protocol.VersionRange;
import com.rakestone.protocol.sbe.PeerHeartbeatDecoder;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.storage.Position;
import com.rakestone.storage.metadata.MemberTable;
import com.rakestone.transport.Connection;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One other replica, and everything that this replica knows about it. All of it belongs to the current connection and
 * is forgotten when that closes, so nothing from an earlier incarnation can count.
 */
final class Peer {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

    final int id;
    final PeerWriter writer;
    final JournalSender journalSender;
    final SnapshotUpload snapshotUpload;
    final Reachability reachability = new Reachability();

    final Deadline nextHeartbeat;

    /** The peer's last heartbeat. Every field is zero until the first one arrives. */
    final PeerHeartbeatDecoder heartbeat = new PeerHeartbeatDecoder();

    boolean hasDigestMismatch;
    long addressHash;

    /** The peer's synced member table, or null until it has arrived. */
    @Nullable
    MemberTable members;

    private final ReplicaCore core;
    private final UnsafeBuffer heartbeatBuffer = new UnsafeBuffer(new byte[PeerHeartbeatDecoder.BLOCK_LENGTH]);
    private final FailureDetector failureDetector;
    private final Deadline connectionDeadline;
    private @Nullable Connection connection;

    /** Zero until the peer's hello has arrived. */
    private long incarnation;

    private @Nullable VersionRange versions;
    private long lastContactNs;
    private String connectionFailure = "the peer has not connected";

    Peer(ReplicaCore core, int id) {
        this.core = core;
        this.id = id;
        writer = new PeerWriter(core, this);
        journalSender = new JournalSender(core, this, writer);
        snapshotUpload = new SnapshotUpload(core, this, writer);
        nextHeartbeat = new Deadline(core.clock, core.options.heartbeatIntervalNs());
        failureDetector = new FailureDetector(core.clock, core.options.failureTimeoutNs());
        connectionDeadline = new Deadline(core.clock, core.options.connectionTimeoutNs());
        heartbeat.wrap(heartbeatBuffer, 0, PeerHeartbeatDecoder.BLOCK_LENGTH, PeerHeartbeatDecoder.SCHEMA_VERSION);
    }

    @Nullable
    Connection getConnection() {
        return connection;
    }

    /** Returns whether the handshake is complete, which proves that the peer has dropped every earlier connection. */
    boolean isConnected() {
        return incarnation != 0;
    }

    /** Returns whether the peer was heard within the failure timeout. */
    boolean isResponsive() {
        return isConnected() && !failureDetector.hasTimedOut();
    }

    /** Returns whether the peer's last heartbeat shows that it has completed recovery. */
    boolean isVoter() {
        ReplicaRole role = heartbeat.role();
        return role == ReplicaRole.STANDBY || role == ReplicaRole.CANDIDATE || role == ReplicaRole.PRIMARY;
    }

    boolean hasRole(ReplicaRole role, long epoch) {
        return heartbeat.role() == role && heartbeat.activeEpoch() == epoch;
    }

    Position getLastPosition() {
        return new Position(heartbeat.lastEpoch(), heartbeat.lastIndex());
    }

    void adoptConnection(Connection newConnection) {
        disconnect("replaced by a new connection");
        connection = newConnection;
        connectionDeadline.restart();
        writer.sendHello();
        writer.sendMembers();
    }

    void onHello(long peerIncarnation, VersionRange peerVersions) {
        versions = peerVersions;
        incarnation = peerIncarnation;
        nextHeartbeat.expire();
        LOG.info("Replica {} connected to replica {}, incarnation {}", core.replicaId, id, incarnation);
    }

    /** Returns the monotonic time of the peer's last frame. */
    long getLastContactNs() {
        return lastContactNs;
    }

    void recordContact() {
        lastContactNs = core.clock.getCycleStartNs();
        failureDetector.recordContact();
        connectionDeadline.restart();
    }

    void recordHeartbeat(DirectBuffer buffer, int offset) {
        heartbeatBuffer.putBytes(0, buffer, offset, PeerHeartbeatDecoder.BLOCK_LENGTH);
        reachability.set(heartbeat.venueCount(), heartbeat.flags().strategiesConnected());
        reachability.setImpaired(heartbeat.flags().impaired());
    }

    void recordConnectionFailure(String reason) {
        connectionFailure = reason;
    }

    /** Drops a connection that has closed or timed out. */
    void checkConnection() {
        if (connection != null && (!connection.isOpen() || connectionDeadline.isExpired())) {
            disconnect("the connection timed out");
        }
    }

    /** Closes the connection, unread bytes included, and forgets the peer's acknowledgements and requests. */
    void disconnect(String reason) {
        if (connection == null) {
            return;
        }
        connection.close(reason);
        connectionFailure = Objects.requireNonNull(connection.getCloseReason());
        connection = null;
        failureDetector.recordDisconnect();
        if (isConnected()) {
            LOG.info("Replica {} disconnected from replica {}: {}", core.replicaId, id, connectionFailure);
            incarnation = 0;
            heartbeatBuffer.setMemory(0, heartbeatBuffer.capacity(), (byte) 0);
            members = null;
            hasDigestMismatch = false;
            journalSender.reset();
            snapshotUpload.reset();
            core.snapshotDownload.onDisconnected(this);
            core.roles.getCurrent().onDisconnected(this);
        }
    }

    /** Returns why the peer is not heard, or an empty string if it is. */
    String describeConnectionProblem() {
        if (isResponsive()) {
            return "";
        }
        return isConnected() ? "no heartbeat within the failure timeout" : connectionFailure;
    }

    String describeState() {
        return isResponsive()
                ? "replica " + id + " is " + heartbeat.role()
                : "replica " + id + " is unreachable (" + describeConnectionProblem() + ")";
    }

    PeerStatus getStatus() {
        boolean hasRole = isResponsive() && (isVoter() || heartbeat.role() == ReplicaRole.RECOVERING);
        return new PeerStatus(
                id,
                incarnation,
                hasRole ? heartbeat.role() : null,
                isResponsive() ? versions : null,
                getLastPosition(),
                Math.max(0, core.applier.getCommitIndex() - heartbeat.appliedIndex()),
                heartbeat.lagNs(),
                hasDigestMismatch,
                describeConnectionProblem());
    }
}
