package com.rakestone.replication.recovery;

import com.rakestone.protocol.sbe.PositionReplyDecoder;
import com.rakestone.replication.peer.Peer;
import com.rakestone.storage.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One round of asking peers for their promised epoch and position, and the highest values among the answers. */
final class PositionQuery {
    private final long requestId;
    private final List<Peer> unansweredPeers;
    private final @Nullable Peer stalledSource;
    private long highestEpoch;
    private LogPosition highestPosition = LogPosition.NONE;
    private @Nullable Peer highestPeer;
    private final List<Peer> faultyPeers = new ArrayList<>();

    /** The handshake with every one of {@code peers} must be complete. {@code stalledSource} is the last choice. */
    PositionQuery(long requestId, List<Peer> peers, @Nullable Peer stalledSource) {
        this.requestId = requestId;
        this.stalledSource = stalledSource;
        unansweredPeers = new ArrayList<>(peers);
        peers.forEach(peer -> peer.writer.sendPositionRequest(requestId));
    }

    void onReply(Peer peer, PositionReplyDecoder reply) {
        if (reply.requestId() != requestId || !unansweredPeers.remove(peer)) {
            return;
        }
        highestEpoch = Math.max(highestEpoch, reply.promisedEpoch());
        LogPosition position = new LogPosition(reply.lastEpoch(), reply.lastIndex());
        int order = position.compareTo(highestPosition);
        // Of two equal sources, an unhealthy one may be unable to read its journal.
        boolean isPreferred = stalledSource == null ? reply.flags().healthy() : peer.id != stalledSource.id;
        if (order > 0 || (order == 0 && isPreferred)) {
            highestPosition = position;
            highestPeer = peer;
        }
        if (reply.flags().faulty()) {
            faultyPeers.add(peer);
        }
    }

    boolean isComplete() {
        return unansweredPeers.isEmpty();
    }

    long getHighestEpoch() {
        return highestEpoch;
    }

    LogPosition getHighestPosition() {
        return highestPosition;
    }

    /** Returns the peer to copy from, or null if no peer's position is strictly higher than {@code localPosition}. */
    @Nullable
    Peer findSource(LogPosition localPosition) {
        return highestPosition.compareTo(localPosition) > 0 ? highestPeer : null;
    }

    /** Returns the peers that have lost data and not yet recovered. */
    List<Peer> getFaultyPeers() {
        return faultyPeers;
    }
}
