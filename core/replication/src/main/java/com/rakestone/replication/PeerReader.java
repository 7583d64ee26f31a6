package com.rakestone.replication;

import com.rakestone.protocol.VersionRange;
import com.rakestone.protocol.sbe.HandoverRequestDecoder;
import com.rakestone.protocol.sbe.MemberReportAddedMembersDecoder;
import com.rakestone.protocol.sbe.MemberReportDecoder;
import com.rakestone.protocol.sbe.MemberReportExtensionDecoder;
import com.rakestone.protocol.sbe.PeerHeartbeatDecoder;
import com.rakestone.protocol.sbe.PeerHelloDecoder;
import com.rakestone.protocol.sbe.PeerHelloExtensionDecoder;
import com.rakestone.protocol.sbe.PeerHelloVotersDecoder;
import com.rakestone.protocol.sbe.PositionReplyDecoder;
import com.rakestone.protocol.sbe.PositionRequestDecoder;
import com.rakestone.protocol.sbe.PreVoteGrantDecoder;
import com.rakestone.protocol.sbe.PreVoteRequestDecoder;
import com.rakestone.protocol.sbe.PrimaryClockReportDecoder;
import com.rakestone.protocol.sbe.RebootTicketReportDecoder;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.protocol.sbe.SnapshotCancelDecoder;
import com.rakestone.protocol.sbe.SnapshotChunkDecoder;
import com.rakestone.protocol.sbe.SnapshotChunkRequestDecoder;
import com.rakestone.protocol.sbe.SnapshotFileOfferDecoder;
import com.rakestone.protocol.sbe.SnapshotUnavailableDecoder;
import com.rakestone.protocol.sbe.StateDigestReportDecoder;
import com.rakestone.protocol.sbe.StreamAckDecoder;
import com.rakestone.protocol.sbe.StreamBatchDecoder;
import com.rakestone.protocol.sbe.StreamCancelDecoder;
import com.rakestone.protocol.sbe.StreamReplyDecoder;
import com.rakestone.protocol.sbe.StreamRequestDecoder;
import com.rakestone.protocol.sbe.VoteGrantDecoder;
import com.rakestone.protocol.sbe.VoteRefusalDecoder;
import com.rakestone.protocol.sbe.VoteRequestDecoder;
import com.rakestone.replication.election.RoleState;
import com.rakestone.replication.election.RoleTransitions;
import com.rakestone.replication.log.JournalReceiver;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.peer.FrameDecoders;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.RebootTicket;
import com.rakestone.replication.recovery.MemberRegistry;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.metadata.MemberTable;
import com.rakestone.transport.Connection;
import com.rakestone.transport.FrameHandler;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/** Decodes one peer's frames and passes each to its component. An invalid frame closes the connection. */
final class PeerReader implements FrameHandler {
    private final FrameDecoders decoders = new FrameDecoders();
    private final Batch batch = new Batch();
    private final Membership membership;
    private final ReplicaOptions options;
    private final ReplicatedLog log;
    private final MemberRegistry members;
    private final RoleTransitions roles;
    private final StateReporter reporter;
    private final Peer peer;
    private int workCount;

    PeerReader(
            Membership membership,
            ReplicaOptions options,
            ReplicatedLog log,
            MemberRegistry members,
            RoleTransitions roles,
            StateReporter reporter,
            Peer peer) {
        this.membership = membership;
        this.options = options;
        this.log = log;
        this.members = members;
        this.roles = roles;
        this.reporter = reporter;
        this.peer = peer;
    }

    /** Returns the number of frames handled, without the periodic ones. */
    int poll() {
        workCount = 0;
        Connection connection = peer.getConnection();
        if (connection != null) {
            connection.poll(this);
            peer.checkConnection();
        }
        return workCount;
    }

