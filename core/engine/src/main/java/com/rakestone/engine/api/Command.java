package com.rakestone.engine.api;

import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.CommandType;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.Side;
import java.util.List;
import java.util.Map;

/** An admin command or query. Each takes effect at one journal index, completely or not at all. */
public sealed interface Command {
    /**
     * Replaces the topology. Sessions, routes and strategies can be removed only while the trading day is closed.
     *
     * @param omittedSessions the current addresses and key generations for the sessions that are or become retired
     */
    record ApplyTopology(Topology topology, List<Topology.Session> omittedSessions) implements Command {
        public ApplyTopology(Topology topology) {
            this(topology, List.of());
        }
    }

    /** Invalidates the generations of a key below {@code minGeneration}. A minimum is never lowered. */
    record RevokeKeys(Role role, int principalId, int minGeneration) implements Command {}

    /** Replaces the list of the cluster's keys. It revokes each key that is no longer listed with the same role. */
    record ApplyKeys(List<KeyIdentity> keys) implements Command {}

    /**
     * Revokes, in every role, the generation of {@code key} and every other one that the group has seen. The affected count
     * is the generation of the replacement.
     */
    record ReplaceKey(KeyIdentity key) implements Command {}

    /** Adds or updates these symbols and keeps the others. */
    record ApplySymbols(List<SymbolDefinition> symbols) implements Command {}

    /** Moves the price bands of known symbols. It is idempotent, so the group does not remember its command ID. */
    record SetReferencePrices(Map<String, Long> pricesBySymbol, Map<String, Scale> scalesBySymbol) implements Command {
        /** A price without an entry in {@code scalesBySymbol} has the default scale, and is converted to its symbol's. */
        public SetReferencePrices(Map<String, Long> pricesBySymbol) {
            this(pricesBySymbol, Map.of());
        }
    }

    /** Changes the {@link Valuation#exchangeRate} of every symbol in this currency. The affected count is their number. */
    record SetExchangeRate(String currency, long exchangeRate) implements Command {}

    /** Changes the limits that are set in {@code limits}. Returns {@link ResultData.LimitChanges}. */
    record SetLimits(LimitValues limits) implements Command {}

    /**
     * Changes these limits of the firm or of a strategy; {@link LimitType#NONE} removes one. Returns the target's {@link
     * ResultData.ScopeLimits}.
     *
     * @param shares for a divisible limit, the part of each group by its ID. A group that is omitted gets 0 of the firm's
     *     limit, and refuses a strategy's. Only the sole group of a cluster accepts such a limit without shares.
     */
    record SetScopeLimits(
            HaltTarget target, Map<ScopeLimitType, Long> limits, Map<ScopeLimitType, Map<Integer, Long>> shares)
            implements Command {
        public SetScopeLimits(HaltTarget target, Map<ScopeLimitType, Long> limits) {
            this(target, limits, Map.of());
        }
    }

    /** Replaces every limit of the group. Returns {@link ResultData.LimitChanges}. */
    record ApplyLimits(LimitTable limits, boolean isDryRun) implements Command {}

    /** As {@link ApplyLimits}, but refused unless {@link ResultData.GroupState#limitRevision} is still {@code revision}. */
    record EditLimits(LimitTable limits, int revision) implements Command {}

    /**
     * Sets this group's part of these opening positions and keeps the others. The day's fills stay booked on top of
     * them. Refused unless {@code tradingDay} is open; 0 stands for the current day.
     */
    record LoadPositions(List<OpeningPosition> positions, int tradingDay) implements Command {
        public LoadPositions(List<OpeningPosition> positions) {
            this(positions, 0);
        }
    }

    /** As {@link LoadPositions}, for positions that include the day's fills. Refused unless the day is closed. */
    record LoadClosingPositions(List<OpeningPosition> positions, int tradingDay) implements Command {}

    /** As {@link LoadPositions}, for the adjustment of 'positions set'. */
    record LoadCurrentPositions(List<CurrentPosition> positions, int tradingDay) implements Command {}

