package com.rakestone.simulation;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.HandoverRequestDecoder;
import com.rakestone.protocol.sbe.PositionReplyDecoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.ShedRunDecoder;
import com.rakestone.protocol.sbe.SnapshotChunkDecoder;
import com.rakestone.protocol.sbe.SnapshotFileOfferDecoder;
import com.rakestone.protocol.sbe.SnapshotUnavailableDecoder;
import com.rakestone.protocol.sbe.StreamReplyDecoder;
import com.rakestone.protocol.sbe.VenueStatusReplyDecoder;
import com.rakestone.protocol.sbe.VoteRefusalDecoder;
import com.rakestone.replication.Replica;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.storage.journal.Batch;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quickfix.field.PossDupFlag;

/** Counts how often a run reaches each rare path, from what its sockets, disks, ledgers and strategies show. */
final class PathCounter implements ClusterListener {
    private final Map<String, Long> counts = new HashMap<>();

    void countPath(String category, String name) {
        counts.merge(category + "." + name, 1L, Long::sum);
    }

    Map<String, Long> getCounts() {
        return counts;
    }

    @Override
    public void onFrameSent(WireFrame frame) {
        if (frame.hasType(WireFrame.Schema.VENUE, VenueStatusReplyDecoder.TEMPLATE_ID)) {
            for (VenueStatusReplyDecoder.RequestsDecoder request :
                    frame.decodeBody(new VenueStatusReplyDecoder()).requests()) {
                countPath("in_doubt", request.status().name());
            }
        } else if (frame.hasType(WireFrame.Schema.STRATEGY, ShedRunDecoder.TEMPLATE_ID)) {
            countPath("client", "SHED_RUN");
        } else if (frame.schema() == WireFrame.Schema.FIX) {
            countPath(
                    frame.source() instanceof VenueNode ? "fix_from_venue" : "fix_to_venue",
                    (char) frame.type() + (frame.getFixField(PossDupFlag.FIELD).isEmpty() ? "" : ".RESENT"));
        } else if (frame.schema() == WireFrame.Schema.OUCH || frame.schema() == WireFrame.Schema.SOUP) {
            countPath(
                    frame.schema().name().toLowerCase(Locale.ROOT)
                            + (frame.source() instanceof VenueNode ? "_from_venue" : "_to_venue"),
                    Character.toString(frame.type()));
        } else if (frame.schema() == WireFrame.Schema.REPLICATION) {
            String name = findReplicationPath(frame);
            if (name != null) {
                countPath("replication", name);
            }
        }
    }

    @Override
    public void onBatchSynced(GatewayNode gateway, Batch batch) {
        boolean startsEpoch = Frame.getType(batch.getBuffer(), batch.getEntriesOffset()) == Replica.EPOCH_STARTED_TYPE;
        if (startsEpoch && gateway.getPrimaryEpoch() == batch.getEpoch()) {
            countPath("replication", "EPOCH_STARTED");
        }
    }

    @Override
    public void onGatewayFailed(GatewayNode gateway, Throwable cause) {
        countPath("gateway_stop", cause.getClass().getSimpleName());
    }

    @Override
    public void onLedgerRow(VenueNode venue, LedgerRow row) {
        if (!row.getType().isReport()) {
            countPath("venue", row.getType() + (row.getType() == LedgerRowType.DISCARDED ? "." + row.getReason() : ""));
        }
    }

    @Override
    public void onEvent(StrategyNode strategy, Event event) {
        if (event.sequence == 0) {
            countPath("retry", event.type.name());
        } else {
            countPath("event", event.reason == Reason.NONE ? event.type.name() : event.type + "." + event.reason);
        }
    }

    private static @Nullable String findReplicationPath(WireFrame frame) {
        return switch (frame.type()) {
            case StreamReplyDecoder.TEMPLATE_ID ->
                "STREAM_" + frame.decodeBody(new StreamReplyDecoder()).result();
            case PositionReplyDecoder.TEMPLATE_ID -> "RECOVERY_ANSWER";
            case VoteRefusalDecoder.TEMPLATE_ID -> "VOTE_REFUSED";
            case HandoverRequestDecoder.TEMPLATE_ID -> "HANDOVER";
            case SnapshotFileOfferDecoder.TEMPLATE_ID -> "SNAPSHOT_FILE_OFFER";
            case SnapshotChunkDecoder.TEMPLATE_ID -> "SNAPSHOT_CHUNK";
            case SnapshotUnavailableDecoder.TEMPLATE_ID -> "SNAPSHOT_UNAVAILABLE";
            default -> null;
        };
    }
}
