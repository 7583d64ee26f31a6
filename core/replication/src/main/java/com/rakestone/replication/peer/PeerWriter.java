package com.rakestone.replication.peer;

import com.rakestone.protocol.sbe.HandoverRequestEncoder;
import com.rakestone.protocol.sbe.MemberReportAddedMembersEncoder;
import com.rakestone.protocol.sbe.MemberReportEncoder;
import com.rakestone.protocol.sbe.MemberReportExtensionEncoder;
import com.rakestone.protocol.sbe.PeerHeartbeatEncoder;
import com.rakestone.protocol.sbe.PositionRequestEncoder;
import com.rakestone.protocol.sbe.PreVoteGrantEncoder;
import com.rakestone.protocol.sbe.PreVoteRequestEncoder;
import com.rakestone.protocol.sbe.RebootTicketReportEncoder;
import com.rakestone.protocol.sbe.SnapshotCancelEncoder;
import com.rakestone.protocol.sbe.SnapshotChunkEncoder;
import com.rakestone.protocol.sbe.SnapshotChunkRequestEncoder;
import com.rakestone.protocol.sbe.SnapshotFileOfferEncoder;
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
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.metadata.MemberTable;
import com.rakestone.transport.Connection;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Encodes the frames for one peer. A frame is either queued in order or the connection closes, so the peer never sees
 * a gap. Nothing is written to the socket until {@link #flush}.
 */
public final class PeerWriter {
    private static final int FILE_OFFER_PROTOCOL_VERSION = 3;

    private final MemberReportEncoder memberReport = new MemberReportEncoder();
    private final PositionRequestEncoder positionRequest = new PositionRequestEncoder();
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
    private final SnapshotFileOfferEncoder snapshotFileOffer = new SnapshotFileOfferEncoder();
    private final SnapshotChunkRequestEncoder snapshotChunkRequest = new SnapshotChunkRequestEncoder();
    private final SnapshotChunkEncoder snapshotChunk = new SnapshotChunkEncoder();
    private final SnapshotUnavailableEncoder snapshotUnavailable = new SnapshotUnavailableEncoder();
    private final SnapshotCancelEncoder snapshotCancel = new SnapshotCancelEncoder();
    private final StateDigestReportEncoder stateDigestReport = new StateDigestReportEncoder();

    /** Holds one control frame's body. */
    private final UnsafeBuffer body = new UnsafeBuffer(
            new byte
                    [Math.max(
                            PeerHeartbeatEncoder.BLOCK_LENGTH,
                            MemberReportEncoder.BLOCK_LENGTH
                                    + MemberReportExtensionEncoder.BLOCK_LENGTH
                                    + MemberReportAddedMembersEncoder.BLOCK_LENGTH)]);

    private final int chunkLength;
    private final Peer peer;
    private MemberTable sentMembers = MemberTable.EMPTY;

    PeerWriter(int chunkLength, Peer peer) {
        this.chunkLength = chunkLength;
        this.peer = peer;
    }

    public void flush() {
        Connection connection = peer.getConnection();
        if (connection != null) {
            connection.flush();
        }
    }

    /** Returns whether a batch or a snapshot chunk may be sent. This also bounds the bytes per duty cycle. */
    public boolean hasPayloadSpace() {
        Connection connection = peer.getConnection();
        return connection != null && connection.isOpen() && connection.getUnsentByteCount() < chunkLength;
    }

    public void sendMembers(MemberTable members) {
        sentMembers = members;
        memberReport.wrap(body, 0);
        for (int index = 0; index < MemberTable.VOTER_ADDRESSES_OFFSET; index++) {
            memberReport.values(index, sentMembers.values().get(index));
        }
        MemberReportExtensionEncoder extension =
                new MemberReportExtensionEncoder().wrap(body, MemberReportEncoder.BLOCK_LENGTH);
        for (int replicaId = 0; replicaId < MemberReportExtensionEncoder.voterAddressesLength(); replicaId++) {
            extension.voterAddresses(replicaId, members.getVoterAddress(replicaId));
        }
        MemberReportAddedMembersEncoder added = new MemberReportAddedMembersEncoder().wrap(body, extension.limit());
        for (int index = 0; index < MemberReportAddedMembersEncoder.valuesLength(); index++) {
            added.values(index, members.values().get(MemberTable.ADDED_MEMBERS_OFFSET + index));
        }
        sendControlFrame(memberReport, added.limit());
    }

    public void sendMembersIfChanged(MemberTable members) {
        if (!sentMembers.equals(members)) {
            sendMembers(members);
        }
    }

    public void sendRebootTicket(RebootTicket ticket) {
        sendControlFrame(new RebootTicketReportEncoder()
                .wrap(body, 0)
                .generation(ticket.generation())
                .promisedEpoch(ticket.promisedEpoch())
                .lastEpoch(ticket.position().epoch())
                .lastIndex(ticket.position().index())
                .membersRevision(ticket.membersRevision())
                .replicaId((short) ticket.replicaId()));
    }

    public void sendPositionRequest(long requestId) {
        sendControlFrame(positionRequest.wrap(body, 0).requestId(requestId));
    }

    public void sendPreVoteRequest(long requestId, LogPosition lastPosition, boolean isLagging, long meanLagNs) {
        preVoteRequest
                .wrap(body, 0)
                .meanLagNs(meanLagNs)
                .requestId(requestId)
                .lastEpoch(lastPosition.epoch())
                .lastIndex(lastPosition.index());
        preVoteRequest.flags().clear().lagging(isLagging);
        sendControlFrame(preVoteRequest);
    }

    public void sendPreVoteGrant(long requestId, long promisedEpoch) {
        sendControlFrame(preVoteGrant.wrap(body, 0).requestId(requestId).promisedEpoch(promisedEpoch));
    }

    public void sendVoteRequest(long epoch, LogPosition lastPosition) {
        sendControlFrame(voteRequest
                .wrap(body, 0)
                .epoch(epoch)
                .lastEpoch(lastPosition.epoch())
                .lastIndex(lastPosition.index()));
    }

    public void sendVoteGrant(long epoch) {
        sendControlFrame(voteGrant.wrap(body, 0).epoch(epoch));
    }

    public void sendVoteRefusal(long epoch) {
        sendControlFrame(voteRefusal.wrap(body, 0).epoch(epoch));
    }

    public void sendHandoverRequest(long epoch) {
        sendControlFrame(handoverRequest.wrap(body, 0).epoch(epoch));
    }

    public void sendStreamRequest(
            long streamId, long primaryEpoch, long matchEpoch, long matchIndex, LogPosition requiredPosition) {
        sendControlFrame(streamRequest
                .wrap(body, 0)
                .streamId(streamId)
                .primaryEpoch(primaryEpoch)
                .matchEpoch(matchEpoch)
                .matchIndex(matchIndex)
                .requiredEpoch(requiredPosition.epoch())
                .requiredIndex(requiredPosition.index()));
    }

    public void sendStreamReply(long streamId, StreamResult result, long epoch, long index) {
        sendControlFrame(streamReply
                .wrap(body, 0)
                .streamId(streamId)
                .result(result)
                .epoch(epoch)
                .index(index));
    }

    public void sendStreamBatch(long streamId, long commitIndex, Batch batch) {
        streamBatch.wrap(body, 0).streamId(streamId).commitIndex(commitIndex);
        sendPayloadFrame(streamBatch, batch.getBuffer(), batch.getOffset(), batch.getLength());
    }

    public void sendStreamAck(long streamId, long durableIndex) {
        sendControlFrame(streamAck.wrap(body, 0).streamId(streamId).durableIndex(durableIndex));
    }

    public void sendStreamCancel(long streamId) {
        sendControlFrame(streamCancel.wrap(body, 0).streamId(streamId));
    }

    /** Returns the limit for {@link #sendSnapshotFileOffer}, which is 0 if the peer's build lacks that frame. */
    public int getMaxOfferedFiles() {
        Connection connection = peer.getConnection();
        return connection != null && connection.getProtocolVersion() >= FILE_OFFER_PROTOCOL_VERSION
                ? chunkLength / Long.BYTES
                : 0;
    }

    public void sendSnapshotFileOffer(long transferId, Set<Long> hashes) {
        ByteBuffer payload = ByteBuffer.allocate(hashes.size() * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        hashes.forEach(payload::putLong);
        snapshotFileOffer.wrap(body, 0).transferId(transferId);
        sendPayloadFrame(snapshotFileOffer, new UnsafeBuffer(payload), 0, payload.capacity());
    }

    public void sendSnapshotChunkRequest(long transferId, long minimumIndex, int maxLength) {
        sendControlFrame(snapshotChunkRequest
                .wrap(body, 0)
                .transferId(transferId)
                .minimumIndex(minimumIndex)
                .maxLength(maxLength));
    }

    public void sendSnapshotChunk(long transferId, long totalLength, DirectBuffer chunk, int chunkLength) {
        snapshotChunk.wrap(body, 0).transferId(transferId).totalLength(totalLength);
        sendPayloadFrame(snapshotChunk, chunk, 0, chunkLength);
    }

    public void sendSnapshotUnavailable(long transferId) {
        sendControlFrame(snapshotUnavailable.wrap(body, 0).transferId(transferId));
    }

    public void sendSnapshotCancel(long transferId) {
        sendControlFrame(snapshotCancel.wrap(body, 0).transferId(transferId));
    }

    public void sendStateDigest(long index, long digest, boolean isReply, boolean isConfirmed) {
        sendControlFrame(stateDigestReport
                .wrap(body, 0)
                .index(index)
                .digest(digest)
                .isReply((short) (isReply ? 1 : 0))
                .isConfirmed((short) (isConfirmed ? 1 : 0)));
    }

    public void sendControlFrame(MessageEncoderFlyweight message) {
        sendControlFrame(message, message.sbeBlockLength());
    }

    /** {@code length} includes the bytes that follow {@code message} in its buffer. */
    public void sendControlFrame(MessageEncoderFlyweight message, int length) {
        Connection connection = peer.getConnection();
        if (connection != null
                && !connection.offer(message.sbeTemplateId(), message.buffer(), message.offset(), length)) {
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
                    "Payload length " + length + " exceeds the send buffer's free space " + connection.getSendSpace());
        }
        connection.getSendBuffer().putBytes(bodyOffset, body, 0, blockLength);
        connection.getSendBuffer().putBytes(bodyOffset + blockLength, payload, offset, length);
    }
}
