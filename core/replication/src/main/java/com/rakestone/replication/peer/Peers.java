package com.rakestone.replication.peer;

import com.rakestone.replication.Membership;
import com.rakestone.replication.ReplicaOptions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The two other replicas of the group, in the order of their IDs. */
public final class Peers {
    private final int localId;
    private final Peer[] peers;
    private long lastRequestId;

    public Peers(int localId, ReplicaOptions options, TimeoutClock clock, int chunkLength, PeerListener listener) {
        this.localId = localId;
        peers = IntStream.range(0, Membership.REPLICA_COUNT)
                .filter(peerId -> peerId != localId)
                .mapToObj(peerId -> new Peer(localId, options, clock, chunkLength, listener, peerId))
                .toArray(Peer[]::new);
    }

    /** Returns the ID of this replica, which is neither of the peers. */
    public int getLocalId() {
        return localId;
    }

    /** Returns the internal array, so that a loop in the duty cycle allocates nothing. */
    public Peer[] getAll() {
        return peers;
    }

    public Peer getFirst() {
        return peers[0];
    }

    public Peer getSecond() {
        return peers[1];
    }

    public Peer getOther(Peer peer) {
        return peers[0].id == peer.id ? peers[1] : peers[0];
    }

    public List<Peer> listResponsive() {
        return Arrays.stream(peers).filter(Peer::isResponsive).toList();
    }

    /** Returns an ID that no earlier request, stream or transfer of this incarnation had. */
    public long createRequestId() {
        return ++lastRequestId;
    }
}
