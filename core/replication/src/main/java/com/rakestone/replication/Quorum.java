package com.rakestone.replication;

import com.rakestone.storage.metadata.MemberTable;

/**
 * The arithmetic of a group's voters, whose IDs are 0 to {@code voterCount - 1}. A member with a higher ID is a learner, and
 * counts in nothing here. See journal/five-voters.md.
 */
public record Quorum(int voterCount) {
    /** The limit of a group's voters and learners together. */
    public static final int MAX_MEMBER_COUNT = MemberTable.MAX_MEMBER_COUNT;

    public static final int MAX_VOTER_COUNT = 5;

    public Quorum {
        if (voterCount != 3 && voterCount != MAX_VOTER_COUNT) {
            throw new IllegalArgumentException("Expected a voterCount of 3 or 5, got " + voterCount);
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

    /** Returns the ID of the only voter that can lead {@code epoch}. */
    public int getEpochOwner(long epoch) {
        return (int) (epoch % voterCount);
    }

    /** Returns the lowest epoch from {@code minimumEpoch} that {@code voterId} can lead. */
    public long computeOwnedEpoch(int voterId, long minimumEpoch) {
        return minimumEpoch + Math.floorMod(voterId - minimumEpoch, voterCount);
    }

    /** Returns the highest index that a quorum has reached, or 0. Allocates nothing. */
    public long computeQuorumIndex(long[] indexByVoterId) {
        long quorumIndex = 0;
        for (long candidateIndex : indexByVoterId) {
            int holderCount = 0;
            for (long index : indexByVoterId) {
                holderCount += index >= candidateIndex ? 1 : 0;
            }
            if (holderCount >= getSize()) {
                quorumIndex = Math.max(quorumIndex, candidateIndex);
            }
        }
        return quorumIndex;
    }
}
