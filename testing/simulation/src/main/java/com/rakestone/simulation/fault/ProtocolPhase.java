package com.rakestone.simulation.fault;

import com.rakestone.protocol.sbe.AllocationEntryDecoder;
import com.rakestone.protocol.sbe.HandoverRequestDecoder;
import com.rakestone.protocol.sbe.PositionReplyDecoder;
import com.rakestone.protocol.sbe.PositionRequestDecoder;
import com.rakestone.protocol.sbe.PreVoteGrantDecoder;
import com.rakestone.protocol.sbe.SnapshotChunkDecoder;
import com.rakestone.protocol.sbe.StreamReplyDecoder;
import com.rakestone.protocol.sbe.VenueLogonAcceptedDecoder;
import com.rakestone.protocol.sbe.VenueLogonDecoder;
import com.rakestone.protocol.sbe.VenueStatusQueryDecoder;
import com.rakestone.protocol.sbe.VenueStatusReplyDecoder;
import com.rakestone.protocol.sbe.VoteGrantDecoder;
import com.rakestone.protocol.sbe.VoteRequestDecoder;
import com.rakestone.simulation.cluster.WireFrame;
import org.jspecify.annotations.Nullable;

/** A short phase that faults at random times would rarely meet. The frames that belong to it trigger faults. */
enum ProtocolPhase {
    ELECTION,
    RECOVERY,
    SNAPSHOT_TRANSFER,
    RECONCILIATION,
    ALLOCATION_TRANSFER;

    static @Nullable ProtocolPhase findPhase(WireFrame frame) {
        return switch (frame.schema()) {
            case REPLICATION ->
                switch (frame.type()) {
                    case PreVoteGrantDecoder.TEMPLATE_ID,
                            VoteRequestDecoder.TEMPLATE_ID,
                            VoteGrantDecoder.TEMPLATE_ID,
                            HandoverRequestDecoder.TEMPLATE_ID,
                            StreamReplyDecoder.TEMPLATE_ID -> ELECTION;
                    case PositionRequestDecoder.TEMPLATE_ID, PositionReplyDecoder.TEMPLATE_ID -> RECOVERY;
                    case SnapshotChunkDecoder.TEMPLATE_ID -> SNAPSHOT_TRANSFER;
                    default -> null;
                };
            case BETWEEN_GROUPS -> isTransfer(frame) ? ALLOCATION_TRANSFER : null;
            case VENUE ->
                switch (frame.type()) {
                    case VenueLogonDecoder.TEMPLATE_ID,
                            VenueLogonAcceptedDecoder.TEMPLATE_ID,
                            VenueStatusQueryDecoder.TEMPLATE_ID,
                            VenueStatusReplyDecoder.TEMPLATE_ID -> RECONCILIATION;
                    default -> null;
                };
            case FIX -> frame.type() == 'A' || frame.type() == '2' ? RECONCILIATION : null;
            case SOUP -> frame.type() == 'L' || frame.type() == 'A' ? RECONCILIATION : null;
            case OUCH -> frame.type() == 'Q' ? RECONCILIATION : null;
            default -> null;
        };
    }

    private static boolean isTransfer(WireFrame frame) {
        return frame.type() == AllocationEntryDecoder.TEMPLATE_ID
                && switch (frame.decodeBody(new AllocationEntryDecoder()).kind()) {
                    case RELEASE, GRANT, FREEZE -> true;
                    default -> false;
                };
    }
}
