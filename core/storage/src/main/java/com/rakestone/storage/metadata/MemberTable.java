package com.rakestone.storage.metadata;

import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * What a replica knows about the members of its group. Every value only rises, so two tables merge by their maxima, in
 * any order. See journal/exclusion.md.
 *
 * @param values three generations and three placements, by replica ID, then the cold start epoch, then three voter addresses
 */
public record MemberTable(List<Long> values) {
    private static final int PLACEMENTS_OFFSET = 3;
    private static final int COLD_START_OFFSET = 6;

    /** The values before this offset are those that builds before 0.4.0 store and exchange. */
    public static final int VOTER_ADDRESSES_OFFSET = COLD_START_OFFSET + 1;

    public static final int VALUE_COUNT = VOTER_ADDRESSES_OFFSET + 3;
    public static final MemberTable EMPTY = create(index -> 0);

    public static MemberTable create(IntToLongFunction valueByIndex) {
        return new MemberTable(
                IntStream.range(0, VALUE_COUNT).mapToLong(valueByIndex).boxed().toList());
    }

    public static MemberTable create(IntToLongFunction valueByIndex, IntToLongFunction voterAddressByReplicaId) {
        return create(index -> index < VOTER_ADDRESSES_OFFSET
                ? valueByIndex.applyAsLong(index)
                : voterAddressByReplicaId.applyAsLong(index - VOTER_ADDRESSES_OFFSET));
    }

    /** Identifies the address at which the replica last voted and acknowledged; 0 if that is unknown. */
    public long getVoterAddress(int replicaId) {
        return values.get(VOTER_ADDRESSES_OFFSET + replicaId);
    }

    /** Identifies the latest recovery of the replica. A process with a lower generation has been replaced. */
    public long getGeneration(int replicaId) {
        return values.get(replicaId);
    }

    /** Identifies the address to which an operator last moved the replica; 0 if it has never moved. */
    public long getPlacement(int replicaId) {
        return values.get(PLACEMENTS_OFFSET + replicaId);
    }

    /** Returns the first epoch after the latest recovery in which two disks were of unknown age, or 0. */
    public long getColdStartEpoch() {
        return values.get(COLD_START_OFFSET);
    }

    public MemberTable withGeneration(int replicaId, long generation) {
        return withValue(replicaId, generation);
    }

    public MemberTable withPlacement(int replicaId, long placement) {
        return withValue(PLACEMENTS_OFFSET + replicaId, placement);
    }

    public MemberTable withVoterAddress(int replicaId, long voterAddress) {
        return withValue(VOTER_ADDRESSES_OFFSET + replicaId, voterAddress);
    }

    public MemberTable withColdStartEpoch(long epoch) {
        return withValue(COLD_START_OFFSET, Math.max(epoch, getColdStartEpoch()));
    }

    public MemberTable mergeWith(MemberTable other) {
        return create(index -> Math.max(values.get(index), other.values.get(index)));
    }

    /**
     * Returns a number that rises with every change, so that the sync marker detects an older table. It omits the voter
     * addresses, because a build before 0.4.0 must compute the same number.
     */
    public long computeRevision() {
        return values.stream()
                .limit(VOTER_ADDRESSES_OFFSET)
                .mapToLong(Long::longValue)
                .sum();
    }

    private MemberTable withValue(int changedIndex, long value) {
        return create(index -> index == changedIndex ? value : values.get(index));
    }
}
