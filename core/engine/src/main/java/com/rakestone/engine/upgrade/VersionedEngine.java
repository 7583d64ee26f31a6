package com.rakestone.engine.upgrade;

import com.rakestone.engine.Engine;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.OrderRisk;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.table.SnapshotCursor;
import com.rakestone.legacy.v4.FrozenEngine;
import com.rakestone.legacy.v4.engine.table.TableRows;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.VersionEntryDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Applies a journal of any release. The frozen engine applies the entries before the activation of version 5, and the
 * live {@link Engine} the rest. A query is answered by the one that has the state, as {@link Engine} describes it.
 */
public final class VersionedEngine {
    private final Engine live;
    private final EventHistory history;
    private final EngineOutput output;
    private final VersionEntryDecoder versionEntry = new VersionEntryDecoder();
    private final Int2ObjectHashMap<VenueQueue> queuesBySession = new Int2ObjectHashMap<>();

    /** Set while it has the state. A replica that starts from a snapshot of version 5 never loads its classes. */
    private @Nullable FrozenEngine frozen;

    private @Nullable Consumer<VenueReport> reportObserver;
    private boolean isPreallocated = true;
    private long epoch;
    private long journalTimeNs;
    private long wallClockNs;

    public VersionedEngine(Capacities preallocation, EventHistory history, EngineOutput output, int maxVersion) {
        live = new Engine(preallocation, history, output, maxVersion);
        this.history = history;
        this.output = output;
    }

    /** Returns the same engine at any time. It has the journal's state only while {@link #isLive} holds. */
    public Engine getLiveEngine() {
        return live;
    }

    public boolean isLive() {
        return frozen == null && live.getAppliedIndex() > 0;
    }

    public void beginBatch(long epoch, long journalTimeNs, long wallClockNs) {
        if (isLive()) {
            live.beginBatch(epoch, journalTimeNs, wallClockNs);
            return;
        }
        this.epoch = epoch;
        this.journalTimeNs = journalTimeNs;
        this.wallClockNs = wallClockNs;
        FrozenEngine engine = frozen == null ? startFrozenEngine() : frozen;
        // Every new group starts with the frozen engine, and leaves it before its first trading day.
        if (engine.getTradingDay() != 0) {
            setPreallocated(false);
        }
        engine.beginBatch(epoch, journalTimeNs, wallClockNs);
    }

    public void applyEntries(long firstIndex, byte[] bytes, int firstFrameOffset, int length) {
        long index = firstIndex;
        int offset = firstFrameOffset;
        int endOffset = firstFrameOffset + length;
        while (frozen != null && offset < endOffset) {
            if (isActivation(bytes, offset)) {
                frozen.activateVersion4(index);
                convertState();
                live.beginBatch(epoch, journalTimeNs, wallClockNs);
            } else {
                int frameLength = Frame.HEADER_LENGTH + Frame.getBodyLength(bytes, offset);
                frozen.applyEntries(index++, bytes, offset, frameLength);
                offset += frameLength;
            }
        }
        live.applyEntries(index, bytes, offset, endOffset - offset);
    }

    /** Loads the snapshot into the engine that wrote it. */
    public void loadSnapshot(InputStream input) throws IOException {
        PushbackInputStream snapshot = new PushbackInputStream(input, FrozenEngine.SNAPSHOT_PREFIX_LENGTH);
        byte[] prefix = snapshot.readNBytes(FrozenEngine.SNAPSHOT_PREFIX_LENGTH);
        snapshot.unread(prefix);
        if (FrozenEngine.isOwnSnapshot(prefix)) {
            setPreallocated(false);
            startFrozenEngine().loadSnapshot(snapshot);
        } else {
            setFrozenEngine(null);
            setPreallocated(true);
            live.loadSnapshot(snapshot);
        }
    }

    /** Writes a whole snapshot into {@code chunk}, part by part, and passes the length of each part to {@code sink}. */
    public void writeSnapshot(MutableDirectBuffer chunk, IntConsumer sink) {
        if (frozen != null) {
            frozen.writeSnapshot(chunk, sink);
            return;
        }
        try (SnapshotCursor cursor = live.startSnapshot()) {
            while (!cursor.isComplete()) {
                sink.accept(cursor.read(chunk, 0, chunk.capacity()));
            }
        }
    }

    public void setReportObserver(Consumer<VenueReport> observer) {
        reportObserver = observer;
        live.setReportObserver(observer);
        if (frozen != null) {
            frozen.setReportObserver(report -> observer.accept(FrozenValues.convertReport(report)));
        }
    }

    public long getAppliedIndex() {
        return frozen == null ? live.getAppliedIndex() : frozen.getAppliedIndex();
    }

    public long getDigest() {
        return frozen == null ? live.getDigest() : frozen.getDigest();
    }

    public int getActiveVersion() {
        return frozen == null ? live.getActiveVersion() : frozen.getActiveVersion();
    }

    public int getTradingDay() {
        return frozen == null ? live.getTradingDay() : frozen.getTradingDay();
    }

    public boolean isDayUsed(int tradingDay) {
        return frozen == null ? live.isDayUsed(tradingDay) : frozen.isDayUsed(tradingDay);
    }

