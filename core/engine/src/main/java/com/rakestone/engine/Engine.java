package com.rakestone.engine;

import com.rakestone.engine.admin.AccountPage;
import com.rakestone.engine.admin.ExposureScan;
import com.rakestone.engine.admin.ListQueries;
import com.rakestone.engine.admin.Queries;
import com.rakestone.engine.admin.TransferView;
import com.rakestone.engine.admin.VersionActivation;
import com.rakestone.engine.allocation.Allocations;
import com.rakestone.engine.api.AllocationOutbox;
import com.rakestone.engine.api.AllocationSummary;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ImageSource;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.LookupQueue;
import com.rakestone.engine.api.OrderRisk;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.StrategyStatus;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.fix.FixLayer;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.StateImages;
import com.rakestone.engine.ouch.OuchLayer;
import com.rakestone.engine.state.DetachedHeapEstimate;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.HeapEstimate;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.SnapshotCursor;
import com.rakestone.engine.venue.SessionQueue;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.ReportRunWriter;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.Versions;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * The deterministic state machine. Its state and its outputs are a function of the committed journal alone: it reads no
 * clock, socket, random source or configuration. It throws only at an entry or a version of a later build.
 * One thread at a time may use it.
 */
public final class Engine {
    private final EngineServices services;
    private final State state;
    private final EntryContext context;
    private final EngineOutput output;
    private final EntryDispatcher dispatcher;
    private final FixLayer fix;
    private final EntryPrefetcher prefetcher;
    private final Queries queries;
    private final StateImages images;
    private final Allocations allocations;

    /**
     * Creates an empty state machine.
     *
     * @param preallocation the initial size of the tables, which has no effect on any result. A table that the
     *     journaled capacities let grow beyond it is copied, which pauses the order path.
     */
    public Engine(Capacities preallocation, EventHistory history, EngineOutput output) {
        this(preallocation, history, output, Versions.SUPPORTED.max());
    }

    /** The simulator passes another {@code maxVersion} to act as another build. */
    public Engine(Capacities preallocation, EventHistory history, EngineOutput output, int maxVersion) {
        services = EngineServices.create(preallocation, history, output);
        this.output = output;
        state = services.state();
        context = services.context();
        context.maxVersion = maxVersion;
        dispatcher = new EntryDispatcher(services);
        fix = dispatcher.getFixLayer();
        prefetcher = new EntryPrefetcher(state, dispatcher.getOuchLayer());
        queries = new Queries(services);
        images = services.images();
        allocations = services.allocations();
    }

    /** Returns the most heap that an engine created with {@code preallocation} needs under {@code capacities}. */
    public static long estimatePeakHeapBytes(
            Capacities preallocation,
            Capacities capacities,
            int sessionCount,
            int sequencedSessionCount,
            int sharingGroupCount) {
        return HeapEstimate.computePeakBytes(preallocation, capacities, sessionCount, sharingGroupCount)
                + HeapEstimate.computeBacklogBytes(capacities, sequencedSessionCount)
                + FixLayer.estimateHeapBytes(sequencedSessionCount);
    }

    /** Passes the header of the batch whose entries are applied next. */
    public void beginBatch(long epoch, long journalTimeNs, long wallClockNs) {
        context.epoch = epoch;
        context.journalTimeNs = journalTimeNs;
        context.wallClockNs = wallClockNs;
        context.previousWallClockNs = state.group.get(GroupTable.LAST_WALL_CLOCK_NS);
        state.group.set(GroupTable.LAST_WALL_CLOCK_NS, wallClockNs);
        if (state.needsPreallocatedHeap()) {
            // The prefetcher's pending hashes are of the larger indexes.
            prefetcher.loadRows();
            state.releasePreallocation();
        }
        state.rateWindow.expireAdmissions(journalTimeNs);
    }

    /** Applies the complete frames in {@code length} bytes. {@link #getPrefetcher} should have seen them. */
    public void applyEntries(long firstIndex, byte[] bytes, int firstFrameOffset, int length) {

        long index = firstIndex;
        int offset = firstFrameOffset;
        while (offset < firstFrameOffset + length) {
            int header = LittleEndian.getInt(bytes, offset);
            beginEntry(index++);
            dispatcher.dispatchEntry(header, bytes, offset);
            offset += Frame.HEADER_LENGTH + Frame.getBodyLength(header);
        }
    }

    /** For audits: {@code observer} gets each venue report just before it is applied, and may query this engine. */
    public void setReportObserver(Consumer<VenueReport> observer) {
        dispatcher.setReportObserver(observer);
    }

    State getState() {
        return state;
    }

    public EntryPrefetcher getPrefetcher() {
        return prefetcher;
    }

    private void beginEntry(long index) {
        context.index = index;
        state.group.set(GroupTable.APPLIED_INDEX, index);
    }

    public long getAppliedIndex() {
        return state.group.get(GroupTable.APPLIED_INDEX);
    }

    /** Returns a hash of the whole state. Its cost does not depend on the orders. */
    public long getDigest() {
        return state.tables.getDigest();
    }

    public int getActiveVersion() {
        return state.group.getActiveVersion();
    }

