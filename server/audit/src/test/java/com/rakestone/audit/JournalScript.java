package com.rakestone.audit;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplayOptions;
import com.rakestone.audit.replay.ReplicaJournal;
import com.rakestone.audit.trail.OrderHistory;
import com.rakestone.audit.trail.ReplayedTrail;
import com.rakestone.audit.trail.Trail;
import com.rakestone.audit.trail.TrailExport;
import com.rakestone.audit.trail.TrailFilter;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.engine.CommandEncoder;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.Topology;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.JournalGenerations;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.CancelEntryEncoder;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.NewOrderEntryEncoder;
import com.rakestone.protocol.sbe.ReplaceEntryEncoder;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.SessionResetEntryEncoder;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.protocol.sbe.VersionEntryEncoder;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.Storage;
import com.rakestone.storage.StorageContext;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.journal.BatchBuilder;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.metadata.CommitPositionFile;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.CompositeAgent;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/** A journal that a test writes entry by entry. It starts with an open day and strategy 1 logged on. */
final class JournalScript {
    static final int FIRST_DAY = 20270108;
    static final String ACCOUNT = "=ACCOUNT";
    static final String SYMBOL = "XYZ";
    static final long PRICE = 20 * Prices.SCALE;

    private record Entry(long epoch, UnsafeBuffer frame) {}

    final UnsafeBuffer body = new UnsafeBuffer(new byte[256]);
    int tradingDay;
    long wallClockNs = 1_800_000_000_000_000_000L;

    private final List<Entry> entries = new ArrayList<>();
    private long epoch = 1;
    private int logonNumber;

    JournalScript() {
        applyTopology(1);
        addCommand(new Command.ApplySymbols(List.of(new SymbolDefinition(SYMBOL, PRICE, 1, 1, 1000))));
        AccountLimits limits =
                new AccountLimits(ACCOUNT, 1000 * Prices.SCALE, 500, 500, 10_000, 200, 3000 * Prices.SCALE);
        addCommand(new Command.SetLimits(LimitValues.ofAccount(limits)));
        openDay(FIRST_DAY);
    }

    int getLastIndex() {
        return entries.size();
    }

    void applyTopology(int sessionId) {
        addCommand(new Command.ApplyTopology(new Topology(
                Topology.RULES_VERSION,
                Capacities.DEFAULTS,
                List.of(new Topology.Session(sessionId, 1, "ALPHA")),
                List.of(new Topology.Route(ACCOUNT, sessionId)),
                List.of(new Topology.Strategy(1, List.of(ACCOUNT))),
                Topology.Sharing.SINGLE_GROUP,
                List.of())));
    }

    void activateVersion(int version) {
        addEntry(new VersionEntryEncoder().wrap(body, 0).version(version));
    }

    void openDay(int day) {
        tradingDay = day;
        addCommand(new Command.OpenDay(day));
        addLogon();
    }

    void startEpoch() {
        entries.add(new Entry(++epoch, new UnsafeBuffer(new byte[Frame.HEADER_LENGTH])));
        addLogon();
    }

    /** Continues as a group that was restored from a backup at the last index. */
    void startGeneration(long generation) {
        epoch = JournalGenerations.toFirstEpoch(generation);
        entries.add(new Entry(epoch, new UnsafeBuffer(new byte[Frame.HEADER_LENGTH])));
        addEntry(new RestoreEntryEncoder().wrap(body, 0));
        addEntry(new SessionResetEntryEncoder().wrap(body, 0).sessionId(1));
        addLogon();
    }

    void addCommand(Command command) {
        addCommand(command, "setup");
    }

    void addCommand(Command command, String reason) {
        CommandEncoder.encodeFrames(entries.size() + 1L, "risk-desk", reason, command)
                .forEach(frame -> entries.add(new Entry(epoch, new UnsafeBuffer(frame))));
    }

    void addNewOrder(long clientOrderId, long quantity) {
        addEntry(new NewOrderEntryEncoder()
                .wrap(body, 0)
                .clientOrderId(clientOrderId)
                .strategyId(1)
                .logonNumber(logonNumber)
                .quantity(quantity)
                .price(PRICE)
                .venueId(1)
                .side(Side.BUY)
                .timeInForce(TimeInForce.DAY));
    }

    void addReplace(long clientOrderId, long targetId, long quantity) {
        addEntry(new ReplaceEntryEncoder()
                .wrap(body, 0)
                .clientOrderId(clientOrderId)
                .strategyId(1)
                .logonNumber(logonNumber)
                .origClientOrderId(targetId)
                .quantity(quantity)
                .price(PRICE));
    }

    void addCancel(long clientOrderId, long targetId) {
        addEntry(new CancelEntryEncoder()
                .wrap(body, 0)
                .clientOrderId(clientOrderId)
                .strategyId(1)
                .logonNumber(logonNumber)
                .origClientOrderId(targetId));
    }

