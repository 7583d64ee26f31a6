package com.rakestone.replication.peer;

import com.rakestone.protocol.VersionRange;
import com.rakestone.protocol.sbe.PeerHeartbeatDecoder;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.Membership;
import com.rakestone.replication.PeerStatus;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.storage.LogPosition;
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
public final class Peer {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

    public final int id;
    public final boolean isLearner;
    public final PeerWriter writer;
    public final Reachability reachability = new Reachability();

    public final Deadline nextHeartbeat;

    /** The peer's last heartbeat. Every field is zero until the first one arrives. */
    public final PeerHeartbeatDecoder heartbeat = new PeerHeartbeatDecoder();

    public boolean hasDigestMismatch;
    public long addressHash;

    /** The number of replicas in the peer's configuration. */
    public int listedReplicaCount;

    /** Whether a later process has taken the peer's replica ID. It may have forgotten this one's votes and acknowledgements. */
    public boolean isSuperseded;
    /** Outlives the connection, because a paused peer returns with this heap. A build before 0.4.0 reports none. */
    public volatile long maxHeapBytes = Long.MAX_VALUE;

    /** The peer's synced member table, or null until it has arrived. */
    public @Nullable MemberTable members;

    private final int replicaId;
    private final long heartbeatIntervalNs;
    private final TimeoutClock clock;
    private final PeerListener listener;
    private final UnsafeBuffer heartbeatBuffer = new UnsafeBuffer(new byte[PeerHeartbeatDecoder.BLOCK_LENGTH]);
    private final FailureDetector failureDetector;
    private final Deadline connectionDeadline;
    private @Nullable Connection connection;

    /** Zero until the peer's hello has arrived. */
    private long incarnation;

    private @Nullable VersionRange versions;
    private boolean isVersionRefusalLogged;
    private long lastContactNs;
    private long sentHeartbeatCount;
    private long unechoedHeartbeatCount;
    private long heartbeatVoterSetVersion;
    private String connectionFailure = "the peer has not connected";

    Peer(
            Membership membership,
            ReplicaOptions options,
            TimeoutClock clock,
            int chunkLength,
            PeerListener listener,
            int id) {
        replicaId = membership.replicaId();
        isLearner = !membership.quorum().isVoter(id);
        boolean isLearnerLink = isLearner || membership.isLearner();
        this.clock = clock;
        this.listener = listener;
        this.id = id;
        heartbeatIntervalNs = options.heartbeatIntervalNs();
        writer = new PeerWriter(chunkLength, this);
        nextHeartbeat = new Deadline(clock, options.heartbeatIntervalNs());
        failureDetector = new FailureDetector(
                clock, isLearnerLink ? options.learnerFailureTimeoutNs() : options.failureTimeoutNs());
        connectionDeadline = new Deadline(
                clock, isLearnerLink ? options.learnerConnectionTimeoutNs() : options.connectionTimeoutNs());
        heartbeat.wrap(heartbeatBuffer, 0, PeerHeartbeatDecoder.BLOCK_LENGTH, PeerHeartbeatDecoder.SCHEMA_VERSION);
    }

    public @Nullable Connection getConnection() {
        return connection;
    }

    /** Returns whether the handshake is complete, which proves that the peer has dropped every earlier connection. */
    public boolean isConnected() {
        return incarnation != 0;
    }

    /** Returns whether the peer was heard within the failure timeout. */
    public boolean isResponsive() {
        return isConnected() && !failureDetector.hasTimedOut();
    }

    /** Returns whether the peer's last heartbeat shows that it has completed recovery. */
    public boolean isVoter() {
        ReplicaRole role = heartbeat.role();
        return role == ReplicaRole.STANDBY || role == ReplicaRole.CANDIDATE || role == ReplicaRole.PRIMARY;
    }

    /** Returns whether the peer is heard, and has completed recovery. */
    public boolean isActiveVoter() {
        return isResponsive() && isVoter();
    }

    public boolean hasRole(ReplicaRole role, long epoch) {
        return heartbeat.role() == role && heartbeat.activeEpoch() == epoch;
    }

    public LogPosition getLastPosition() {
        return new LogPosition(heartbeat.lastEpoch(), heartbeat.lastIndex());
    }

    void adoptConnection(Connection newConnection) {
        disconnect("replaced by a new connection");
        connection = newConnection;
        connectionDeadline.restart();
        listener.onConnectionOpened(this);
    }

