package com.rakestone.replication;

import com.rakestone.storage.metadata.MemberTable;

/**
 * The arithmetic of a group's voters, whose IDs are 0 to {@code voterCount - 1}. A member with a higher ID
 * counts in nothing here. See journal/five-voters.md.
 */
public record Quorum(int voterCount) {
    /** The limit of a group's voters and learners together. */
    public static final int MAX_MEMBER_COUNT = MemberTable.MAX_MEMBER_COUNT;

    public static final int MIN_VOTER_COUNT = 3;
    public static final int MAX_VOTER_COUNT = 5;

    public Quorum {
        if (voterCount < MIN_VOTER_COUNT || voterCount > MAX_VOTER_COUNT) {
            throw new IllegalArgumentException("Expected a voterCount of 3 to 5, got " + voterCount);
        }
    }

    public boolean isVoter(int memberId) {
        return memberId < voterCount;
    }

    /** Returns the size of a majority. */
    public int getSize() {
        return voterCount / 2 + 1;
    }

    /** Returns how many peers complete a quorum with one voter. */
    public int getPeerCount() {
        return getSize() - 1;
    }

    /** Returns how many voters may be down, or may have lost data, at a time. */
    public int getMaxFaultCount() {
        return voterCount - getSize();
    }

    /** Returns the size of any set of one voter's peers that has a member of each quorum which includes that voter. */
    public int getCoveringPeerCount() {
        return voterCount - getSize() + 1;
    }

    /** Returns whether the group is changing between three and five voters. */
    public boolean isTransitional() {
        return voterCount % 2 == 0;
    }

    /** Returns the highest index that a quorum has reached, or 0. Ignores the elements of non-voters, and allocates nothing. */
    public long computeQuorumIndex(long[] indexByReplicaId) {
        long quorumIndex = 0;
        for (int candidateId = 0; candidateId < voterCount; candidateId++) {
            int holderCount = 0;
            for (int voterId = 0; voterId < voterCount; voterId++) {
                holderCount += indexByReplicaId[voterId] >= indexByReplicaId[candidateId] ? 1 : 0;
            }
            if (holderCount >= getSize()) {
                quorumIndex = Math.max(quorumIndex, indexByReplicaId[candidateId]);
            }
        }
        return quorumIndex;
    }
}
