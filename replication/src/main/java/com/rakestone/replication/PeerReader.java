package com.rakestone.replication;

import com.rakestone.protocol.VersionRange;
import com.rakestone.protocol.sbe.HandoverRequestDecoder;
import com.rakestone.protocol.sbe.MemberReportDecoder;
import com.rakestone.protocol.sbe.PeerHeartbeatDecoder;
import com.rakestone.protocol.sbe.PeerHelloDecoder;
import com.rakestone.protocol.sbe.PositionReplyDecoder;
import com.rakestone.protocol.sbe.PositionRequestDecoder;
import com.rakestone.protocol.sbe.PreVoteGrantDecoder;
import com.rakestone.protocol.sbe.PreVoteRequestDecoder;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.protocol.sbe.SnapshotCancelDecoder;
import com.rakestone.protocol.sbe.SnapshotChunkDecoder;
import com.rakestone.protocol.sbe.SnapshotChunkRequestDecoder;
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
import com.rakestone.storage.Position;
import com.rakestone.storage.journal.Batch;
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
    private final ReplicaCore core;
    private final Peer peer;
    private int workCount;

    PeerReader(ReplicaCore core, Peer peer) {
        this.core = core;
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
            onHello(connection, (PeerHelloDecoder) message);
        } else if (!dispatchFrame(message, length - message.sbeBlockLength())) {
            connection.refuseFrame(type, length);
        } else if (type != PeerHeartbeatDecoder.TEMPLATE_ID && type != PreVoteRequestDecoder.TEMPLATE_ID) {
            workCount++;
        }
        return true;
    }

    /** Returns false if the frame violates the protocol, as do the handlers. */
    private boolean dispatchFrame(MessageDecoderFlyweight message, int payloadLength) {
        return switch (message.sbeTemplateId()) {
            case StreamBatchDecoder.TEMPLATE_ID -> onStreamBatch((StreamBatchDecoder) message, payloadLength);
            case StreamAckDecoder.TEMPLATE_ID -> peer.journalSender.onAck((StreamAckDecoder) message);
            case StreamReplyDecoder.TEMPLATE_ID -> onStreamReply((StreamReplyDecoder) message);
            case SnapshotChunkRequestDecoder.TEMPLATE_ID ->
                peer.snapshotUpload.onRequest((SnapshotChunkRequestDecoder) message);
            case SnapshotChunkDecoder.TEMPLATE_ID ->
                core.snapshotDownload.onChunk((SnapshotChunkDecoder) message, payloadLength);
            case PeerHeartbeatDecoder.TEMPLATE_ID -> onHeartbeat((PeerHeartbeatDecoder) message);
            case VoteRequestDecoder.TEMPLATE_ID -> onVoteRequest((VoteRequestDecoder) message);
            default -> {
                dispatchValidFrame(message);
                yield true;
            }
        };
    }

    /** Handles the types for which every well-formed frame is valid. */
    private void dispatchValidFrame(MessageDecoderFlyweight message) {
        RoleState role = core.roles.getCurrent();
        switch (message.sbeTemplateId()) {
            case MemberReportDecoder.TEMPLATE_ID -> core.members.onReport(peer, (MemberReportDecoder) message);
            case PositionRequestDecoder.TEMPLATE_ID ->
                peer.writer.sendPositionReply(((PositionRequestDecoder) message).requestId());
            case PositionReplyDecoder.TEMPLATE_ID -> role.onPositionReply(peer, (PositionReplyDecoder) message);
            case PreVoteRequestDecoder.TEMPLATE_ID -> role.onPreVoteRequest(peer, (PreVoteRequestDecoder) message);
            case PreVoteGrantDecoder.TEMPLATE_ID -> role.onPreVoteGrant((PreVoteGrantDecoder) message);
            case VoteGrantDecoder.TEMPLATE_ID -> role.onVoteGrant((VoteGrantDecoder) message);
            case VoteRefusalDecoder.TEMPLATE_ID -> role.onVoteRefusal((VoteRefusalDecoder) message);
            case HandoverRequestDecoder.TEMPLATE_ID -> role.onHandoverRequest(peer, (HandoverRequestDecoder) message);
            case StreamRequestDecoder.TEMPLATE_ID -> peer.journalSender.onRequest((StreamRequestDecoder) message);
            case StreamCancelDecoder.TEMPLATE_ID -> peer.journalSender.onCancel((StreamCancelDecoder) message);
            case SnapshotCancelDecoder.TEMPLATE_ID -> peer.snapshotUpload.onCancel((SnapshotCancelDecoder) message);
            case SnapshotUnavailableDecoder.TEMPLATE_ID ->
                core.snapshotDownload.onUnavailable((SnapshotUnavailableDecoder) message);
            case StateDigestReportDecoder.TEMPLATE_ID ->
                core.digests.onPeerDigest(peer, (StateDigestReportDecoder) message);
            default ->
                throw new IllegalStateException("Validated frame type " + message.sbeTemplateId() + " has no handler");
        }
    }

    private void onHello(Connection connection, PeerHelloDecoder hello) {
        String expected = describeMember(core.membership.groupId(), peer.id, core.options.memoryDurability());
        String actual =
                describeMember(hello.groupId(), hello.replicaId(), hello.flags().memoryDurability());
        peer.addressHash = hello.addressHash();
        VersionRange versions = new VersionRange(hello.minVersion(), hello.maxVersion());
        if (!actual.equals(expected)) {
            connection.refuse(RefusalReason.WRONG_CLUSTER, "expected " + expected + ", got " + actual);
        } else if (!versions.overlaps(core.options.versions())) {
            connection.refuse(
                    RefusalReason.UNSUPPORTED_VERSION,
                    "replica %d supports versions %s, but replica %d supports %s"
                            .formatted(peer.id, versions, core.replicaId, core.options.versions()));
        } else if (core.members.checkPlacement(peer)) {
            peer.onHello(hello.incarnation(), versions);
        }
    }

    private static String describeMember(int groupId, int replicaId, boolean isMemoryDurability) {
        return "replica %d of group %d with %s durability"
                .formatted(replicaId, groupId, isMemoryDurability ? "memory" : "disk");
    }

    private boolean onHeartbeat(PeerHeartbeatDecoder heartbeat) {
        boolean isValid = switch (heartbeat.role()) {
            case PRIMARY, CANDIDATE -> isOwnedByPeer(heartbeat.activeEpoch());
            case RECOVERING, STANDBY, STOPPED -> true;
            default -> false;
        };
        if (isValid) {
            peer.recordHeartbeat(heartbeat.buffer(), heartbeat.offset());
            core.durableState.observeEpoch(heartbeat.highestEpoch());
            core.roles.getCurrent().onHeartbeat(peer);
        }
        return isValid;
    }

    private boolean onVoteRequest(VoteRequestDecoder request) {
        if (!isOwnedByPeer(request.epoch())) {
            return false;
        }
        core.roles
                .getCurrent()
                .onVoteRequest(peer, request.epoch(), new Position(request.lastEpoch(), request.lastIndex()));
        return true;
    }

    private boolean isOwnedByPeer(long epoch) {
        return epoch > 0 && Membership.getEpochOwner(epoch) == peer.id;
    }

    private boolean onStreamReply(StreamReplyDecoder reply) {
        JournalReceiver receiver = findReceiver(reply.streamId());
        return receiver == null || receiver.onReply(reply.result(), reply.epoch(), reply.index());
    }

    private boolean onStreamBatch(StreamBatchDecoder frame, int batchLength) {
        if (batchLength > core.maxBatchLength
                || !batch.wrapAndValidate(
                        frame.buffer(), frame.offset() + StreamBatchDecoder.BLOCK_LENGTH, batchLength)) {
            return false;
        }
        JournalReceiver receiver = findReceiver(frame.streamId());
        return receiver == null || receiver.onBatch(batch, frame.commitIndex());
    }

    /** Returns null for a stream that was closed while its frames were in flight. */
    private @Nullable JournalReceiver findReceiver(long streamId) {
        JournalReceiver receiver = core.roles.getCurrent().getReceiver();
        return receiver != null && receiver.isCurrentStream(peer, streamId) ? receiver : null;
    }
}
