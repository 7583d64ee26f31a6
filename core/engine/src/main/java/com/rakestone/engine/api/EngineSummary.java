package com.rakestone.engine.api;

import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.Map;

/**
 * One replica's state for status and metrics. Its cost does not depend on the number of orders.
 *
 * @param tradingDay 0 until the first day opens
 * @param isEveryOrderHalted whether the halts cover every symbol, or every permitted strategy, account and venue
 * @param registeredGroupIds see {@link Command.RegisterGroup}
 * @param releasedAccounts the accounts that have lost their last route here, and that no group has taken over yet
 * @param retiredSessionIds the {@code sessions} that were removed, and only receive busts
 */
public record EngineSummary(
        long appliedIndex,
        long digest,
        int tradingDay,
        DayState dayState,
        long openOrderCount,
        Counters counters,
        List<Session> sessions,
        List<ResultData.ActiveHalt> halts,
        boolean isEveryOrderHalted,
        List<Alarm> alarms,
        List<String> overLimitAccounts,
        AllocationSummary allocations,
        List<Integer> registeredGroupIds,
        List<String> releasedAccounts,
        List<Integer> retiredSessionIds,
        List<LimitsHash> limitsHashes) {
    /** Every group that reports {@code scope} must have the same {@code hash}. */
    public record LimitsHash(String scope, String hash) {}

    public enum DayState {
        OPEN,
        /** New orders are denied, and a venue has not confirmed the end of the day yet. */
        CLOSING,
        CLOSED
    }

    /** Counts since the trading day opened. */
    public record Counters(
            long ackedCount,
            Map<Reason, Long> deniedCounts,
            long retryCount,
            long conflictCount,
            long fillCount,
            long bustCount) {}

    /** The last two are the MsgSeqNums of a FIX session, and otherwise 0. */
    public record Session(
            int sessionId,
            int venueId,
            String venue,
            boolean isDown,
            boolean hasBreak,
            int unansweredCount,
            long lastRequestNumber,
            long lastReportSequence,
            int maxRequestsPerSecond,
            boolean isVenueClosed,
            long nextOutboundNumber,
            long nextInboundNumber) {}
}
