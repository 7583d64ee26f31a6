package com.rakestone.replication;

import com.rakestone.protocol.JournalGenerations;

/**
 * Assigns each epoch to the only replica that can lead it. The assignment must not depend on the voter count, on which two
 * replicas can disagree, so replicas 0 to 2 share the first epochs of a journal generation, and all five the later ones.
 */
public final class EpochOwners {
    /** A little under half of a journal generation's epochs. */
    private static final long THREE_OWNER_EPOCH_COUNT = 500_000;

    private EpochOwners() {}

    public static int getOwner(long epoch) {
        return (int)
                (epoch % (epoch < getFirstFiveOwnerEpoch(epoch) ? Quorum.MIN_VOTER_COUNT : Quorum.MAX_VOTER_COUNT));
    }

    /** Returns the lowest epoch from {@code minimumEpoch} that {@code replicaId} can lead. */
    public static long computeOwnedEpoch(int replicaId, long minimumEpoch) {
        long epoch = minimumEpoch;
        while (getOwner(epoch) != replicaId) {
            epoch = Math.max(epoch + 1, replicaId < Quorum.MIN_VOTER_COUNT ? 0 : getFirstFiveOwnerEpoch(epoch));
        }
        return epoch;
    }

    private static long getFirstFiveOwnerEpoch(long epoch) {
        return JournalGenerations.toFirstEpoch(JournalGenerations.fromEpoch(epoch)) + THREE_OWNER_EPOCH_COUNT;
    }
}