    public void onHello(long peerIncarnation, VersionRange peerVersions) {
        versions = peerVersions;
        isVersionRefusalLogged = false;
        incarnation = peerIncarnation;
        nextHeartbeat.expire();
        LOG.info("Replica {} connected to replica {}, incarnation {}", replicaId, id, incarnation);
    }

    /** Returns the monotonic time of the peer's last frame. */
    public long getLastContactNs() {
        return lastContactNs;
    }

    public void recordContact() {
        lastContactNs = clock.getCycleStartNs();
        failureDetector.recordContact();
        connectionDeadline.restart();
    }

    public long createHeartbeatNumber() {
        return ++sentHeartbeatCount;
    }

    /** Returns a lower bound. It counts heartbeats, so a long duty cycle or a pause of this replica does not add to it. */
    public long getRoundTripNs() {
        return Math.max(0, unechoedHeartbeatCount - 1) * heartbeatIntervalNs;
    }

    /** Returns the version that the peer had synced before it sent {@link #heartbeat}. */
    public long getHeartbeatVoterSetVersion() {
        return heartbeatVoterSetVersion;
    }

    public void recordHeartbeat(DirectBuffer buffer, int offset) {
        heartbeatBuffer.putBytes(0, buffer, offset, PeerHeartbeatDecoder.BLOCK_LENGTH);
        unechoedHeartbeatCount = Math.max(0, sentHeartbeatCount - heartbeat.echoedHeartbeatNumber());
        heartbeatVoterSetVersion = members == null ? 0 : members.getVoterSetVersion();
        reachability.set(heartbeat.venueCount(), heartbeat.flags().strategiesConnected());
        reachability.setImpaired(heartbeat.flags().impaired());
        reachability.setCommandsBlocked(heartbeat.flags().commandsBlocked());
    }

    void recordConnectionFailure(String reason) {
        connectionFailure = reason;
    }

    /** Drops a connection that has closed or timed out. */
    public void checkConnection() {
        if (connection != null && (!connection.isOpen() || connectionDeadline.isExpired())) {
            disconnect("the connection timed out");
        }
    }

    /** Closes the connection, unread bytes included, and forgets the peer's acknowledgements and requests. */
    public void disconnect(String reason) {
        if (connection == null) {
            return;
        }
        connection.close(reason);
        connectionFailure = Objects.requireNonNull(connection.getCloseReason());
        connection = null;
        failureDetector.recordDisconnect();
        if (isConnected()) {
            LOG.info("Replica {} disconnected from replica {}: {}", replicaId, id, connectionFailure);
            incarnation = 0;
            sentHeartbeatCount = 0;
            heartbeatBuffer.setMemory(0, heartbeatBuffer.capacity(), (byte) 0);
            members = null;
            isSuperseded = false;
            hasDigestMismatch = false;
            listener.onDisconnected(this);
        } else if (!isVersionRefusalLogged && connectionFailure.contains(RefusalReason.UNSUPPORTED_VERSION.name())) {
            isVersionRefusalLogged = true;
            LOG.warn(
                    "Replica {} cannot work with replica {}: {}; see docs/upgrading.md",
                    replicaId,
                    id,
                    connectionFailure);
        }
    }

    /** Returns why the peer is not heard, or an empty string if it is. */
    String describeConnectionProblem() {
        if (isResponsive()) {
            return "";
        }
        return isConnected() ? "no heartbeat within the failure timeout" : connectionFailure;
    }

    public String describeState() {
        return isResponsive()
                ? "replica " + id + " is " + heartbeat.role()
                : "replica " + id + " is unreachable (" + describeConnectionProblem() + ")";
    }

    public PeerStatus getStatus(long commitIndex) {
        boolean hasRole = isResponsive()
                && (isVoter() || heartbeat.role() == ReplicaRole.RECOVERING || heartbeat.role() == ReplicaRole.LEARNER);
        return new PeerStatus(
                id,
                incarnation,
                hasRole ? heartbeat.role() : null,
                isResponsive() ? versions : null,
                getLastPosition(),
                Math.max(0, commitIndex - heartbeat.appliedIndex()),
                heartbeat.lagNs(),
                hasDigestMismatch,
                describeConnectionProblem());
    }
}