    /**
     * One group's part of a position that includes the open day's executions.
     *
     * @param filledQuantity the sum of those executions in the group when the client derived {@code opening}
     * @param isKept whether another group books the change, so that the quantity of {@code opening} is ignored
     */
    record CurrentPosition(OpeningPosition opening, long filledQuantity, boolean isKept) {}

    /**
     * As {@link LoadPositions} or {@link LoadClosingPositions}. An execution up to {@code cutoff} that arrives later does not
     * change these positions.
     *
     * @param keptPositions positions that only get the cutoff, because another group books their change
     */
    record LoadPositionsAsOf(
            List<OpeningPosition> positions,
            List<OpeningPosition> keptPositions,
            int tradingDay,
            boolean isClosing,
            Cutoff cutoff)
            implements Command {}

    /**
     * The time up to which a load includes the executions of closed days.
     *
     * @param queryIndex of the {@link ResultData.LaterExecutions} that the client has added to the load's rows
     * @param isComplete whether it is also the cutoff of the positions without a row
     */
    record Cutoff(long timeNs, long queryIndex, boolean isComplete) {}

    /** Returns {@link ResultData.LaterExecutions}, or is refused if a load could not have this cutoff. 0 stands for none. */
    record QueryLaterExecutions(long cutoffNs) implements Command {}

    /**
     * A command with symbols, limits or positions, whose entries the client has encoded. A gateway journals them as it
     * reads them, without holding an object for each row.
     *
     * @param precondition the trading day of positions, or the revision of edited limits; otherwise 0
     * @param frames the frames of the rows and of their preparation, compressed with zlib, in Base64
     */
    record PackedFile(CommandType type, int precondition, int rowCount, String frames) implements Command {}

    /**
     * A position load whose rows the client has derived from the groups' state, so that they can differ in a retry.
     *
     * @param inputFingerprint the hash of the operator's input, by which a retry is recognized
     */
    record DerivedLoad(Command load, long inputFingerprint) implements Command {}

    /**
     * Books those rows of a venue's statement that are not booked yet, in their order. It is idempotent, so the group does not
     * remember its command ID. Returns {@link ResultData.ImportProgress}, which {@link QueryImport} continues.
     */
    record ImportExecutions(List<ImportedExecution> rows, boolean isDryRun) implements Command {
        public static final int MAX_ROW_COUNT = 256;

        /** The executions that imports can book in a group, in the current and the previous trading day together. */
        public static final int MAX_BOOKED_COUNT = 1 << 15;
    }

    /**
     * A fill or a bust in a statement.
     *
     * @param clientOrderId any ID of the order, which is of {@code tradingDay}
     * @param executionId the venue's ID of the fill, also in its bust
     * @param venueTimeNs 0 if the statement omits it
     */
    record ImportedExecution(
            int tradingDay,
            int strategyId,
            long clientOrderId,
            String executionId,
            boolean isBust,
            long quantity,
            long price,
            long venueTimeNs,
            StatedOrder order) {
        public ImportedExecution(
                int tradingDay,
                int strategyId,
                long clientOrderId,
                String executionId,
                boolean isBust,
                long quantity,
                long price,
                long venueTimeNs) {
            this(
                    tradingDay,
                    strategyId,
                    clientOrderId,
                    executionId,
                    isBust,
                    quantity,
                    price,
                    venueTimeNs,
                    StatedOrder.UNKNOWN);
        }
    }

    /** What a statement says about an order, which counts only if a restore has lost it. An unknown value is 0 or empty. */
    record StatedOrder(int venueId, String account, String symbol, Side side) {
        public static final StatedOrder UNKNOWN = new StatedOrder(0, "", "", Side.NULL_VAL);
    }

    /**
     * Records that the venue's executions up to {@code cutoffNs} are booked, which releases the exposure of the orders that had
     * ended by then with unknown fills. The affected count is the number of the venue's reservations and provisional orders that remain.
     *
     * @param bustsRecoveredFills whether to bust the provisional quantity that no execution has replaced, instead of refusing
     */
    record SettleExecutions(int venueId, long cutoffNs, boolean bustsRecoveredFills) implements Command {}

