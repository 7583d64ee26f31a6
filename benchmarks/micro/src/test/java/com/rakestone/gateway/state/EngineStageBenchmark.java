package com.rakestone.gateway.state;

import com.rakestone.engine.Engine;
import com.rakestone.engine.RecordedJournal;
import com.rakestone.engine.ReplayTotals;
import com.rakestone.engine.SyntheticJournal;
import com.rakestone.engine.SyntheticProtocol;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.EventStoreContext;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.gateway.events.EventAgent;
import com.rakestone.gateway.events.OutputMessage;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.journal.Batch;
import com.rakestone.transport.TransportContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.agrona.IoUtil;
import org.agrona.concurrent.AgentRunner;
import org.agrona.concurrent.SleepingMillisIdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** Replays a journal through the engine and event stages, without sockets. The event store is in java.io.tmpdir. */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 2)
@Measurement(iterations = 6)
@Fork(value = 1, jvmArgsAppend = "-Xmx3g")
public class EngineStageBenchmark {

    /** What one sync commits at the peak rate: about 130 entries. */
    private static final int COMMIT_LENGTH = 7 << 10;

    private static final int QUEUE_CAPACITY = 512 << 10;
    private static final int SESSION_COUNT = 4;

    /** A replica's data directory whose journal or archives start at index 1; empty for a {@link SyntheticJournal}. */
    @Param("")
    public String dataDirectory = "";

    @Param("2500000")
    public int journalEntryCount;

    @Param("20000")
    public int workingOrderCount;

    @Param("false")
    public boolean hasRandomIds;

    private final TransportContext transport = TransportContext.createTcp();
    private final long[] lastSentNumbers = new long[SESSION_COUNT];
    private final long[] requestRecord = RequestRecord.allocateRecords(1);
    private final Batch batch = new Batch();
    private final BatchWindow window = new BatchWindow(Batch.MAX_LENGTH);
    private UnsafeBuffer journal;
    private StageChannels channels;
    private Path eventDirectory;
    private EventStore eventStore;
    private AgentRunner historyRunner;
    private EventAgent eventStage;
    private Engine engine;
    private VenueQueue[] venueQueues;

    @Setup
    public void prepareJournal() {
        journal = dataDirectory.isEmpty()
                ? SyntheticJournal.generateBatches(
                        journalEntryCount, workingOrderCount, hasRandomIds, SyntheticProtocol.SIMULATED)
                : RecordedJournal.loadBatches(Path.of(dataDirectory));
    }

    @Setup(Level.Iteration)
    public void createStages() throws IOException {
        eventDirectory = Files.createTempDirectory("rakestone-events");
        Disk disk = new FileSystemDisk(eventDirectory);
        eventStore = EventStore.openEmpty(
                new EventStoreContext(disk, disk::delete, System::nanoTime, EventStoreOptions.defaults()));
        historyRunner = new AgentRunner(
                new SleepingMillisIdleStrategy(1), Throwable::printStackTrace, null, eventStore.getAgent());
        AgentRunner.startOnThread(historyRunner);
        channels = StageChannels.create(2, 1, QUEUE_CAPACITY, Batch.MAX_LENGTH, (stage, index) -> () -> {});
        eventStage = new EventAgent(channels, 16_384, (stage, index) -> () -> {});
        OutputRouter router = new OutputRouter(eventStage.getQueue(), TestVenueFeeds.createFeed(transport, channels));
        eventStage.getQueue().appendMessage(new OutputMessage.SnapshotInstalled(eventStore));
        eventStage.getQueue().appendMessage(new OutputMessage.BecamePrimary(1));
        engine = new Engine(Capacities.DEFAULTS, eventStore, router);
        venueQueues = IntStream.rangeClosed(1, SESSION_COUNT)
                .mapToObj(engine::getVenueQueue)
                .toArray(VenueQueue[]::new);
        Arrays.fill(lastSentNumbers, 0);
        // Write barriers cost more on old objects, and a gateway's objects are old.
        System.gc();
    }

    @TearDown(Level.Iteration)
    public void deleteEventStore() {
        historyRunner.close();
        eventStore.close();
        IoUtil.delete(eventDirectory.toFile(), false);
    }

    @Benchmark
    public void replayJournal(ReplayTotals totals) {
        totals.startTimer();
        for (int offset = 0; offset < journal.capacity(); offset = runDutyCycle(offset)) {
            while (!eventStore.hasCapacity()) {
                LockSupport.parkNanos(100_000);
            }
        }
        totals.stopTimer(engine.getAppliedIndex());
    }

    /** Reads the journal in place of the queue, whose producer is another thread. Returns the next offset. */
    private int fillWindow(int firstOffset) {
        window.fillFrom(channels.engine().commits, false);
        int offset = firstOffset;
        while (offset < journal.capacity()
                && window.onFrame(
                        0, journal, offset, batch.wrap(journal, offset).getLength())) {
            offset += batch.getLength();
        }
        return offset;
    }

    private void applyBatch(Batch next) {
        engine.beginBatch(next.getEpoch(), next.getJournalTimeNs(), next.getWallClockTimeNs());
        int offset = next.getEntriesOffset();
        engine.applyEntries(next.getFirstIndex(), next.getBuffer().byteArray(), offset, next.getEndOffset() - offset);
    }

    private int runDutyCycle(int firstOffset) {
        int offset = firstOffset;
        while (offset < Math.min(firstOffset + COMMIT_LENGTH, journal.capacity())) {
            offset = fillWindow(offset);
            window.prefetchEntries(engine.getPrefetcher());
            while (window.hasNextBatch()) {
                applyBatch(window.takeNextBatch());
            }
        }
        eventStage.drainOutput();
        for (int index = 0; index < channels.strategies().list().size(); index++) {
            channels.strategies()
                    .getChannel(index)
                    .notifications
                    .poll((epoch, buffer, start, end) -> end, Integer.MAX_VALUE);
        }
        for (int index = 0; index < SESSION_COUNT; index++) {
            encodeRequests(index);
        }
        return offset;
    }

    private void encodeRequests(int sessionIndex) {
        VenueQueue queue = venueQueues[sessionIndex];
        long number;
        while ((number = queue.findNextRequestNumber(lastSentNumbers[sessionIndex])) != VenueQueue.NO_REQUEST) {
            queue.copyRequest(number, requestRecord, 0);
            lastSentNumbers[sessionIndex] = number;
        }
    }
}
