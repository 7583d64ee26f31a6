package com.rakestone.replication.peer;

import com.rakestone.replication.Membership;
import com.rakestone.replication.Quorum;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.storage.metadata.MemberTable;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The members to which this replica connects, in the order of their IDs: a listed replica has every other member, and a learner has
 * the listed replicas. The arrays are the internal ones, so that a loop in the duty cycle allocates nothing.
 */
public final class Peers {
    private final int localId;
    private final Peer[] peers;
    private final boolean isLocalLearner;
    private final Peer[] replicas;
    private Quorum quorum;
    private Peer[] voters;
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
        isLocalLearner = membership.isLearner();
        replicas = Arrays.stream(peers).filter(peer -> !peer.isLearner).toArray(Peer[]::new);
        voters = replicas;
    }

    public Quorum getQuorum() {
        return quorum;
    }

    /** Until {@code members} has a voter set, every listed replica counts as a voter. */
    public void adoptVoterSet(MemberTable members) {
        if (members.getVoterSetVersion() != 0 && members.getVoterCount() != quorum.voterCount()) {
            quorum = new Quorum(members.getVoterCount());
            voters = Arrays.stream(replicas).filter(this::hasVote).toArray(Peer[]::new);
        }
    }

    public boolean hasVote(Peer peer) {
        return quorum.isVoter(peer.id);
    }

    public boolean hasLocalVote() {
        return quorum.isVoter(localId);
    }

    /** Returns the ID of this replica, which is none of the peers. */
    public int getLocalId() {
        return localId;
    }

    public boolean isLocalLearner() {
        return isLocalLearner;
    }

    /** Includes the learners, so no decision of the group may depend on it. */
    public Peer[] getAll() {
        return peers;
    }

    /** Returns the peers that the configuration lists as replicas. One outside the voter set is a standby that nothing counts. */
    public Peer[] getReplicas() {
        return replicas;
    }

    /** Returns the peers in the voter set, whether or not they have recovered. */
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

    /** Returns whether the voters that satisfy {@code condition} form a quorum, with this replica if it has a vote. */
    public boolean hasQuorumWith(Predicate<Peer> condition) {
        return countVoters(condition) + (hasLocalVote() ? 1 : 0) >= quorum.getSize();
    }

    /**
     * Returns voters that satisfy {@code condition} and together know all that this replica has acknowledged or promised,
     * or an empty list. A recovering voter may have lost data too, so it counts only if every voter does.
     */
    public List<Peer> selectRecoverySources(Predicate<Peer> condition) {
        List<Peer> candidates = listPossibleSources();
        if (candidates.stream().allMatch(condition)) {
            return candidates;
        }
        List<Peer> recovered = listVoters(voter -> voter.isActiveVoter() && condition.test(voter));
        return recovered.size() >= getCoveringPeerCount() ? recovered : List.of();
    }

    /** During a change of the voters, quorums of both three and five may have counted this replica. */
    public List<Peer> listPossibleSources() {
        return List.of(quorum.isTransitional() ? replicas : voters);
    }

    /** Returns how many recovered sources suffice. */
    public int getCoveringPeerCount() {
        return quorum.isTransitional() ? replicas.length : quorum.getCoveringPeerCount();
    }

    public String describeVoters() {
        return listPossibleSources().stream().map(Peer::describeState).collect(Collectors.joining(", "));
    }

    /** Returns an ID that no earlier request, stream or transfer of this incarnation had. */
    public long createRequestId() {
        return ++lastRequestId;
    }
}