    /** Returns the {@link ResultData.ImportProgress} of the latest {@link ImportExecutions}. */
    record QueryImport() implements Command {}

    /** Denies new orders and replaces. */
    record Halt(HaltTarget target) implements Command {}

    /** Halts, and cancels the open orders. The affected count is the number of cancels queued. */
    record Kill(HaltTarget target) implements Command {}

    /** Ends the halt or kill of exactly this target. The affected count is 0 if there was none. */
    record Resume(HaltTarget target) implements Command {}

    /** Denies new orders and queues VenueEndOfDay on every session. The day is closed when all have answered. */
    record CloseDay() implements Command {}

    /** Starts another trading day (YYYYMMDD). Refused until the current one is closed, and for an implausible date. */
    record OpenDay(int tradingDay) implements Command {}

    /** As {@link OpenDay}, for a date that the operator has confirmed. */
    record OpenConfirmedDay(int tradingDay) implements Command {}

    /** Opens {@code tradingDay} as the correct date of the closed day, whose filled notional continues. */
    record CorrectDay(int tradingDay, boolean isConfirmed) implements Command {}

    /** Admits orders again in the current trading day, with its IDs, sequences and filled notional. */
    record ReopenDay(int tradingDay) implements Command {}

    /** Lets this group accept the halts, limits and positions of an account that it does not route yet. */
    record BeginAccountImport(String account) implements Command {}

    /** Sets the closed day's filled notional of an account that this group does not route yet. */
    record ImportFilledNotional(String account, long filledNotional) implements Command {}

    /** Records that this group's state of the account includes its first {@code moveCount} moves between groups. */
    record RecordMoveCount(String account, int moveCount) implements Command {}

    /** Replaces the copy of a released account with its current state, which is about to move.  */
    record CopyAccount(String account) implements Command {}

    /** Records that another group has the state of an account that this group does not route. */
    record EndAccountExport(String account) implements Command {}

    /** Adds the quantity of {@code change} to this group's opening and net position. */
    record AdjustPosition(OpeningPosition change, ResultData.MovedEvent event) implements Command {
        public AdjustPosition(OpeningPosition change) {
            this(change, ResultData.MovedEvent.NONE);
        }
    }

    /** Records that the group {@code holderId} has booked a {@link ResultData.MovedExecution}. */
    record EndExecutionTransfer(long transferId, int holderId) implements Command {}

    /** Adds an account's positions from before its move to the fills that a restore has recovered, at most once. */
    record RegainAccount(String account, List<OpeningPosition> positions) implements Command {}

    /** Returns the {@link ResultData.AccountCopy} of an account that has left the group. */
    record QueryAccountCopy(String account) implements Command {}

    /** Returns the {@link ResultData.Transfers} that the group {@code holderId} has booked. */
    record QueryTransfers(int holderId) implements Command {}

    /** Asks whether the group has booked a moved execution.  */
    record QueryBookedTransfer(long transferId) implements Command {}

    /** Records that a session ID belongs to another group. A {@code groupId} of 0 stands for a removed group. */
    record ReserveSession(int sessionId, int groupId) implements Command {}

    /** Records that the group {@code groupId} may hold accounts, so that no configuration omits it unnoticed. */
    record RegisterGroup(int groupId) implements Command {}

    /** Reverts {@link RegisterGroup}. */
    record UnregisterGroup(int groupId) implements Command {}

    /** Clears the alarms that wait for an acknowledgement. A venue break is not one of them. */
    record ClearBreaks() implements Command {}

    /** Resets the venue's sessions that have a break, which cancels their orders. Each break ends with its reset. */
    record ResyncSessions(int venueId) implements Command {}

    /** Ends the closing day without the venue's answer. Its sessions' exposure stays reserved until their reset. */
    record DetachSessions(int venueId) implements Command {}

    /** Sets the next numbers of a FIX session that is not open. A number of 0 stays as it is. */
    record SetSequenceNumbers(int sessionId, int outboundNumber, int inboundNumber) implements Command {}

    /** Ends an upgrade. The primary journals it only if every replica supports {@code version}. */
    record ActivateVersion(int version) implements Command {}