    /** Adds the message that was encoded into {@link #body}, and clears that buffer. */
    void addEntry(MessageEncoderFlyweight message) {
        UnsafeBuffer frame = new UnsafeBuffer(new byte[Frame.HEADER_LENGTH + message.encodedLength()]);
        frame.putBytes(
                Frame.putHeader(frame, 0, message.sbeTemplateId(), message.encodedLength()),
                body,
                0,
                message.encodedLength());
        entries.add(new Entry(epoch, frame));
        body.setMemory(0, body.capacity(), (byte) 0);
    }

    void addMessage(InboundMessage message) {
        int bodyLength = InboundMessageCodec.computeBodyLength(message);
        UnsafeBuffer frame = new UnsafeBuffer(new byte[Frame.HEADER_LENGTH + bodyLength]);
        new InboundMessageCodec()
                .encodeBody(
                        1,
                        message,
                        frame,
                        Frame.putHeader(frame, 0, InboundMessageCodec.getEntryType(message), bodyLength));
        entries.add(new Entry(epoch, frame));
    }

    void repeatLastEntry() {
        entries.add(entries.get(entries.size() - 1));
    }

    /** Returns a journal with batches of up to seven entries, so that days open inside a batch. */
    List<GroupJournal> writeJournal() {
        return List.of(new GroupJournal(1, List.of(writeReplica(7))));
    }

    ReplicaJournal writeReplica(int maxBatchEntries) {
        ReplicaJournal replica = writeReplicaWithoutCommitPosition(maxBatchEntries);
        new CommitPositionFile(replica.disk()).writePosition(new LogPosition(epoch, entries.size()));
        return replica;
    }

    ReplicaJournal writeReplicaWithoutCommitPosition(int maxBatchEntries) {
        Disk disk = new MemoryDisk();
        ReplicaIdentity identity = new ReplicaIdentity(1, 1, 0);
        Storage.format(disk, identity, StorageOptions.small());
        CachedNanoClock clock = new CachedNanoClock();
        try (Storage storage = Storage.open(StorageContext.of(disk, clock), identity, StorageOptions.small())) {
            BatchBuilder batch = new BatchBuilder(StorageOptions.small().getMaxBatchLength());
            for (int index = 1; index <= entries.size(); index++) {
                Entry entry = entries.get(index - 1);
                batch.append(
                        Frame.getType(entry.frame(), 0),
                        entry.frame(),
                        Frame.HEADER_LENGTH,
                        Frame.getBodyLength(entry.frame(), 0));
                if (batch.getEntryCount() == maxBatchEntries
                        || index == entries.size()
                        || entries.get(index).epoch() != entry.epoch()) {
                    storage.getJournal()
                            .append(batch.seal(entry.epoch(), index - batch.getEntryCount() + 1L, 0, wallClockNs));
                    batch.reset();
                    syncJournal(storage, clock);
                }
            }
        }
        return new ReplicaJournal(disk, disk);
    }

    String exportDay(int day, @Nullable Disk checkpointDisk) {
        return exportDay(writeJournal(), day, checkpointDisk);
    }

    static String exportDay(List<GroupJournal> journals, int day, @Nullable Disk checkpointDisk) {
        return exportTrails(ReplayedTrail.ofJournals(journals, createOptions(day, checkpointDisk)), TrailFilter.ALL);
    }

    List<OrderHistory> findHistories(int day, @Nullable Disk checkpointDisk, long clientOrderId) {
        return new ReplayedTrail(writeJournal().get(0), createOptions(day, checkpointDisk))
                .findHistories(1, clientOrderId);
    }

    static String exportTrails(List<Trail> trails, TrailFilter filter) {
        StringWriter text = new StringWriter();
        try (CsvWriter csv = new CsvWriter(text, TrailExport.COLUMNS)) {
            TrailExport.writeRows(trails, filter, csv);
        }
        return text.toString();
    }

    static ReplayOptions createOptions(int tradingDay, @Nullable Disk checkpointDisk) {
        return new ReplayOptions(
                tradingDay, new MemoryDisk(), checkpointDisk, EventStoreOptions.small(), (journal, index) -> {});
    }

    private void addLogon() {
        addEntry(
                new LogonEntryEncoder().wrap(body, 0).epoch(epoch).strategyId(1).instanceId(++logonNumber));
    }

    private static void syncJournal(Storage storage, CachedNanoClock clock) {
        Agent agents = new CompositeAgent(
                storage.getWriterAgent(), storage.getArchiveAgent(), new CompositeAgent(storage.getBackgroundAgents()));
        while (!storage.getJournal().isSynced()) {
            clock.advance(TimeUnit.MILLISECONDS.toNanos(10));
            assertDoesNotThrow(agents::doWork);
        }
    }
}
