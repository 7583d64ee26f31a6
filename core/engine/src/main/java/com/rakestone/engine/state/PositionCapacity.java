package com.rakestone.engine.state;

import java.util.stream.IntStream;

/**
 * Bounds the positions. One of an account that spans groups can need a holder row and two messages for each group, so
 * its capacity is divided by their number. It is not reduced below {@link #MIN_HOLDER_COUNT} holders.
 */
public final class PositionCapacity {
    /** These fit the default heap. */
    static final long MIN_HOLDER_COUNT = 1_000_000;

    private PositionCapacity() {}

    /** Returns the number of positions in the group from which {@code accountId} gets no further one. */
    public static long getCapacity(State state, int accountId) {
        return divideCapacity(state, state.shared.accountGroups.countGroups(accountId));
    }

    /** Returns the lowest {@link #getCapacity} of any account. It scans the accounts. */
    public static long findLowestCapacity(State state) {
        return divideCapacity(
                state,
                IntStream.range(0, state.accounts.size())
                        .map(state.shared.accountGroups::countGroups)
                        .max()
                        .orElse(0));
    }

    /** Returns the positions times the groups that share them. */
    static long countHolders(long maxPositions, int groupCount) {
        return Math.min(maxPositions * groupCount, Math.max(maxPositions, MIN_HOLDER_COUNT));
    }

    private static long divideCapacity(State state, int groupCount) {
        long maxPositions = state.group.get(GroupTable.MAX_POSITIONS);
        return groupCount > 1 ? countHolders(maxPositions, groupCount) / groupCount : maxPositions;
    }
}
