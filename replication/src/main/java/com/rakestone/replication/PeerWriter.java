package com.rakestone.replication;

import com.rakestone.protocol.sbe.HandoverRequestEncoder;
import com.rakestone.protocol.sbe.MemberReportEncoder;
import com.rakestone.protocol.sbe.PeerHeartbeatEncoder;
import com.rakestone.protocol.sbe.PeerHelloEncoder;
import com.rakestone.protocol.sbe.PositionReplyEncoder;
import com.rakestone.protocol.sbe.PositionRequestEncoder;
import com.rakestone.protocol.sbe.PreVoteGrantEncoder;
import com.rakestone.protocol.sbe.PreVoteRequestEncoder;
import com.rakestone.protocol.sbe.ReplicaFlagsEncoder;
import com.rakestone.protocol.sbe.SnapshotCancelEncoder;
import com.rakestone.protocol.sbe.SnapshotChunkEncoder;
import com.rakestone.protocol.sbe.SnapshotChunkRequestEncoder;
import com.rakestone.protocol.sbe.SnapshotUnavailableEncoder;
import com.rakestone.protocol.sbe.StateDigestReportEncoder;
import com.rakestone.protocol.sbe.StreamAckEncoder;
import com.rakestone.protocol.sbe.StreamBatchEncoder;
import com.rakestone.protocol.sbe.StreamCancelEncoder;
import com.rakestone.protocol.sbe.StreamReplyEncoder;
import com.rakestone.protocol.sbe.StreamRequestEncoder;
import com.rakestone.protocol.sbe.StreamResult;
import com.rakestone.protocol.sbe.VoteGrantEncoder;
import com.rakestone.protocol.sbe.VoteRefusalEncoder;
import com.rakestone.protocol.sbe.VoteRequestEncoder;
import com.rakestone.storage.Position;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.metadata.MemberTable;
import com.rakestone.transport.Connection;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Encodes the frames for one peer. A frame is either queued in order or the connection closes, so the peer never sees
 * a gap. Nothing is written to the socket until {@link #flush}.
 */
final class PeerWriter {
    private final PeerHelloEncoder peerHello = new PeerHelloEncoder();
    private final MemberReportEncoder memberReport = new MemberReportEncoder();
    private final PeerHeartbeatEncoder peerHeartbeat = new PeerHeartbeatEncoder();
    private final PositionRequestEncoder positionRequest = new PositionRequestEncoder();
    private final PositionReplyEncoder positionReply = new PositionReplyEncoder();
    private final PreVoteRequestEncoder preVoteRequest = new PreVoteRequestEncoder();
    private final PreVoteGrantEncoder preVoteGrant = new PreVoteGrantEncoder();
    private final VoteRequestEncoder voteRequest = new VoteRequestEncoder();
    private final VoteGrantEncoder voteGrant = new VoteGrantEncoder();
    private final VoteRefusalEncoder voteRefusal = new VoteRefusalEncoder();
    private final HandoverRequestEncoder handoverRequest = new HandoverRequestEncoder();
    private final StreamRequestEncoder streamRequest = new StreamRequestEncoder();
    private final StreamReplyEncoder streamReply = new StreamReplyEncoder();
    private final StreamBatchEncoder streamBatch = new StreamBatchEncoder();
    private final StreamAckEncoder streamAck = new StreamAckEncoder();
    private final StreamCancelEncoder streamCancel = new StreamCancelEncoder();
    private final SnapshotChunkRequestEncoder snapshotChunkRequest = new SnapshotChunkRequestEncoder();
    private final SnapshotChunkEncoder snapshotChunk = new SnapshotChunkEncoder();
    private final SnapshotUnavailableEncoder snapshotUnavailable = new SnapshotUnavailableEncoder();
    private final SnapshotCancelEncoder snapshotCancel = new SnapshotCancelEncoder();
    private final StateDigestReportEncoder stateDigestReport = new StateDigestReportEncoder();

    /** Holds one control frame's body. The heartbeat is the longest. */
    private final UnsafeBuffer body = new UnsafeBuffer(new byte[PeerHeartbeatEncoder.BLOCK_LENGTH]);

    private final ReplicaCore core;
    private final Peer peer;
    private MemberTable sentMembers = MemberTable.EMPTY;

    PeerWriter(ReplicaCore core, Peer peer) {
        this.core = core;
        this.peer = peer;
    }

    void flush() {
        Connection connection = peer.getConnection();
        if (connection != null) {
            connection.flush();
        }
    }

    /** Returns whether a batch or a snapshot chunk may be sent. This also bounds the bytes per duty cycle. */
    boolean hasPayloadSpace() {
        Connection connection = peer.getConnection();
        return connection != null && connection.isOpen() && connection.getUnsentByteCount() < core.chunkLength;
    }

    void sendHello() {
        peerHello
                .wrap(body, 0)
                .incarnation(core.incarnation)
                .addressHash(MemberRegistry.hashAddress(
                        core.membership.replicaAddresses().get(core.replicaId)))
                .groupId(core.membership.groupId())
                .replicaId((short) core.replicaId)
                .minVersion(core.options.versions().min())
                .maxVersion(core.options.versions().max());
        encodeFlags(peerHello.flags());
        sendControlFrame(peerHello);
    }

    void sendMembers() {
        sentMembers = core.durableState.getSyncedMembers();
        memberReport.wrap(body, 0);
        for (int index = 0; index < MemberTable.VALUE_COUNT; index++) {
            memberReport.values(index, sentMembers.values().get(index));
        }
        sendControlFrame(memberReport);
    }

    void sendMembersIfChanged() {
        if (!sentMembers.equals(core.durableState.getSyncedMembers())) {
            sendMembers();
        }
    }

    void sendHeartbeat() {
        RoleState role = core.roles.getCurrent();
        peerHeartbeat
                .wrap(body, 0)
                .activeEpoch(role.getActiveEpoch())
                .highestEpoch(core.durableState.getHighestEpoch())
                .lastEpoch(core.journal.getLastEpoch())
                .lastIndex(core.journal.getLastIndex())
                .commitIndex(core.applier.getCommitIndex())
                .appliedIndex(core.applier.getAppliedIndex())
                .snapshotIndex(core.snapshots.getLatestIndex())
                .journalTimeNs(core.journalEditor.computeJournalTimeNs(core.clock.readMonotonicNs()))
                .lagNs(core.lag.getLagNs())
                .meanLagNs(core.lag.getMeanLagNs())
                .syncedIndex(core.journal.getSyncedIndex())
                .venueCount(core.health.reachability.getVenueCount())
                .role(role.getRole());
        encodeFlags(peerHeartbeat.flags());
        sendControlFrame(peerHeartbeat);
    }

    void sendPositionRequest(long requestId) {
        sendControlFrame(positionRequest.wrap(body, 0).requestId(requestId));
    }

    /** The position includes unsynced entries, because a primary can commit them through its standbys alone. */
    void sendPositionReply(long requestId) {
        positionReply
                .wrap(body, 0)
                .requestId(requestId)
                .promisedEpoch(core.durableState.getPromisedEpoch())
                .lastEpoch(core.journal.getLastEpoch())
                .lastIndex(core.journal.getLastIndex());
        encodeFlags(positionReply.flags());
        sendControlFrame(positionReply);
    }

    void sendPreVoteRequest(long requestId, long meanLagNs) {
        preVoteRequest
                .wrap(body, 0)
                .meanLagNs(meanLagNs)
                .requestId(requestId)
                .lastEpoch(core.journal.getLastEpoch())
                .lastIndex(core.journal.getLastIndex());
        encodeFlags(preVoteRequest.flags());
        sendControlFrame(preVoteRequest);
    }

    void sendPreVoteGrant(long requestId) {
        sendControlFrame(
                preVoteGrant.wrap(body, 0).requestId(requestId).promisedEpoch(core.durableState.getPromisedEpoch()));
    }

    void sendVoteRequest(long epoch) {
        sendControlFrame(voteRequest
                .wrap(body, 0)
                .epoch(epoch)
                .lastEpoch(core.journal.getLastEpoch())
                .lastIndex(core.journal.getLastIndex()));
    }

    void sendVoteGrant(long epoch) {
        sendControlFrame(voteGrant.wrap(body, 0).epoch(epoch));
    }

    void sendVoteRefusal(long epoch) {
        sendControlFrame(voteRefusal.wrap(body, 0).epoch(epoch));
    }

    void sendHandoverRequest(long epoch) {
        sendControlFrame(handoverRequest.wrap(body, 0).epoch(epoch));
    }

    void sendStreamRequest(long streamId, long primaryEpoch, long matchIndex, Position requiredPosition) {
        sendControlFrame(streamRequest
                .wrap(body, 0)
                .streamId(streamId)
                .primaryEpoch(primaryEpoch)
                .matchEpoch(core.journal.getEpochAt(matchIndex))
                .matchIndex(matchIndex)
                .requiredEpoch(requiredPosition.epoch())
                .requiredIndex(requiredPosition.index()));
    }

    void sendStreamReply(long streamId, StreamResult result, long epoch, long index) {
        sendControlFrame(streamReply
                .wrap(body, 0)
                .streamId(streamId)
                .result(result)
                .epoch(epoch)
                .index(index));
    }

    void sendStreamBatch(long streamId, Batch batch) {
        streamBatch.wrap(body, 0).streamId(streamId).commitIndex(core.applier.getCommitIndex());
        sendPayloadFrame(streamBatch, batch.getBuffer(), batch.getOffset(), batch.getLength());
    }

    void sendStreamAck(long streamId, long durableIndex) {
        sendControlFrame(streamAck.wrap(body, 0).streamId(streamId).durableIndex(durableIndex));
    }

    void sendStreamCancel(long streamId) {
        sendControlFrame(streamCancel.wrap(body, 0).streamId(streamId));
    }

    void sendSnapshotChunkRequest(long transferId, long minimumIndex, int maxLength) {
        sendControlFrame(snapshotChunkRequest
                .wrap(body, 0)
                .transferId(transferId)
                .minimumIndex(minimumIndex)
                .maxLength(maxLength));
    }

    void sendSnapshotChunk(long transferId, long totalLength, DirectBuffer chunk, int chunkLength) {
        snapshotChunk.wrap(body, 0).transferId(transferId).totalLength(totalLength);
        sendPayloadFrame(snapshotChunk, chunk, 0, chunkLength);
    }

    void sendSnapshotUnavailable(long transferId) {
        sendControlFrame(snapshotUnavailable.wrap(body, 0).transferId(transferId));
    }

    void sendSnapshotCancel(long transferId) {
        sendControlFrame(snapshotCancel.wrap(body, 0).transferId(transferId));
    }

    void sendStateDigest(long index, long digest, boolean isReply, boolean isConfirmed) {
        sendControlFrame(stateDigestReport
                .wrap(body, 0)
                .index(index)
                .digest(digest)
                .isReply((short) (isReply ? 1 : 0))
                .isConfirmed((short) (isConfirmed ? 1 : 0)));
    }

    private void encodeFlags(ReplicaFlagsEncoder flags) {
        flags.clear()
                .memoryDurability(core.options.memoryDurability())
                .faulty(core.durableState.isFaulty())
                .healthy(core.health.isHealthy())
                .lagging(core.lag.isLagging())
                .stateConfirmed(core.digests.isConfirmed())
                .impaired(core.health.reachability.isImpaired())
                .strategiesConnected(core.health.reachability.areStrategiesConnected());
    }

    private void sendControlFrame(MessageEncoderFlyweight message) {
        Connection connection = peer.getConnection();
        if (connection != null && !connection.offer(message.sbeTemplateId(), body, 0, message.sbeBlockLength())) {
            connection.close("the send buffer is full");
        }
    }

    /** The caller has checked {@link #hasPayloadSpace}. */
    private void sendPayloadFrame(MessageEncoderFlyweight message, DirectBuffer payload, int offset, int length) {
        Connection connection = Objects.requireNonNull(peer.getConnection());
        int blockLength = message.sbeBlockLength();
        int bodyOffset = connection.claim(message.sbeTemplateId(), blockLength + length);
        if (bodyOffset == Connection.BACK_PRESSURED) {
            throw new IllegalStateException(
                    "Payload length " + length + " exceeds maxBatchLength " + core.maxBatchLength);
        }
        connection.getSendBuffer().putBytes(bodyOffset, body, 0, blockLength);
        connection.getSendBuffer().putBytes(bodyOffset + blockLength, payload, offset, length);
    }
}
