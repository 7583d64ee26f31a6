package com.rakestone.replication.peer;

import com.rakestone.replication.Membership;
import com.rakestone.replication.Quorum;
import com.rakestone.replication.ReplicaOptions;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The members to which this replica connects, in the order of their IDs: a voter has every other member, and a learner has
 * the voters. The arrays are the internal ones, so that a loop in the duty cycle allocates nothing.
 */
public final class Peers {
    public final Quorum quorum;

    private final int localId;
    private final Peer[] peers;
    private final Peer[] voters;
    private long lastRequestId;

    public Peers(
            Membership membership, ReplicaOptions options, TimeoutClock clock, int chunkLength, PeerListener listener) {
        quorum = membership.quorum();
        localId = membership.replicaId();
        peers = IntStream.range(
                        0,
                        membership.isLearner()
                                ? quorum.voterCount()
                                : membership.replicaAddresses().size())
                .filter(peerId -> peerId != localId)
                .mapToObj(peerId -> new Peer(membership, options, clock, chunkLength, listener, peerId))
                .toArray(Peer[]::new);
        voters = Arrays.stream(peers).filter(peer -> !peer.isLearner).toArray(Peer[]::new);
    }

    /** Returns the ID of this replica, which is none of the peers. */
    public int getLocalId() {
        return localId;
    }

    public boolean isLocalLearner() {
        return !quorum.isVoter(localId);
    }

    /** Includes the learners, so no decision of the group may depend on it. */
    public Peer[] getAll() {
        return peers;
    }

    /** Returns the peers that are configured as voters, whether or not they have recovered. */
    public Peer[] getVoters() {
        return voters;
    }

    public int countVoters(Predicate<Peer> condition) {
        int voterCount = 0;
        for (Peer voter : voters) {
            voterCount += condition.test(voter) ? 1 : 0;
        }
        return voterCount;
    }

    public List<Peer> listVoters(Predicate<Peer> condition) {
        return Arrays.stream(voters).filter(condition).toList();
    }

    /** Returns whether the voters that satisfy {@code condition} form a quorum with this replica. */
    public boolean hasQuorumWith(Predicate<Peer> condition) {
        return countVoters(condition) >= quorum.getPeerCount();
    }

    /**
     * Returns voters that satisfy {@code condition} and together know all that this replica has acknowledged or promised,
     * or an empty list. A recovering voter may have lost data too, so it counts only if every voter does.
     */
    public List<Peer> selectRecoverySources(Predicate<Peer> condition) {
        if (countVoters(condition) == voters.length) {
            return List.of(voters);
        }
        List<Peer> recovered = listVoters(voter -> voter.isActiveVoter() && condition.test(voter));
        return recovered.size() >= quorum.getCoveringPeerCount() ? recovered : List.of();
    }

    public String describeVoters() {
        return Arrays.stream(voters).map(Peer::describeState).collect(Collectors.joining(", "));
    }

    /** Returns an ID that no earlier request, stream or transfer of this incarnation had. */
    public long createRequestId() {
        return ++lastRequestId;
    }
}