    /** Returns 0 until the first trading day opens. */
    public int getTradingDay() {
        return state.group.getTradingDay();
    }

    /** Returns whether the date {@code tradingDay} has ended and can never open again. */
    public boolean isDayUsed(int tradingDay) {
        return state.usedDays.containsId(tradingDay);
    }

    /** Returns the journaled capacities; all zero before the first topology. */
    public Capacities getCapacities() {
        return state.group.getCapacities();
    }

    /** Returns whether a ColdStartEntry was journaled in {@code coldStartEpoch} or later. */
    public boolean hasAppliedColdStart(long coldStartEpoch) {
        return state.group.get(GroupTable.HISTORY_CHECK_EPOCH) >= coldStartEpoch;
    }

    /** Returns the epoch of the latest ColdStartEntry or RestoreEntry, or 0. */
    public long getHistoryCheckEpoch() {
        return state.group.get(GroupTable.HISTORY_CHECK_EPOCH);
    }

    /** Returns 0 until the first restore. */
    public long getJournalGeneration() {
        return state.group.get(GroupTable.JOURNAL_GENERATION);
    }

    /** Returns whether a venue has, or may have, client order IDs that the journal lacks, or keys may be revoked. */
    public boolean isHistoryInDoubt() {
        return state.group.isHistoryInDoubt();
    }

    public boolean isDiskLow() {
        return state.group.isSet(GroupTable.IS_DISK_LOW);
    }

    /** Returns the journal time from which a TickEntry fires a timer or continues work; or {@link Long#MAX_VALUE}. */
    public long getNextTimerNs() {
        if (dispatcher.hasPendingWork() || state.group.canResumeTimers()) {
            return 0;
        }
        long releaseTimeNs = services.scheduler().getNextTimerNs();
        long disconnectTimerNs = state.group.get(GroupTable.NEXT_TIMER_NS);
        return Math.min(
                disconnectTimerNs == 0 ? releaseTimeNs : Math.min(releaseTimeNs, disconnectTimerNs),
                Math.min(allocations.getNextTimerNs(), state.rateWindow.getNextTimerNs(context.journalTimeNs)));
    }

    /** Returns the number of the first execution that waits for a search of the event history, or 0. */
    public long getHeldExecutionNumber() {
        return fix.getHeldExecutionNumber();
    }

    /** Returns the lookups of the executions that sessions have reported. An ExecutionLookupEntry answers each. */
    public LookupQueue getSessionLookups() {
        return fix.createLookupQueue();
    }

    /** As {@link #getSessionLookups}, for the broken trades of OUCH sessions. */
    public LookupQueue getBustLookups() {
        return dispatcher.getOuchLayer().getLookupQueue();
    }

    /** Returns the lookups of an import's rows. An ImportLookupEntry answers each. */
    public LookupQueue getImportLookups() {
        return dispatcher.getImportQueue();
    }

    public ImageSource getImageSource() {
        return images;
    }

    public AllocationOutbox getAllocationOutbox() {
        return allocations.getOutbox();
    }

    /** Allocates a view; the caller keeps it. */
    public TransferView getTransferView() {
        return new TransferView(state);
    }

    public AllocationSummary getAllocationSummary() {
        return allocations.createQueries().getSummary();
    }

    /** Returns every allocation of the shared accounts, those of their symbols included. */
    public List<ResultData.Allocation> getAllocations() {
        return queries.getAllocations(AccountPage.selectAccounts(state, ""), true)
                .rows();
    }

    /**
     * Makes each later entry set in {@code sessionIds} the sessions whose {@link VenueQueue} or {@link OutboundQueue} it may
     * change, unless it changes {@link #getSharedSessionVersion} or only advances the session. The caller clears the bits.
     */
    public void trackSessionChanges(BitSet sessionIds) {
        state.sessions.trackChanges(sessionIds);
        fix.trackSessionChanges(sessionIds);
    }

    /** Passes the sessions that have got further requests, slots or answers since the last call, in ascending order. */
    public void drainAdvancedSessions(IntConsumer consumer) {
        state.sessions.drainAdvancedIds(consumer);
    }

    /** Returns a value that changes with the state that the queues of all sessions depend on. */
    public long getSharedSessionVersion() {
        return state.halts.getDigest()
                + (services.lifecycle().getKillCancelCount() << Integer.SIZE)
                + 2L * fix.countHeldExecutions()
                + state.group.get(GroupTable.IS_DAY_OPEN);
    }

    /** Allocates a view; the caller keeps it. */
    public VenueQueue getVenueQueue(int sessionId) {
        return new SessionQueue(services, sessionId);
    }

    /** Allocates a view; the caller keeps it. */
    public OutboundQueue getOutboundQueue(int sessionId) {
        return fix.createOutboundQueue(sessionId);
    }

    /**
     * Returns an upper bound of the venue requests that the next {@code entryCount} entries make. A strategy's request
     * makes one, and the gateway cancels an order once, and again after each report that rejects the cancel.
     */
    public long computeMaxRequestCount(long entryCount) {
        long deferredCount = (long) state.heldRequests.size() + state.shared.waitingRequests.size();
        return entryCount == 0
                ? 0
                : entryCount * ReportRunWriter.MAX_REPORT_COUNT
                        + 2 * deferredCount
                        + state.group.get(GroupTable.OPEN_ORDER_COUNT);
    }