    public long getJournalGeneration() {
        return frozen == null ? live.getJournalGeneration() : frozen.getJournalGeneration();
    }

    public long computeMaxRequestCount(long entryCount) {
        return frozen == null ? live.computeMaxRequestCount(entryCount) : frozen.computeMaxRequestCount(entryCount);
    }

    /** The view is valid until the next entry or snapshot, either of which can change the engine. */
    public VenueQueue getVenueQueue(int sessionId) {
        VenueQueue queue = queuesBySession.get(sessionId);
        if (queue == null) {
            queue = frozen == null
                    ? live.getVenueQueue(sessionId)
                    : new FrozenVenueQueue(frozen.getVenueQueue(sessionId));
            queuesBySession.put(sessionId, queue);
        }
        return queue;
    }

    public Capacities getCapacities() {
        return frozen == null ? live.getCapacities() : FrozenValues.convert(frozen.getCapacities(), Capacities.class);
    }

    public ReferenceSnapshot copyReferenceData() {
        return frozen == null
                ? live.copyReferenceData()
                : FrozenValues.convert(frozen.copyReferenceData(), ReferenceSnapshot.class);
    }

    public EngineSummary getSummary() {
        return frozen == null ? live.getSummary() : FrozenValues.convert(frozen.getSummary(), EngineSummary.class);
    }

    public Optional<ResultData.OrderRow> findOrder(int strategyId, long clientOrderId) {
        return frozen == null
                ? live.findOrder(strategyId, clientOrderId)
                : frozen.findOrder(strategyId, clientOrderId)
                        .map(order -> FrozenValues.convert(order, ResultData.OrderRow.class));
    }

    public List<ResultData.ActiveHalt> listHalts() {
        return frozen == null ? live.listHalts() : getSummary().halts();
    }

    public OrderRisk getOrderRisk(int strategyId, String account, String symbol) {
        return frozen == null
                ? live.getOrderRisk(strategyId, account, symbol)
                : new OrderRisk(
                        getExposure(account), getEffectiveLimits(account, symbol), getAllocations(), listScopeLimits());
    }

    public List<ResultData.ScopeLimits> listScopeLimits() {
        return frozen == null
                ? live.listScopeLimits()
                : FrozenValues.convertAll(frozen.listScopeLimits(), ResultData.ScopeLimits.class);
    }

    public List<ResultData.Allocation> getAllocations() {
        return frozen == null
                ? live.getAllocations()
                : FrozenValues.convertAll(frozen.getAllocations(), ResultData.Allocation.class);
    }

    public ResultData.AccountExposure getExposure(String account) {
        return frozen == null
                ? live.getExposure(account)
                : FrozenValues.convert(frozen.getExposure(account), ResultData.AccountExposure.class);
    }

    public LimitValues getEffectiveLimits(String account, String symbol) {
        return frozen == null
                ? live.getEffectiveLimits(account, symbol)
                : FrozenValues.convert(frozen.getEffectiveLimits(account, symbol), LimitValues.class);
    }

    /** Moves the state of version 4 into the live engine. A test calls it between two batches, without an entry. */
    void convertState() {
        fillLiveEngine();
        setPreallocated(true);
        // Until a snapshot of version 5 exists, every restart repeats the replay and the conversion.
        if (live.getTradingDay() != 0) {
            output.onSnapshotRequested();
        }
    }

    Map<String, TableRows> exportFrozenTables() {
        return Objects.requireNonNull(frozen).exportTables();
    }

    /** The old tables are unreachable when this returns. */
    private void fillLiveEngine() {
        StateConversion conversion = new StateConversion(exportFrozenTables());
        setFrozenEngine(null);
        live.replaceState(conversion::fillState);
    }

    /** The default heap does not fit a full frozen state beside the live engine's preallocated tables. */
    private void setPreallocated(boolean value) {
        if (isPreallocated != value) {
            isPreallocated = value;
            live.setPreallocated(value);
        }
    }

    private boolean isActivation(byte[] bytes, int frameOffset) {
        int header = LittleEndian.getInt(bytes, frameOffset);
        if (Frame.getType(header) != VersionEntryDecoder.TEMPLATE_ID
                || Frame.getBodyLength(header) != VersionEntryDecoder.BLOCK_LENGTH) {
            return false;
        }
        versionEntry.wrap(
                new UnsafeBuffer(bytes),
                frameOffset + Frame.HEADER_LENGTH,
                VersionEntryDecoder.BLOCK_LENGTH,
                VersionEntryDecoder.SCHEMA_VERSION);
        return versionEntry.version() >= Versions.V5;
    }

    private FrozenEngine startFrozenEngine() {
        FrozenOutput frozenOutput = new FrozenOutput(history, output);
        FrozenEngine engine = new FrozenEngine(frozenOutput, frozenOutput);
        setFrozenEngine(engine);
        if (reportObserver != null) {
            setReportObserver(reportObserver);
        }
        return engine;
    }

    private void setFrozenEngine(@Nullable FrozenEngine engine) {
        frozen = engine;
        queuesBySession.clear();
    }
}
