package com.rakestone.gateway.state;

import com.rakestone.engine.Engine;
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
import com.rakestone.storage.journal.OfflineJournalReader;
import com.rakestone.transport.TransportContext;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.agrona.IoUtil;
import org.agrona.concurrent.AgentRunner;
import org.agrona.concurrent.SleepingMillisIdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Replays a journal through the engine and event stages, without sockets, and prints the thread's CPU time per entry.
 * The argument is a replica's data directory, or a file that the engine's SyntheticJournal wrote. The system property
 * {@code passCount} sets the number of replays. journal/engine-instruction-count.md has the command and the results.
 */
final class EngineStageBenchmark {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int MAX_JOURNAL_LENGTH = 256 << 20;
    private static final int SLICE_LENGTH = 256 << 10;

    /** What one sync commits at the peak rate: about 130 entries. */
    private static final int COMMIT_LENGTH = 7 << 10;

    private static final int QUEUE_CAPACITY = 512 << 10;
    private static final int PASS_COUNT = Integer.getInteger("passCount", 8);
    private static final int SESSION_COUNT = 4;

    private final StageChannels channels =
            StageChannels.create(2, QUEUE_CAPACITY, Batch.MAX_LENGTH, (stage, index) -> () -> {});
    private final EventStore eventStore;
    private final EventAgent eventStage = new EventAgent(channels, 16_384, (stage, index) -> () -> {});
    private final Engine engine;
    private final VenueQueue[] venueQueues;
    private final long[] lastSentNumbers = new long[SESSION_COUNT];
    private final long[] requestRecord = RequestRecord.allocateRecords(1);
    private final Batch batch = new Batch();
    private final BatchWindow window = new BatchWindow(Batch.MAX_LENGTH);
    private int batchCount;

    private EngineStageBenchmark(EventStore eventStore, TransportContext transport) {
        this.eventStore = eventStore;

        OutputRouter router = new OutputRouter(eventStage.getQueue(), TestVenueFeeds.createFeed(transport, channels));
        eventStage.getQueue().appendMessage(new OutputMessage.SnapshotInstalled(eventStore));
        eventStage.getQueue().appendMessage(new OutputMessage.BecamePrimary(1));
        engine = new Engine(Capacities.DEFAULTS, eventStore, router);
        venueQueues = IntStream.rangeClosed(1, SESSION_COUNT)
                .mapToObj(engine::getVenueQueue)
                .toArray(VenueQueue[]::new);
    }

    public static void main(String[] arguments) throws IOException {
        Path input = Path.of(arguments[0]);
        UnsafeBuffer journal = Files.isDirectory(input)
                ? loadJournal(new FileSystemDisk(input))
                : new UnsafeBuffer(
                        IoUtil.mapExistingFile(input.toFile(), "batches").load());
        TransportContext transport = TransportContext.createTcp();
        // Other processes only add time, so each slice's minimum over the passes estimates an idle machine.
        long[] minSliceTimesNs = new long[journal.capacity() / SLICE_LENGTH + 1];
        Arrays.fill(minSliceTimesNs, Long.MAX_VALUE);
        for (int pass = 0; pass < PASS_COUNT; pass++) {
            Path directory = Files.createTempDirectory("rakestone-events");
            Disk disk = new FileSystemDisk(directory);
            try (EventStore eventStore = EventStore.openEmpty(
                            new EventStoreContext(disk, disk::delete, System::nanoTime, EventStoreOptions.defaults()));
                    AgentRunner runner = new AgentRunner(
                            new SleepingMillisIdleStrategy(1),
                            Throwable::printStackTrace,
                            null,
                            eventStore.getAgent())) {
                AgentRunner.startOnThread(runner);
                new EngineStageBenchmark(eventStore, transport).measureReplay(journal, minSliceTimesNs);
            } finally {
                IoUtil.delete(directory.toFile(), false);
            }
        }
    }

    private static UnsafeBuffer loadJournal(Disk disk) {
        ByteBuffer bytes = ByteBuffer.allocateDirect(MAX_JOURNAL_LENGTH);
        OfflineJournalReader.read(disk, disk, 1, batch -> {
            batch.getBuffer().getBytes(batch.getOffset(), bytes, batch.getLength());
            return bytes.remaining() >= Batch.MAX_LENGTH;
        });
        return new UnsafeBuffer(bytes, 0, bytes.position());
    }

    private void measureReplay(UnsafeBuffer journal, long[] minSliceTimesNs) {
        // Write barriers cost more on old objects, and a gateway's objects are old.
        System.gc();
        long allocatedBytes = -THREADS.getCurrentThreadAllocatedBytes();
        long timeNs = -THREADS.getCurrentThreadCpuTime();
        for (int slice = 0, offset = 0; slice < minSliceTimesNs.length; slice++) {
            long startNs = THREADS.getCurrentThreadCpuTime();
            while (offset < Math.min((slice + 1) * SLICE_LENGTH, journal.capacity())) {
                while (!eventStore.hasCapacity()) {
                    LockSupport.parkNanos(100_000);
                }
                offset = runDutyCycle(journal, offset);
            }
            minSliceTimesNs[slice] = Math.min(minSliceTimesNs[slice], THREADS.getCurrentThreadCpuTime() - startNs);
        }
        timeNs += THREADS.getCurrentThreadCpuTime();
        allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
        long entryCount = engine.getAppliedIndex();
        System.out.printf(
                "entries=%d batches=%d allocated_bytes=%d digest=%016x ns_per_entry=%d last_tenth_ns_per_entry=%d min_ns_per_entry=%d%n",
                entryCount,
                batchCount,
                allocatedBytes,
                engine.getDigest(),
                timeNs / entryCount,
                10
                        * Arrays.stream(minSliceTimesNs)
                                .skip(9L * minSliceTimesNs.length / 10)
                                .sum()
                        / entryCount,
                Arrays.stream(minSliceTimesNs).sum() / entryCount);
    }

    /** Reads the journal in place of the queue, whose producer is another thread. Returns the next offset. */
    private int fillWindow(UnsafeBuffer journal, int firstOffset) {
        window.fillFrom(channels.engine().commits);
        int offset = firstOffset;
        while (offset < journal.capacity()
                && window.onFrame(
                        0, journal, offset, batch.wrap(journal, offset).getLength())) {
            offset += batch.getLength();
            batchCount++;
        }
        return offset;
    }

    private void applyBatch(Batch next) {
        engine.beginBatch(next.getEpoch(), next.getJournalTimeNs(), next.getWallClockTimeNs());
        int offset = next.getEntriesOffset();
        engine.applyEntries(next.getFirstIndex(), next.getBuffer().byteArray(), offset, next.getEndOffset() - offset);
    }

    private int runDutyCycle(UnsafeBuffer journal, int firstOffset) {
        int offset = firstOffset;
        while (offset < Math.min(firstOffset + COMMIT_LENGTH, journal.capacity())) {
            offset = fillWindow(journal, offset);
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
