package com.rakestone.engine.api;

import com.rakestone.protocol.reference.ExposureAmounts;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.protocol.sbe.Side;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a command returns besides its status. A limit that is not set is {@link LimitValues#UNSET}. */
public sealed interface ResultData {
    record None() implements ResultData {}

    /** The first {@code rows} of an answer that is too large for one step. {@link Command.QueryPage} continues it. */
    record Page(ResultData rows, int nextCursor) implements ResultData {}

    /** Only the history of all accounts has {@code scopeChanges}. */
    record LimitChanges(List<LimitChange> changes, List<ScopeLimitChange> scopeChanges) implements ResultData {
        /** A command lists only this many of its changes. Its affected count covers all. */
        public static final int MAX_CHANGES_PER_COMMAND = 1024;

        public LimitChanges(List<LimitChange> changes) {
            this(changes, List.of());
        }
    }

    /**
     * The outcome of each row of an import, so far.
     *
     * @param commandIndex the journal index of the import that has these rows; 0 if a running one has displaced the command
     */
    record ImportProgress(long commandIndex, List<ImportOutcome> rows) implements ResultData {}

    record LimitRows(List<LimitValues> rows) implements ResultData {}

    record Exposures(List<AccountExposure> accounts) implements ResultData {
        public List<ExposureAmounts> toAmounts() {
            return accounts.stream().map(AccountExposure::toAmounts).toList();
        }
    }

    /** {@code sample} holds at most {@link #MAX_SAMPLE_SIZE} of the {@code orderCount} orders. */
    record OpenOrders(long orderCount, List<OpenOrder> sample) implements ResultData {
        public static final int MAX_SAMPLE_SIZE = 100;
    }

    record OrderRows(List<OrderRow> rows) implements ResultData {}

    /** {@code orderId} is the ID of the new order, and {@code clientOrderId} the current ID. */
    record OrderRow(
            int strategyId,
            long orderId,
            long clientOrderId,
            int venueId,
            String account,
            String symbol,
            Side side,
            long quantity,
            long filledQuantity,
            long price,
            boolean isCancelPending) {}

    record SymbolRows(List<SymbolRow> rows) implements ResultData {}

    /** {@code referencePrice} and {@code priceBandBasisPoints} are 0 if the symbol was last applied before version 3. */
    record SymbolRow(
            String symbol,
            long referencePrice,
            long minPrice,
            long maxPrice,
            long tickSize,
            long lotSize,
            Valuation valuation,
            int priceBandBasisPoints,
            Optional<SymbolTerms> terms) {
        public SymbolTerms getTerms() {
            return terms.orElse(SymbolTerms.DEFAULT);
        }
    }

    /** The new rate as a decimal, for the audit trail. */
    record ExchangeRate(String rate) implements ResultData {}

    record CurrentTopology(Topology topology) implements ResultData {}

    /**
     * What a change that spans groups needs to know about one of them.
     *
     * @param unroutedAccounts the accounts that the group knows and does not route
     * @param registeredGroupIds see {@link Command.RegisterGroup}
     * @param endedDays the trading days that cannot be opened again
     * @param isDayUnused the current trading day has had no request, execution or move, so it can always be reopened
     * @param isDayOpenedOnItsDate the current trading day was opened on its own date in UTC, not in advance
     * @param hasMoveSinceClose a move between groups has ended the closed day, so it cannot be reopened
     * @param retiredSessions the removed sessions that are still logged on, to receive busts
     * @param activeVersion 0 in the answer of a release before 0.4.0, which also has none of the later components
     * @param movedExecutions at most {@link MovedExecution#MAX_LISTED_COUNT} of them
     * @param moveCounts those that are not 0
     * @param correctionDay a date that has corrected the group's previous one, or whose opening now would; 0 for none
     */
    record GroupState(
            int tradingDay,
            EngineSummary.DayState dayState,
            Topology topology,
            List<ActiveHalt> halts,
            List<Command.RevokeKeys> revocations,
            List<UnroutedAccount> unroutedAccounts,
            List<Integer> registeredGroupIds,
            List<Integer> endedDays,
            boolean isDayUnused,
            boolean isDayOpenedOnItsDate,
            boolean hasMoveSinceClose,
            int limitRevision,
            List<Topology.Session> retiredSessions,
            List<ScopeLimits> scopeLimits,
            int activeVersion,
            List<KeyIdentity> keys,
            boolean isRestoreUnconfirmed,
            List<Command.ReserveSession> reservedSessions,
            List<MovedExecution> movedExecutions,
            List<Command.RecordMoveCount> moveCounts,
            int correctionDay)
            implements ResultData {
        public boolean isDayOpen() {
            return dayState == EngineSummary.DayState.OPEN;
        }
    }

    /**
     * A bust or late fill that has reached a group after its account left, and that no position includes yet.
     *
     * @param transferId the command ID of its {@link Command.AdjustPosition}
     */
    record MovedExecution(long transferId, OpeningPosition change, MovedEvent event) {
        public static final int MAX_LISTED_COUNT = 1024;
    }

    /**
     * An account without a route in a group.
     *
     * @param isReleased the group was the last to route the account, and still holds its state
     * @param isExported another group has taken the account over
     * @param hasCopy the group answers {@link Command.QueryAccountCopy}
     */
    record UnroutedAccount(String account, boolean isReleased, boolean isExported, boolean hasCopy) {}

    /** The state with which an account left a group. */
    record AccountCopy(List<OpeningPosition> positions, List<LimitValues> limits, boolean isHalted)
            implements ResultData {}

    /** The event of a moved execution whose strategy has left the group too. A {@code strategyId} of 0 stands for none. */
    record MovedEvent(int strategyId, int tradingDay, long clientOrderId, long executionId, long price, Side side) {
        public static final MovedEvent NONE = new MovedEvent(0, 0, 0, 0, 0, Side.BUY);
    }

    record Transfers(List<MovedExecution> executions) implements ResultData {}

    record BookedTransfer(boolean isBooked, boolean hasForgottenIds) implements ResultData {}

    /** Omits the positions whose two quantities are 0. */
    record BookedPositions(List<BookedPosition> rows) implements ResultData {}

    /** One group's part of a position, at the start of the trading day and now. */
    record BookedPosition(String account, String symbol, long openingQuantity, long netQuantity) {}

    /**
     * What a load needs to know of a group's executions.
     *
     * @param changes the sums of the booked executions after the cutoff that the load would replace
     * @param unreadSessions describes each session whose venue may hold executions that the group has not received
     */
    record LaterExecutions(long journalIndex, List<OpeningPosition> changes, List<String> unreadSessions)
            implements ResultData {}

    record Allocations(List<Allocation> rows, AllocationSummary summary) implements ResultData {}

    /**
     * One group's part of a firm-wide limit.
     *
     * @param symbol for a position limit, {@link LimitValues#ALL_SYMBOLS} stands for every symbol without a row
     * @param allocation signed for a position limit, like {@code usage}
     * @param isFrozen whether a cut keeps the group from adding to its usage
     */
    record Allocation(
            String account,
            String symbol,
            LimitType type,
            int homeGroupId,
            long limit,
            long allocation,
            long usage,
            boolean isFrozen) {}

    record LimitChange(
            String account, String symbol, LimitType type, long oldValue, long newValue, Attribution attribution) {}

    /** A limit that is not set is {@link LimitType#NONE}. {@code share} is the part of {@code newValue} that this group enforces. */
    record ScopeLimitChange(
            HaltTarget target,
            ScopeLimitType type,
            long oldValue,
            long newValue,
            long share,
            Attribution attribution) {}

    record AccountExposure(
            String account,
            long workingNotional,
            long filledNotional,
            long maxGrossNotional,
            long ordersInLastSecond,
            long maxOrdersPerSecond,
            boolean isOverLimit,
            List<PositionExposure> positions,
            Optional<OpenNotional> openNotional) {
        private ExposureAmounts toAmounts() {
            return new ExposureAmounts(
                    account,
                    workingNotional,
                    filledNotional,
                    positions.stream()
                            .map(row -> new ExposureAmounts.SymbolExposure(
                                    row.symbol(), row.position(), row.workingBuyQuantity(), row.workingSellQuantity()))
                            .toList());
        }
    }

    /** Only an account with a {@code max_open_notional} has one. */
    record OpenNotional(long amount, long limit) {}

    record PositionExposure(
            String symbol,
            long position,
            long workingBuyQuantity,
            long workingSellQuantity,
            long maxLongPosition,
            long maxShortPosition) {}

    /**
     * The limits that are set for the firm or a strategy, and the origin of their last change.
     *
     * @param shares the part of each limit that this group enforces
     * @param usages of this group
     */
    record ScopeLimits(
            HaltTarget target,
            Map<ScopeLimitType, Long> limits,
            Map<ScopeLimitType, Long> shares,
            Map<ScopeLimitType, Long> usages,
            Attribution attribution)
            implements ResultData {}

    record ActiveHalt(HaltTarget target, boolean isKill, Attribution attribution) {}

    record OpenOrder(
            int strategyId,
            long clientOrderId,
            int venueId,
            String account,
            String symbol,
            long openQuantity,
            boolean isCancelPending,
            int scaleCode) {}
}
