package com.rakestone.replication;

import com.rakestone.protocol.sbe.PeerHeartbeatEncoder;
import com.rakestone.protocol.sbe.PeerHelloEncoder;
import com.rakestone.protocol.sbe.PeerHelloExtensionEncoder;
import com.rakestone.protocol.sbe.PeerHelloVotersEncoder;
import com.rakestone.protocol.sbe.PositionReplyEncoder;
import com.rakestone.protocol.sbe.ReplicaFlagsEncoder;
import com.rakestone.replication.election.Health;
import com.rakestone.replication.election.RoleState;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.TimeoutClock;
import com.rakestone.replication.recovery.MemberRegistry;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes the frames that describe this replica's identity, role, health and position to a peer. */
final class StateReporter {
    private final PeerHelloEncoder peerHello = new PeerHelloEncoder();
    private final PeerHeartbeatEncoder peerHeartbeat = new PeerHeartbeatEncoder();
    private final PositionReplyEncoder positionReply = new PositionReplyEncoder();
    private final UnsafeBuffer body = new UnsafeBuffer(new byte[PeerHeartbeatEncoder.BLOCK_LENGTH]);
    private final ReplicaOptions options;
    private final TimeoutClock clock;
    private final ReplicatedLog log;
    private final Health health;

    StateReporter(ReplicaOptions options, TimeoutClock clock, ReplicatedLog log, Health health) {
        this.options = options;
        this.clock = clock;
        this.log = log;
        this.health = health;
    }

    void sendHello(Peer peer, Membership membership, long incarnation) {
        peerHello
                .wrap(body, 0)
                .incarnation(incarnation)
                .addressHash(MemberRegistry.hashLocalAddress(membership))
                .groupId(membership.groupId())
                .replicaId((short) membership.replicaId())
                .minVersion(options.versions().min())
                .maxVersion(options.versions().max());
        encodeFlags(peerHello.flags());
        PeerHelloExtensionEncoder extension =
                new PeerHelloExtensionEncoder().wrap(body, peerHello.limit()).maxHeapBytes(options.maxHeapBytes());
        PeerHelloVotersEncoder voters = new PeerHelloVotersEncoder()
                .wrap(body, extension.limit())
                .voterCount((short) membership.quorum().voterCount());
        peer.writer.sendControlFrame(peerHello, voters.limit());
    }

    void sendHeartbeat(Peer peer, RoleState role) {
        peerHeartbeat
                .wrap(body, 0)
                .activeEpoch(role.getActiveEpoch())
                .highestEpoch(log.durableState.getHighestEpoch())
                .lastEpoch(log.journal.getLastEpoch())
                .lastIndex(log.journal.getLastIndex())
                .commitIndex(log.applier.getCommitIndex())
                .appliedIndex(log.applier.getAppliedIndex())
                .snapshotIndex(log.snapshots.getLatestIndex())
                .journalTimeNs(log.journalEditor.computeJournalTimeNs(clock.readMonotonicNs()))
                .lagNs(log.lag.getLagNs())
                .meanLagNs(log.lag.getMeanLagNs())
                .syncedIndex(log.journal.getSyncedIndex())
                .heartbeatNumber(peer.createHeartbeatNumber())
                .echoedHeartbeatNumber(peer.heartbeat.heartbeatNumber())
                .quorumRoundTripNs(health.speed.computeQuorumRoundTripNs())
                .stallTimeNs(health.speed.getStallTimeNs())
                .syncDelayNs(health.speed.getSyncDelayNs())
                .requestDelayNs(health.speed.getRequestDelayNs())
                .primaryPriority((short) options.primaryPriority())
                .venueCount(health.reachability.getVenueCount())
                .role(role.getRole());
        encodeFlags(peerHeartbeat.flags());
        peer.writer.sendControlFrame(peerHeartbeat);
    }

    /** The position includes unsynced entries, because a primary can commit them through its standbys alone. */
    void sendPositionReply(Peer peer, long requestId) {
        positionReply
                .wrap(body, 0)
                .requestId(requestId)
                .promisedEpoch(log.durableState.getPromisedEpoch())
                .lastEpoch(log.journal.getLastEpoch())
                .lastIndex(log.journal.getLastIndex());
        encodeFlags(positionReply.flags());
        peer.writer.sendControlFrame(positionReply);
    }

    private void encodeFlags(ReplicaFlagsEncoder flags) {
        flags.clear()
                .memoryDurability(options.memoryDurability())
                .faulty(log.durableState.isFaulty())
                .healthy(health.isHealthy())
                .lagging(log.lag.isLagging())
                .stateConfirmed(log.digests.isConfirmed())
                .impaired(health.reachability.isImpaired())
                .commandsBlocked(health.reachability.areCommandsBlocked())
                .strategiesConnected(health.reachability.areStrategiesConnected());
    }
}
