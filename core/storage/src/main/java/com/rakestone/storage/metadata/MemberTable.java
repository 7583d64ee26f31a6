package com.rakestone.storage.metadata;

import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * What a replica knows about the members of its group. Every value only rises, so two tables merge by their maxima, in
 * any order. See journal/exclusion.md.
 *
 * <p>The values are stored and sent as three records, of which an older build has only the first or the first two:
 *
 * <pre>
 * 0 to 6    the generations and the placements of replicas 0 to 2, then the cold start epoch
 * 7 to 9    the voter addresses of replicas 0 to 2
 * 10 to 25  the voter set version, then the generation, the placement and the voter address of each further replica
 * </pre>
 */
public record MemberTable(List<Long> values) {
    public static final int MAX_MEMBER_COUNT = 8;

    /** The voter count of a build that neither stores nor sends one. */
    public static final int ORIGINAL_VOTER_COUNT = 3;

    public static final int VOTER_ADDRESSES_OFFSET = 7;
    public static final int ADDED_MEMBERS_OFFSET = 10;

    private static final int[] VOTER_COUNT_CYCLE = {3, 4, 5, 4};
    private static final int GENERATIONS_OFFSET = 0;
    private static final int PLACEMENTS_OFFSET = 3;
    private static final int COLD_START_OFFSET = 6;
    private static final int VALUES_PER_MEMBER = 3;
    private static final int VALUE_COUNT =
            ADDED_MEMBERS_OFFSET + 1 + (MAX_MEMBER_COUNT - ORIGINAL_VOTER_COUNT) * VALUES_PER_MEMBER;

    public static final MemberTable EMPTY = create(index -> 0);

    /** The third record of a build that lacks it. */
    public static final IntToLongFunction NO_ADDED_MEMBERS = index -> index == 0 ? ORIGINAL_VOTER_COUNT : 0;

    /** Each function maps an index within its record to the value. */
    public static MemberTable create(
            IntToLongFunction original, IntToLongFunction voterAddresses, IntToLongFunction addedMembers) {
        return create(index -> {
            if (index >= ADDED_MEMBERS_OFFSET) {
                return addedMembers.applyAsLong(index - ADDED_MEMBERS_OFFSET);
            }
            return index < VOTER_ADDRESSES_OFFSET
                    ? original.applyAsLong(index)
                    : voterAddresses.applyAsLong(index - VOTER_ADDRESSES_OFFSET);
        });
    }

    private static MemberTable create(IntToLongFunction valueByIndex) {
        return new MemberTable(
                IntStream.range(0, VALUE_COUNT).mapToLong(valueByIndex).boxed().toList());
    }

    /**
     * Returns 0 before the replica's first recovery. A group starts with its voter count as the version, and each change of
     * one voter increments it. See journal/voter-changes.md.
     */
    public long getVoterSetVersion() {
        return values.get(ADDED_MEMBERS_OFFSET);
    }

    /** Returns 0 for version 0. From version 3, the counts 3, 4, 5 and 4 repeat, so no two changes can conflict. */
    public int getVoterCount() {
        long version = getVoterSetVersion();
        return version == 0
                ? 0
                : VOTER_COUNT_CYCLE[Math.floorMod(version - ORIGINAL_VOTER_COUNT, VOTER_COUNT_CYCLE.length)];
    }

    /** Identifies the address at which the replica last voted and acknowledged; 0 if that is unknown. */
    public long getVoterAddress(int replicaId) {
        return values.get(computeIndex(VOTER_ADDRESSES_OFFSET, replicaId));
    }

    /** Identifies the latest recovery of the replica. A process with a lower generation has been replaced. */
    public long getGeneration(int replicaId) {
        return values.get(computeIndex(GENERATIONS_OFFSET, replicaId));
    }

    /** Identifies the address to which an operator last moved the replica; 0 if it has never moved. */
    public long getPlacement(int replicaId) {
        return values.get(computeIndex(PLACEMENTS_OFFSET, replicaId));
    }

    /** Returns the first epoch after the latest recovery in which a quorum of disks were of unknown age, or 0. */
    public long getColdStartEpoch() {
        return values.get(COLD_START_OFFSET);
    }

    public MemberTable withVoterSetVersion(long version) {
        return withValue(ADDED_MEMBERS_OFFSET, version);
    }

    public MemberTable withGeneration(int replicaId, long generation) {
        return withValue(computeIndex(GENERATIONS_OFFSET, replicaId), generation);
    }

    public MemberTable withPlacement(int replicaId, long placement) {
        return withValue(computeIndex(PLACEMENTS_OFFSET, replicaId), placement);
    }

    public MemberTable withVoterAddress(int replicaId, long voterAddress) {
        return withValue(computeIndex(VOTER_ADDRESSES_OFFSET, replicaId), voterAddress);
    }

    public MemberTable withColdStartEpoch(long epoch) {
        return withValue(COLD_START_OFFSET, Math.max(epoch, getColdStartEpoch()));
    }

    public MemberTable mergeWith(MemberTable other) {
        return create(index -> Math.max(values.get(index), other.values.get(index)));
    }

    /**
     * Returns a number that rises with every change, so that the sync marker detects an older table. It omits the voter
     * addresses and the original voter set, so that the sync marker of an older build stays valid.
     */
    public long computeRevision() {
        return getColdStartEpoch()
                + Math.max(0, getVoterSetVersion() - ORIGINAL_VOTER_COUNT)
                + IntStream.range(0, MAX_MEMBER_COUNT)
                        .mapToLong(replicaId -> getGeneration(replicaId) + getPlacement(replicaId))
                        .sum();
    }

    /** {@code fieldOffset} is the index of replica 0's value. */
    private static int computeIndex(int fieldOffset, int replicaId) {
        return replicaId < ORIGINAL_VOTER_COUNT
                ? fieldOffset + replicaId
                : ADDED_MEMBERS_OFFSET
                        + 1
                        + (replicaId - ORIGINAL_VOTER_COUNT) * VALUES_PER_MEMBER
                        + fieldOffset / ORIGINAL_VOTER_COUNT;
    }

    private MemberTable withValue(int changedIndex, long value) {
        return create(index -> index == changedIndex ? value : values.get(index));
    }
}
