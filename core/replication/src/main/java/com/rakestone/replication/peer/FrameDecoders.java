package com.rakestone.replication.peer;

import com.rakestone.protocol.sbe.HandoverRequestDecoder;
import com.rakestone.protocol.sbe.MemberReportDecoder;
import com.rakestone.protocol.sbe.PeerHeartbeatDecoder;
import com.rakestone.protocol.sbe.PeerHelloDecoder;
import com.rakestone.protocol.sbe.PositionReplyDecoder;
import com.rakestone.protocol.sbe.PositionRequestDecoder;
import com.rakestone.protocol.sbe.PreVoteGrantDecoder;
import com.rakestone.protocol.sbe.PreVoteRequestDecoder;
import com.rakestone.protocol.sbe.PrimaryClockReportDecoder;
import com.rakestone.protocol.sbe.RebootTicketReportDecoder;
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
import java.nio.ByteOrder;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/** One reusable decoder per message type, and the checks that every frame from a peer must pass. */
public final class FrameDecoders {
    /** Epochs, indexes, lengths and IDs lie below this limit, so arithmetic on them cannot overflow. */
    public static final long FIELD_LIMIT = 1L << 62;

    private final Int2ObjectHashMap<MessageDecoderFlyweight> decodersByType = new Int2ObjectHashMap<>();

    public FrameDecoders() {
        List.of(
                        new PeerHelloDecoder(),
                        new MemberReportDecoder(),
                        new PeerHeartbeatDecoder(),
                        new RebootTicketReportDecoder(),
                        new PositionRequestDecoder(),
                        new PositionReplyDecoder(),
                        new PreVoteRequestDecoder(),
                        new PreVoteGrantDecoder(),
                        new VoteRequestDecoder(),
                        new VoteGrantDecoder(),
                        new PrimaryClockReportDecoder(),
                        new VoteRefusalDecoder(),
                        new HandoverRequestDecoder(),
                        new StreamRequestDecoder(),
                        new StreamReplyDecoder(),
                        new StreamBatchDecoder(),
                        new StreamAckDecoder(),
                        new StreamCancelDecoder(),
                        new SnapshotFileOfferDecoder(),
                        new SnapshotChunkRequestDecoder(),
                        new SnapshotChunkDecoder(),
                        new SnapshotUnavailableDecoder(),
                        new SnapshotCancelDecoder(),
                        new StateDigestReportDecoder())
                .forEach(decoder -> decodersByType.put(decoder.sbeTemplateId(), decoder));
    }

    /** Returns null unless the type is known, the body is long enough and the int64 fields are in range. */
    public @Nullable MessageDecoderFlyweight decodeFrame(int type, DirectBuffer buffer, int offset, int length) {
        MessageDecoderFlyweight decoder = decodersByType.get(type);
        if (decoder == null || length < decoder.sbeBlockLength()) {
            return null;
        }
        int checkedLength = type == StateDigestReportDecoder.TEMPLATE_ID
                ? StateDigestReportDecoder.digestEncodingOffset()
                : decoder.sbeBlockLength();
        for (int fieldOffset = 0; fieldOffset + Long.BYTES <= checkedLength; fieldOffset += Long.BYTES) {
            long value = buffer.getLong(offset + fieldOffset, ByteOrder.LITTLE_ENDIAN);
            if (value < 0 || value >= FIELD_LIMIT) {
                return null;
            }
        }
        return decoder.wrap(buffer, offset, decoder.sbeBlockLength(), decoder.sbeSchemaVersion());
    }
}