    /** Returns the most heap that the extra fields of {@code orderCount} orders take. */
    public static long estimateExtraFieldBytes(long orderCount) {
        return HeapEstimate.computeExtraFieldBytes(orderCount);
    }

    public static long estimateOuchTableBytes(Capacities capacities) {
        return OuchLayer.estimateHeapBytes(capacities);
    }

    /** Returns the most heap of the shed ranges and permissions once {@code topology} replaces that of {@code current}. */
    public static long estimateStrategyBytes(Topology topology, ReferenceSnapshot current) {
        Map<Integer, Set<String>> accountsByStrategy = new HashMap<>();
        topology.strategies()
                .forEach(strategy -> accountsByStrategy.put(strategy.strategyId(), new HashSet<>(strategy.accounts())));
        long formerCount = current.permissions().stream()
                .filter(permission -> !permission.account().isEmpty()
                        && !accountsByStrategy
                                .getOrDefault(permission.strategyId(), Set.of())
                                .contains(permission.account()))
                .count();
        return HeapEstimate.computeShedRangeBytes(topology.strategies().size())
                + HeapEstimate.computePermissionBytes(
                        accountsByStrategy.values().stream()
                                .mapToLong(Set::size)
                                .sum(),
                        formerCount);
    }

    /** Returns the most heap of the shed ranges, permissions and detached orders, with one more detach if {@code includesOpenOrders}. */
    public long estimateExtraBytes(boolean includesOpenOrders) {
        return HeapEstimate.computeShedRangeBytes(
                        (int) state.strategies.streamIds().count())
                + HeapEstimate.computePermissionBytes(state.permissions.size(), state.formerPermissions.size())
                + DetachedHeapEstimate.computeBytes(
                        state, includesOpenOrders ? state.group.get(GroupTable.OPEN_ORDER_COUNT) : 0);
    }

    public ReferenceSnapshot copyReferenceData() {
        return state.copyReferenceData();
    }

    public EngineSummary getSummary() {
        return queries.getSummary();
    }

    /** Returns every account's exposure, without its positions. */
    public List<ResultData.AccountExposure> getExposures() {
        return queries.getExposures(AccountPage.selectAccounts(state, "")).accounts();
    }

    /** Returns the open or unanswered order that has or had the ID {@code clientOrderId}. */
    public Optional<ResultData.OrderRow> findOrder(int strategyId, long clientOrderId) {
        return new ListQueries(state).findOrder(strategyId, clientOrderId);
    }

    public List<ResultData.ScopeLimits> listScopeLimits() {
        return queries.listScopeLimits();
    }

    public List<StrategyStatus> listStrategies() {
        return queries.listStrategies();
    }

    public List<ResultData.ActiveHalt> listHalts() {
        return queries.listHalts();
    }

    /** {@code account} and {@code symbol} must be known. */
    public OrderRisk getOrderRisk(int strategyId, String account, String symbol) {
        return queries.getOrderRisk(strategyId, account, symbol);
    }

    public ExposureScan startExposureScan() {
        return new ExposureScan(services);
    }

    /** Returns the exposure of a known account, with its positions. */
    public ResultData.AccountExposure getExposure(String account) {
        return queries.getExposures(AccountPage.selectAll(state, account))
                .accounts()
                .get(0);
    }

    /** Returns the limits that apply to an order of a known account and symbol. */
    public LimitValues getEffectiveLimits(String account, String symbol) {
        int accountId = state.accounts.findId(account);
        int position = state.positions.findRow(accountId, state.symbols.findId(symbol));
        return LimitValues.of(
                account,
                symbol,
                type -> state.limits.getPositionLimit(accountId, state.symbols.findId(symbol), position, type));
    }

    /** Captures the state between two batches without copying it. Abandons a snapshot that is still in progress. */
    public SnapshotCursor startSnapshot() {
        return state.tables.startSnapshot();
    }

    /** Lends the heap of the unused rows to an earlier version's engine, or takes it back. */
    public void setPreallocated(boolean isPreallocated) {
        // The prefetcher's pending hashes are of the present indexes.
        prefetcher.loadRows();
        state.tables.setPreallocated(isPreallocated);
    }

    /** Lets {@code conversion} replace the whole state with that of an earlier version's engine. */
    public void replaceState(Consumer<State> conversion) {
        conversion.accept(state);
        output.onReferenceDataChanged(state.copyReferenceData());
    }

    /**
     * Replaces the whole state, and reads no byte beyond the snapshot. The caller restores the event history.
     *
     * @throws IOException if the snapshot is damaged or has another format version; the state is then empty
     */
    public void loadSnapshot(InputStream input) throws IOException {
        images.discardImages();
        state.loadSnapshot(input);
        VersionActivation.requireSupported(getActiveVersion(), context.maxVersion, getAppliedIndex());
        output.onReferenceDataChanged(state.copyReferenceData());
    }
}