    /** Makes every replica take a snapshot. */
    record TakeSnapshot() implements Command {}

    /** Serves strategies after a cold start, although some venue has not confirmed that the journal is complete. */
    record AcceptJournal() implements Command {}

    /** Lets a restored group trade, if {@code tradingDay} is its current one. */
    record ConfirmRestore(int tradingDay) implements Command {}

    /** Records that no order of a restored group works at the venue. The affected count is the number of its sessions. */
    record ConfirmCancels(int venueId) implements Command {}

    /**
     * Records that a restored group has booked the venue's statement as of {@code cutoffNs}, which must have every fill that
     * the group has booked since the restore. A dry run may have a {@code cutoffNs} of 0.
     *
     * @param recoveredFillCount the statement's distinct fills with {@link ImportOutcome#isRecovered}
     */
    record ReconcileRestore(int venueId, long cutoffNs, int recoveredFillCount, boolean isDryRun) implements Command {}

    /** Records who requested an action on a replica, and why. It changes no state. */
    record RecordReplicaAction(ReplicaAction action, int replicaId) implements Command {}

    /** Records a request to change the number of voters. The state machine does nothing else. */
    record RecordVoterChange(int voterCount) implements Command {}

    enum ReplicaAction {
        TRANSFER_PRIMARY,
        FORCE_JOIN,
        MOVE_REPLICA
    }

    /** Returns {@link ResultData.Exposures} of one account, or of all if {@code account} is empty. */
    record QueryExposure(String account, boolean includesPositions) implements Command {}

    /** Returns {@link ResultData.LimitRows} of one account, or of all if {@code account} is empty. */
    record QueryLimits(String account) implements Command {}

    /** Returns the retained {@link ResultData.LimitChanges}, oldest first, of one account or of all. */
    record QueryLimitHistory(String account) implements Command {}

    /** Returns {@link ResultData.OpenOrders}: after a kill, what the venues have not confirmed yet. */
    record QueryOpenOrders(HaltTarget target) implements Command {}

    /** Returns {@link ResultData.OrderRows}: every open order of the target. */
    record QueryOrders(HaltTarget target) implements Command {}

    /** Returns {@link ResultData.SymbolRows} of one symbol, or of all if {@code symbol} is empty. */
    record QuerySymbols(String symbol) implements Command {
        /** Selects the symbols whose scale is not the default. A group before version 5 refuses it, and has none. */
        public static final QuerySymbols SCALED = new QuerySymbols(LimitValues.ALL_SYMBOLS);

        /** No symbol's name starts with it. */
        public static final String OPTION_MASK_PREFIX = LimitValues.ALL_SYMBOLS + " ";

        public static final String FORMER_SCALE_PREFIX = OPTION_MASK_PREFIX + "day ";

        /** Selects the symbols whose scale has changed since {@code tradingDay}. A row has only the name and the former scale. */
        public static QuerySymbols selectFormerScales(int tradingDay) {
            return new QuerySymbols(FORMER_SCALE_PREFIX + tradingDay);
        }

        /** Selects the symbols in which a {@link SymbolOption} of {@code mask} is not the default. A group before version 5 refuses it. */
        public static QuerySymbols selectCustomized(int mask) {
            return new QuerySymbols(OPTION_MASK_PREFIX + mask);
        }
    }

    /** Returns {@link ResultData.CurrentTopology}. */
    record QueryTopology() implements Command {}

    /** Is refused if {@link ApplyTopology} would be, and changes nothing. */
    record QueryTopologyChange(Topology topology) implements Command {}

    /** Returns {@link ResultData.GroupState}. */
    record QueryGroupState() implements Command {}

    /** Returns {@link ResultData.BookedPositions}. */
    record QueryBookedPositions() implements Command {}

    /** Returns {@link ResultData.Allocations} of one account, or of all if {@code account} is empty. */
    record QueryAllocations(String account, boolean includesSymbols) implements Command {}

    /** Continues a query from the cursor of a {@link ResultData.Page}. */
    record QueryPage(Command query, int cursor) implements Command {}
}