    @Override
    public boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        Connection connection = Objects.requireNonNull(peer.getConnection());
        boolean isHello = type == PeerHelloDecoder.TEMPLATE_ID;
        MessageDecoderFlyweight message = decoders.decodeFrame(type, buffer, offset, length);
        peer.recordContact();
        if (message == null || isHello == peer.isConnected()) {
            connection.refuseFrame(type, length);
        } else if (isHello) {
            onHello(connection, (PeerHelloDecoder) message, length - message.sbeBlockLength());
        } else if (!isPermittedOnLink(message) || !dispatchFrame(message, length - message.sbeBlockLength())) {
            connection.refuseFrame(type, length);
        } else if (type != PeerHeartbeatDecoder.TEMPLATE_ID && type != PreVoteRequestDecoder.TEMPLATE_ID) {
            workCount++;
        }
        return true;
    }

    /** A learner takes no part in elections, commits and recoveries, so it sends and receives none of their frames. */
    private boolean isPermittedOnLink(MessageDecoderFlyweight message) {
        return switch (message.sbeTemplateId()) {
            case PeerHeartbeatDecoder.TEMPLATE_ID, StateDigestReportDecoder.TEMPLATE_ID -> true;
            case StreamRequestDecoder.TEMPLATE_ID ->
                !membership.isLearner() && (!peer.isLearner || ((StreamRequestDecoder) message).primaryEpoch() == 0);
            case StreamCancelDecoder.TEMPLATE_ID,
                    SnapshotFileOfferDecoder.TEMPLATE_ID,
                    SnapshotChunkRequestDecoder.TEMPLATE_ID,
                    SnapshotCancelDecoder.TEMPLATE_ID -> !membership.isLearner();
            case StreamReplyDecoder.TEMPLATE_ID,
                    StreamBatchDecoder.TEMPLATE_ID,
                    SnapshotChunkDecoder.TEMPLATE_ID,
                    SnapshotUnavailableDecoder.TEMPLATE_ID -> !peer.isLearner;
            default -> !peer.isLearner && !membership.isLearner();
        };
    }

    /** Returns false if the frame violates the protocol, as do the handlers. */
    private boolean dispatchFrame(MessageDecoderFlyweight message, int payloadLength) {
        return switch (message.sbeTemplateId()) {
            case StreamBatchDecoder.TEMPLATE_ID -> onStreamBatch((StreamBatchDecoder) message, payloadLength);
            case StreamAckDecoder.TEMPLATE_ID -> log.getSender(peer).onAck((StreamAckDecoder) message);
            case StreamReplyDecoder.TEMPLATE_ID -> onStreamReply((StreamReplyDecoder) message);
            case SnapshotFileOfferDecoder.TEMPLATE_ID ->
                log.getUpload(peer).onFileOffer((SnapshotFileOfferDecoder) message, payloadLength);
            case SnapshotChunkRequestDecoder.TEMPLATE_ID ->
                log.getUpload(peer).onRequest((SnapshotChunkRequestDecoder) message);
            case SnapshotChunkDecoder.TEMPLATE_ID ->
                log.snapshotDownload.onChunk((SnapshotChunkDecoder) message, payloadLength);
            case PeerHeartbeatDecoder.TEMPLATE_ID -> onHeartbeat((PeerHeartbeatDecoder) message);
            case MemberReportDecoder.TEMPLATE_ID -> onMemberReport((MemberReportDecoder) message, payloadLength);
            case RebootTicketReportDecoder.TEMPLATE_ID ->
                onRebootTicket(RebootTicket.decode((RebootTicketReportDecoder) message));
            case VoteRequestDecoder.TEMPLATE_ID -> onVoteRequest((VoteRequestDecoder) message);
            default -> {
                dispatchValidFrame(message);
                yield true;
            }
        };
    }

    /** Handles the types for which every well-formed frame is valid. */
    private void dispatchValidFrame(MessageDecoderFlyweight message) {
        RoleState role = roles.getCurrent();
        switch (message.sbeTemplateId()) {
            case PositionRequestDecoder.TEMPLATE_ID ->
                reporter.sendPositionReply(peer, ((PositionRequestDecoder) message).requestId());
            case PositionReplyDecoder.TEMPLATE_ID -> role.onPositionReply(peer, (PositionReplyDecoder) message);
            case PreVoteRequestDecoder.TEMPLATE_ID -> role.onPreVoteRequest(peer, (PreVoteRequestDecoder) message);
            case PreVoteGrantDecoder.TEMPLATE_ID -> role.onPreVoteGrant(peer, (PreVoteGrantDecoder) message);
            // Only release 0.4.0 sends it.
            case PrimaryClockReportDecoder.TEMPLATE_ID -> {}
            case VoteGrantDecoder.TEMPLATE_ID -> role.onVoteGrant(peer, (VoteGrantDecoder) message);
            case VoteRefusalDecoder.TEMPLATE_ID -> role.onVoteRefusal((VoteRefusalDecoder) message);
            case HandoverRequestDecoder.TEMPLATE_ID -> role.onHandoverRequest(peer, (HandoverRequestDecoder) message);
            case StreamRequestDecoder.TEMPLATE_ID -> log.getSender(peer).onRequest((StreamRequestDecoder) message);
            case StreamCancelDecoder.TEMPLATE_ID -> log.getSender(peer).onCancel((StreamCancelDecoder) message);
            case SnapshotCancelDecoder.TEMPLATE_ID -> log.getUpload(peer).onCancel((SnapshotCancelDecoder) message);
            case SnapshotUnavailableDecoder.TEMPLATE_ID ->
                log.snapshotDownload.onUnavailable((SnapshotUnavailableDecoder) message);
            case StateDigestReportDecoder.TEMPLATE_ID ->
                log.digests.onPeerDigest(peer, (StateDigestReportDecoder) message);
            default ->
                throw new IllegalStateException("Validated frame type " + message.sbeTemplateId() + " has no handler");
        }
    }

    private void onHello(Connection connection, PeerHelloDecoder hello, int extensionLength) {
        peer.listedReplicaCount = readVoterCount(hello, extensionLength);
        // Replicas 0 to 2 restart with another list one at a time. A higher ID is a learner in only one of the lists.
        boolean mayListsDiffer = Math.max(peer.id, membership.replicaId()) < Quorum.MIN_VOTER_COUNT;
        String expected = describeMember(
                membership.groupId(),
                peer.id,
                mayListsDiffer ? peer.listedReplicaCount : membership.quorum().voterCount(),
                options.memoryDurability());
        String actual = describeMember(
                hello.groupId(),
                hello.replicaId(),
                peer.listedReplicaCount,
                hello.flags().memoryDurability());
        peer.addressHash = hello.addressHash();
        VersionRange versions = new VersionRange(hello.minVersion(), hello.maxVersion());
        if (!actual.equals(expected)) {
            connection.refuse(RefusalReason.WRONG_CLUSTER, "expected " + expected + ", got " + actual);
        } else if (!versions.overlaps(options.versions())) {
            connection.refuse(
                    RefusalReason.UNSUPPORTED_VERSION,
                    "replica %d supports versions %s, but replica %d supports %s"
                            .formatted(peer.id, versions, membership.replicaId(), options.versions()));
        } else if (peer.isLearner || membership.isLearner() || members.admitPeer(peer)) {
            peer.maxHeapBytes = extensionLength < PeerHelloExtensionDecoder.BLOCK_LENGTH
                    ? Long.MAX_VALUE
                    : new PeerHelloExtensionDecoder()
                            .wrap(hello.buffer(), hello.limit(), extensionLength, 0)
                            .maxHeapBytes();
            peer.onHello(hello.incarnation(), versions);
            members.returnTicket(peer);
        }
    }

    private static int readVoterCount(PeerHelloDecoder hello, int extensionLength) {
        int length = extensionLength - PeerHelloExtensionDecoder.BLOCK_LENGTH;
        return length < PeerHelloVotersDecoder.BLOCK_LENGTH
                ? MemberTable.ORIGINAL_VOTER_COUNT
                : new PeerHelloVotersDecoder()
                        .wrap(hello.buffer(), hello.limit() + PeerHelloExtensionDecoder.BLOCK_LENGTH, length, 0)
                        .voterCount();
    }

    private static String describeMember(int groupId, int replicaId, int voterCount, boolean isMemoryDurability) {
        return "replica %d of group %d with %s durability and %d listed replicas"
                .formatted(replicaId, groupId, isMemoryDurability ? "memory" : "disk", voterCount);
    }

    private boolean onMemberReport(MemberReportDecoder report, int extensionLength) {
        MemberReportExtensionDecoder extension =
                new MemberReportExtensionDecoder().wrap(report.buffer(), report.limit(), extensionLength, 0);
        boolean hasExtension = extensionLength >= MemberReportExtensionDecoder.BLOCK_LENGTH;
        int addedLength = extensionLength - MemberReportExtensionDecoder.BLOCK_LENGTH;
        MemberReportAddedMembersDecoder added = new MemberReportAddedMembersDecoder()
                .wrap(report.buffer(), report.limit() + MemberReportExtensionDecoder.BLOCK_LENGTH, addedLength, 0);
        MemberTable table = MemberTable.create(
                report::values,
                replicaId -> hasExtension ? extension.voterAddresses(replicaId) : 0,
                addedLength >= MemberReportAddedMembersDecoder.BLOCK_LENGTH
                        ? added::values
                        : MemberTable.NO_ADDED_MEMBERS);
        boolean isValid = table.values().stream().allMatch(value -> value >= 0 && value < FrameDecoders.FIELD_LIMIT)
                && (table.getVoterSetVersion() == 0 || table.getVoterSetVersion() >= Quorum.MIN_VOTER_COUNT);
        if (isValid && table.getVoterCount() > membership.quorum().voterCount()) {
            String reason = "the group has %d voters, but the configuration of replica %d lists %d replicas"
                    .formatted(
                            table.getVoterCount(),
                            membership.replicaId(),
                            membership.quorum().voterCount());
            Objects.requireNonNull(peer.getConnection()).refuse(RefusalReason.WRONG_CLUSTER, reason);
            peer.disconnect(reason);
        } else if (isValid) {
            members.onReport(peer, table);
        }
        return isValid;
    }

    private boolean onRebootTicket(RebootTicket ticket) {
        if (ticket.replicaId() == peer.id) {
            members.holdTicket(ticket);
        } else if (ticket.replicaId() == membership.replicaId()) {
            roles.getCurrent().onRebootTicket(peer, ticket);
        } else {
            return false;
        }
        return true;
    }

    private boolean onHeartbeat(PeerHeartbeatDecoder heartbeat) {
        boolean isValid = switch (heartbeat.role()) {
            case PRIMARY, CANDIDATE -> isOwnedByPeer(heartbeat.activeEpoch());
            case RECOVERING, STANDBY -> !peer.isLearner;
            case LEARNER -> peer.isLearner;
            case STOPPED -> true;
            default -> false;
        };
        if (isValid) {
            peer.recordHeartbeat(heartbeat.buffer(), heartbeat.offset());
            if (!peer.isLearner) {
                log.durableState.observeEpoch(heartbeat.highestEpoch());
                roles.getCurrent().onHeartbeat(peer);
            }
        }
        return isValid;
    }

    private boolean onVoteRequest(VoteRequestDecoder request) {
        if (!isOwnedByPeer(request.epoch())) {
            return false;
        }
        roles.getCurrent()
                .onVoteRequest(peer, request.epoch(), new LogPosition(request.lastEpoch(), request.lastIndex()));
        return true;
    }

    private boolean isOwnedByPeer(long epoch) {
        return epoch > 0 && EpochOwners.getOwner(epoch) == peer.id;
    }

    private boolean onStreamReply(StreamReplyDecoder reply) {
        JournalReceiver receiver = findReceiver(reply.streamId());
        return receiver == null || receiver.onReply(reply.result(), reply.epoch(), reply.index());
    }

    private boolean onStreamBatch(StreamBatchDecoder frame, int batchLength) {
        if (batchLength > log.maxBatchLength
                || !batch.wrapAndValidate(
                        frame.buffer(), frame.offset() + StreamBatchDecoder.BLOCK_LENGTH, batchLength)) {
            return false;
        }
        JournalReceiver receiver = findReceiver(frame.streamId());
        return receiver == null || receiver.onBatch(batch, frame.commitIndex());
    }

    /** Returns null for a stream that was closed while its frames were in flight. */
    private @Nullable JournalReceiver findReceiver(long streamId) {
        JournalReceiver receiver = roles.getCurrent().getReceiver();
        return receiver != null && receiver.isCurrentStream(peer, streamId) ? receiver : null;
    }
}
