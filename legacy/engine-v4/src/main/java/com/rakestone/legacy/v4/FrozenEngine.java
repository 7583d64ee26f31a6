package com.rakestone.legacy.v4;

import com.rakestone.legacy.v4.engine.EntryDispatcher;
import com.rakestone.legacy.v4.engine.admin.AccountPage;
import com.rakestone.legacy.v4.engine.admin.ListQueries;
import com.rakestone.legacy.v4.engine.admin.Queries;
import com.rakestone.legacy.v4.engine.admin.VersionActivation;
import com.rakestone.legacy.v4.engine.api.Capacities;
import com.rakestone.legacy.v4.engine.api.EngineOutput;
import com.rakestone.legacy.v4.engine.api.EngineSummary;
import com.rakestone.legacy.v4.engine.api.LimitValues;
import com.rakestone.legacy.v4.engine.api.ReferenceSnapshot;
import com.rakestone.legacy.v4.engine.api.ResultData;
import com.rakestone.legacy.v4.engine.api.VenueQueue;
import com.rakestone.legacy.v4.engine.order.EngineServices;
import com.rakestone.legacy.v4.engine.state.EntryContext;
import com.rakestone.legacy.v4.engine.state.GroupTable;
import com.rakestone.legacy.v4.engine.state.State;
import com.rakestone.legacy.v4.engine.table.SnapshotCursor;
import com.rakestone.legacy.v4.engine.venue.SessionQueue;
import com.rakestone.legacy.v4.protocol.EventHistory;
import com.rakestone.legacy.v4.protocol.Frame;
import com.rakestone.legacy.v4.protocol.LittleEndian;
import com.rakestone.legacy.v4.protocol.ReportRunWriter;
import com.rakestone.legacy.v4.protocol.Rule;
import com.rakestone.legacy.v4.protocol.VenueReport;
import com.rakestone.legacy.v4.protocol.Versions;
import com.rakestone.legacy.v4.engine.table.TableRows;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.agrona.MutableDirectBuffer;

/**
 * The state machine of release 0.4.0, without the parts that only a serving primary uses.
 * Its state and its outputs are a function of the committed journal alone: it reads no
 * clock, socket, random source or configuration. It throws only at an entry or a version of a later build.
 * One thread at a time may use it.
 */
public final class FrozenEngine {
    /** The first block's header, and the format version as a number of one byte. */
    public static final int SNAPSHOT_PREFIX_LENGTH = 10;

    private final EngineServices services;
    private final State state;
    private final EntryContext context;
    private final EngineOutput output;
    private final EntryDispatcher dispatcher;
    private final Queries queries;

    /** Creates an empty state machine, whose tables grow on demand. */
    public FrozenEngine(EventHistory history, EngineOutput output) {
        services = EngineServices.create(Capacities.MINIMAL, history, output);
        this.output = output;
        state = services.state();
        context = services.context();
        context.maxVersion = Versions.V4;
        dispatcher = new EntryDispatcher(services);
        queries = new Queries(services);
    }

    /** Passes the header of the batch whose entries are applied next. */
    public void beginBatch(long epoch, long journalTimeNs, long wallClockNs) {
        context.epoch = epoch;
        context.journalTimeNs = journalTimeNs;
        context.wallClockNs = wallClockNs;
        if (state.group.isActive(Rule.DEADLINE_END_AT_CLOCK_SETBACK)) {
            context.previousWallClockNs = state.group.get(GroupTable.LAST_WALL_CLOCK_NS);
            state.group.set(GroupTable.LAST_WALL_CLOCK_NS, wallClockNs);
        }
        state.rateWindow.expireAdmissions(journalTimeNs);
    }

    /** Applies the complete frames in {@code length} bytes. */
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

    /** Brings the state of an earlier version to version 4, as part of the entry {@code index}. */
    public void activateVersion4(long index) {
        beginEntry(index);
        new VersionActivation(services).activateVersion(Versions.V4);
    }

    /** Returns views of the tables' rows by table name. They keep no index or other part of this engine reachable. */
    public Map<String, TableRows> exportTables() {
        return state.tables.exportTables();
    }

    /** For audits: {@code observer} gets each venue report just before it is applied, and may query this engine. */
    public void setReportObserver(Consumer<VenueReport> observer) {
        dispatcher.setReportObserver(observer);
    }

    private void beginEntry(long index) {
        context.index = index;
        state.group.set(GroupTable.APPLIED_INDEX, index);
    }

    public long getAppliedIndex() {
        return state.group.get(GroupTable.APPLIED_INDEX);
    }

    /** Returns a hash of the whole state and of the events of version 1. Its cost does not depend on the orders. */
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

    /** Returns 0 until the first restore. */
    public long getJournalGeneration() {
        return state.group.get(GroupTable.JOURNAL_GENERATION);
    }

    /** Returns every allocation of the shared accounts, those of their symbols included. */
    public List<ResultData.Allocation> getAllocations() {
        return queries.getAllocations(AccountPage.selectAccounts(state, ""), true)
                .rows();
    }

    /** Allocates a view; the caller keeps it. */
    public VenueQueue getVenueQueue(int sessionId) {
        return new SessionQueue(services, sessionId);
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

    public ReferenceSnapshot copyReferenceData() {
        return state.copyReferenceData();
    }

    public EngineSummary getSummary() {
        return queries.getSummary();
    }

    /** Returns the open or unanswered order that has or had the ID {@code clientOrderId}. */
    public Optional<ResultData.OrderRow> findOrder(int strategyId, long clientOrderId) {
        return new ListQueries(state).findOrder(strategyId, clientOrderId);
    }

    public List<ResultData.ScopeLimits> listScopeLimits() {
        return queries.listScopeLimits();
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
        return LimitValues.of(account, symbol, type -> state.limits.getPositionLimit(accountId, position, type));
    }

    /** Writes a whole snapshot into {@code chunk}, part by part, and passes the length of each part to {@code sink}. */
    public void writeSnapshot(MutableDirectBuffer chunk, IntConsumer sink) {
        try (SnapshotCursor cursor = state.tables.startSnapshot()) {
            while (!cursor.isComplete()) {
                sink.accept(cursor.read(chunk, 0, chunk.capacity()));
            }
        }
    }

    /** Returns whether a snapshot that starts with {@code prefix} has format 8 or 9. */
    public static boolean isOwnSnapshot(byte[] prefix) {
        return prefix.length == SNAPSHOT_PREFIX_LENGTH && prefix[8] == 1 && (prefix[9] == 8 || prefix[9] == 9);
    }

    /**
     * Replaces the whole state, and reads no byte beyond the snapshot. The caller restores the event history.
     *
     * @throws IOException if the snapshot is damaged or has another format version; the state is then empty
     */
    public void loadSnapshot(InputStream input) throws IOException {
        state.loadSnapshot(input);
        VersionActivation.requireSupported(getActiveVersion(), context.maxVersion, getAppliedIndex());
        output.onReferenceDataChanged(state.copyReferenceData());
    }
}
