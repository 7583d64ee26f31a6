package com.rakestone.engine.state;

/** Computes the heap of the tables that only {@code session detach} fills. No capacity bounds them. */
public final class DetachedHeapEstimate {
    private DetachedHeapEstimate() {}

    /** Includes {@code addedOrderCount} further orders, and the growth of each table by half. */
    public static long computeBytes(State state, long addedOrderCount) {
        boolean keepsVersions = state.sessions
                .streamIds()
                .mapToObj(state.layers::getSessionLayer)
                .anyMatch(SessionLayer::cancelsDetachedOrders);
        // An order has a row for each of its unanswered replaces too.
        long addedVersionCount =
                keepsVersions && addedOrderCount > 0 ? addedOrderCount + state.replaceChainIndex.getPinnedCount() : 0;
        long addedReplaceCount = addedOrderCount > 0 ? state.replaceChains.size() : 0;
        long addedExposureCount = Math.min(
                addedOrderCount,
                2L * state.positions.size() * state.sessions.streamIds().count());
        long bytes = (state.detachedOutcomes.size() + addedOrderCount) * state.detachedOutcomes.getBytesPerRow()
                + (state.detachedReplaces.size() + addedReplaceCount) * state.detachedReplaces.getBytesPerRow()
                + (state.carriedExposure.size() + addedExposureCount) * state.carriedExposure.getBytesPerRow()
                + (state.detachedOrders.size() + addedVersionCount)
                        * (state.detachedOrders.getBytesPerRow() + state.detachedOrders.instructions.getBytesPerRow());
        return bytes * 3 / 2;
    }
}
