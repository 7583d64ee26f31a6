package com.rakestone.warmup;

import com.rakestone.engine.CommandEncoder;
import com.rakestone.engine.Engine;
import com.rakestone.engine.api.AcceptedLogon;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.table.SnapshotCursor;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.EventStoreContext;
import com.rakestone.gateway.admin.InitialData;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.RecordBuffer;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.TickEntryEncoder;
import com.rakestone.protocol.sbe.VersionEntryEncoder;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/** A private state machine and event store with an open day, one session for each venue and one logged-on strategy. */
final class WarmUpEngine implements EngineOutput, AutoCloseable {
    static final int STRATEGY_ID = 1;
    static final long EPOCH = 1;

    private static final long BATCH_INTERVAL_NS = 100_000;
    private static final int MAX_BATCH_LENGTH = 64 << 10;
    private static final int SNAPSHOT_CHUNK_LENGTH = 1024;

    final Engine engine;

    private final RecordBuffer events = new RecordBuffer(EventRecord.WORD_COUNT);
    private final UnsafeBuffer batch = new UnsafeBuffer(new byte[MAX_BATCH_LENGTH]);
    private final EventStore eventStore;
    private final UnsafeBuffer snapshotChunk = new UnsafeBuffer(new byte[SNAPSHOT_CHUNK_LENGTH]);
    private @Nullable SnapshotCursor snapshot;
    private int batchLength;
    private long journalTimeNs;
    private boolean isCommandIncomplete;

    WarmUpEngine() {
        Disk disk = new MemoryDisk(WarmUpGateway.SECTOR_LENGTH);
        eventStore = EventStore.openEmpty(
                new EventStoreContext(disk, disk::delete, System::nanoTime, WarmUpGateway.EVENT_STORE_OPTIONS));
        engine = new Engine(Capacities.MINIMAL, eventStore, this);
        InitialData data = WarmUpMarket.createInitialData();
        appendEntry(new VersionEntryEncoder()).version(Versions.SUPPORTED.max());
        applyCommand(new Command.ApplyTopology(createTopology()));
        applyCommand(new Command.ApplySymbols(data.symbols()));
        applyCommand(new Command.ApplyLimits(data.limits(), false));
        applyCommand(new Command.OpenDay(data.tradingDay()));
        appendEntry(new LogonEntryEncoder())
                .epoch(EPOCH)
                .strategyId(STRATEGY_ID)
                .instanceId(1)
                .connectionToken(1);
        applyBatch();
    }

    /** Appends a fixed-length entry of zeros to the batch, and wraps {@code encoder} around its body. */
    <E extends MessageEncoderFlyweight> E appendEntry(E encoder) {
        encoder.wrap(batch, Frame.putHeader(batch, batchLength, encoder.sbeTemplateId(), encoder.sbeBlockLength()));
        batch.setMemory(encoder.offset(), encoder.sbeBlockLength(), (byte) 0);
        batchLength = encoder.limit();
        return encoder;
    }

    void appendEntry(int type, byte[] body, int bodyLength) {
        batch.putBytes(Frame.putHeader(batch, batchLength, type, bodyLength), body, 0, bodyLength);
        batchLength += Frame.HEADER_LENGTH + bodyLength;
    }

    /** Makes the calls that a standby makes for a committed batch. */
    void applyBatch() {
        journalTimeNs += BATCH_INTERVAL_NS;
        engine.getPrefetcher().addEntries(batch.byteArray(), 0, batchLength);
        engine.getPrefetcher().loadRows();
        engine.beginBatch(EPOCH, journalTimeNs, journalTimeNs);
        engine.applyEntries(engine.getAppliedIndex() + 1, batch.byteArray(), 0, batchLength);
        batchLength = 0;
        eventStore.appendRecords(events.getWords(), 0, events.getWordCount());
        events.removeWords(events.getWordCount());
        eventStore.getAgent().doWork();
    }

    /** Discards the next part of the snapshot in progress. Without one, starts one if {@code isDue}. */
    void continueSnapshot(boolean isDue) {
        if (snapshot == null) {
            snapshot = isDue ? engine.startSnapshot() : null;
        } else if (snapshot.isComplete()) {
            snapshot.close();
            snapshot = null;
        } else {
            snapshot.read(snapshotChunk, 0, SNAPSHOT_CHUNK_LENGTH);
        }
    }

    @Override
    public RecordBuffer getEventRecords() {
        return events;
    }

    @Override
    public void onLogonAccepted(AcceptedLogon logon) {}

    @Override
    public void onImageFrame(long connectionToken, DirectBuffer buffer, int frameOffset, int frameLength) {}

    @Override
    public void onLogout(long connectionToken, int strategyId, LogoutReason reason, String detail) {}

    @Override
    public void onSessionReconciled(int sessionId, long epoch, long logonNumber, long lastRequestNumber) {}

    @Override
    public void onReferenceDataChanged(ReferenceSnapshot referenceData) {}

    @Override
    public void onCommandResult(CommandResult result) {
        if (result.status() == CommandResult.Status.REFUSED) {
            throw new IllegalStateException("a warm-up command was refused: " + result.detail());
        }
        isCommandIncomplete = result.status() == CommandResult.Status.INCOMPLETE;
    }

    @Override
    public void onSnapshotRequested() {}

    @Override
    public void onAlarm(Alarm alarm) {}

    @Override
    public void close() {
        eventStore.close();
    }

    /** Repeats a command that waits for a revaluation, as a client does. */
    void applyCommand(Command command) {
        do {
            sendCommand(command);
            if (isCommandIncomplete) {
                appendEntry(new TickEntryEncoder());
                applyBatch();
            }
        } while (isCommandIncomplete);
    }

    private void sendCommand(Command command) {
        for (byte[] frame : CommandEncoder.encodeFrames(engine.getAppliedIndex() + 1, "warm-up", "", command)) {
            batch.putBytes(batchLength, frame);
            batchLength += frame.length;
            applyBatch();
        }
    }

    private static Topology createTopology() {
        List<Topology.Session> sessions = IntStream.rangeClosed(1, WarmUpMarket.VENUES.size())
                .mapToObj(id -> new Topology.Session(id, id, WarmUpMarket.VENUES.get(id - 1)))
                .toList();
        List<Topology.Route> routes = WarmUpMarket.ACCOUNTS.stream()
                .flatMap(account -> sessions.stream().map(session -> new Topology.Route(account, session.sessionId())))
                .toList();
        return new Topology(
                Topology.RULES_VERSION,
                Capacities.DEFAULTS,
                sessions,
                routes,
                List.of(new Topology.Strategy(STRATEGY_ID, WarmUpMarket.ACCOUNTS)),
                Topology.Sharing.SINGLE_GROUP);
    }
}
