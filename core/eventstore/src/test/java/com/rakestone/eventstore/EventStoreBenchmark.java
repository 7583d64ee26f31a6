package com.rakestone.eventstore;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.snapshot.DerivedFile;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.AgentRunner;
import org.agrona.concurrent.SleepingMillisIdleStrategy;

/**
 * Measures the store on a real disk. Arguments: an empty directory, {@code INCREASING} or {@code RANDOM}, the request
 * count, and the highest rate in requests per second. A request is one lookup, its outcome and one venue report.
 */
final class EventStoreBenchmark {
    private static final int DAY = StoreFixture.FIRST_DAY;
    private static final int STRATEGY_COUNT = 60;
    private static final int BATCH_REQUEST_COUNT = 500;
    private static final int INTERVAL_COUNT = 5;
    private static final int SAMPLE_COUNT = 1_000;
    private static final double NANOS_PER_SECOND = 1e9;

    private final EventStoreContext context;
    private final IdPattern idPattern;
    private final RandomGenerator random = new SplittableRandom(1);
    private final long[] lastSequences = new long[STRATEGY_COUNT + 1];
    private final Event event = new Event();
    private EventStore store;
    private long journalIndex;

    private EventStoreBenchmark(Disk disk, IdPattern idPattern) {
        this.idPattern = idPattern;
        context = new EventStoreContext(disk, disk::delete, System::nanoTime, EventStoreOptions.defaults());
        store = EventStore.openEmpty(context);
        store.startDay(DAY);
    }

    public static void main(String[] args) throws IOException {
        EventStoreBenchmark benchmark =
                new EventStoreBenchmark(FileSystemDisk.create(Path.of(args[0])), IdPattern.valueOf(args[1]));
        AgentRunner runner = new AgentRunner(
                new SleepingMillisIdleStrategy(1), Throwable::printStackTrace, null, benchmark.store.getAgent());
        AgentRunner.startOnThread(runner);
        byte[] state = {};
        for (int i = 0; i < INTERVAL_COUNT; i++) {
            benchmark.measureRequests(Long.parseLong(args[2]) / INTERVAL_COUNT, Long.parseLong(args[3]));
            state = benchmark.measureCapture();
        }
        runner.close();
        benchmark.measureOpen(state);
        benchmark.measureOldLookups(benchmark.measureReplay());
    }

    private void measureRequests(long requestCount, long maxRate) throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long allocatedBytes = -threads.getCurrentThreadAllocatedBytes();
        long startNs = System.nanoTime();
        long busyNs = 0;
        for (long count = 0; count < requestCount; count += BATCH_REQUEST_COUNT) {
            while (!store.hasCapacity() || System.nanoTime() - startNs < count * 1_000_000_000L / maxRate) {
                LockSupport.parkNanos(50_000);
            }
            busyNs -= System.nanoTime();
            for (int i = 0; i < BATCH_REQUEST_COUNT; i++) {
                applyRequest();
            }
            busyNs += System.nanoTime();
        }
        allocatedBytes += threads.getCurrentThreadAllocatedBytes();
        System.out.printf(
                "requests=%d rate=%.0f/s engine=%d ns/request allocated=%d B %s%n",
                journalIndex / 2,
                computeRate(requestCount, startNs),
                busyNs / requestCount,
                allocatedBytes,
                Files.readAllLines(Path.of("/proc/self/status")).stream()
                        .filter(line -> line.matches("Rss(Anon|File).*"))
                        .toList());
    }

    private void applyRequest() {
        double uniform = random.nextDouble();
        int strategyId = 1 + (int) (STRATEGY_COUNT * uniform * uniform);
        long clientOrderId = idPattern.generateId(lastSequences[strategyId] / 2 + 1, random);
        if (store.findOutcome(strategyId, clientOrderId, event) != EventHistory.NOT_FOUND) {
            throw new IllegalStateException("New clientOrderId=" + clientOrderId + " has an outcome");
        }
        appendEvent(strategyId, event.reset(EventType.ACKED, clientOrderId));
        int percentile = random.nextInt(100);
        event.type = EventType.ACCEPTED;
        if (percentile < 43) {
            event.type = EventType.CANCELED;
            event.reason = Reason.CANCEL_REQUESTED;
            event.clientOrderId = idPattern.generateId(clientOrderId - random.nextInt(5_000), random);
            event.quantity = 300;
        } else if (percentile < 53) {
            event.type = EventType.FILLED;
            event.quantity = 300;
            event.price = 1_234_500;
            event.executionId = journalIndex;
        }
        appendEvent(strategyId, event);
    }

    private void appendEvent(int strategyId, Event next) {
        next.sequence = ++lastSequences[strategyId];
        // Interleaves the two events of a request with other strategies' entries, at 400,000 entries a second.
        next.journalIndex = ++journalIndex + (next.isOutcome() ? 0 : STRATEGY_COUNT);
        next.journalTimeNs = 2_500 * next.journalIndex;
        store.append(strategyId, next, ~next.clientOrderId);
    }

    private byte[] measureCapture() {
        long startNs = System.nanoTime();
        try (EventStoreCapture capture = store.capture()) {
            long captureNs = System.nanoTime() - startNs;
            while (!capture.isWritten()) {
                LockSupport.parkNanos(1_000_000);
            }
            long fileBytes =
                    capture.getFiles().stream().mapToLong(DerivedFile::length).sum();
            System.out.printf(
                    "capture=%d us state=%d B files=%d disk=%.1f B/request%n",
                    captureNs / 1_000,
                    capture.getState().length,
                    capture.getFiles().size(),
                    2.0 * (double) fileBytes / (double) journalIndex);
            return capture.getState();
        }
    }

    private void measureOpen(byte[] state) {
        store.close();
        long startNs = System.nanoTime();
        store = EventStore.open(context, state);
        System.out.printf("open=%d ms%n", (System.nanoTime() - startNs) / 1_000_000);
    }

    /** Replays the least busy strategy, and returns a sample of its IDs. */
    private List<Long> measureReplay() {
        EventReader reader = store.createReader();
        long eventCount = lastSequences[STRATEGY_COUNT];
        List<Long> sampledIds = new ArrayList<>();
        long startNs = System.nanoTime();
        for (long sequence = 1; sequence <= eventCount; ) {
            sequence += reader.read(DAY, STRATEGY_COUNT, sequence, Integer.MAX_VALUE, replayed -> {
                if (replayed.isOutcome() && random.nextLong(eventCount / 2) < SAMPLE_COUNT) {
                    sampledIds.add(replayed.clientOrderId);
                }
            });
        }
        System.out.printf("replay=%.0f events/s%n", computeRate(eventCount, startNs));
        return sampledIds;
    }

    private void measureOldLookups(List<Long> clientOrderIds) {
        OutcomeLookup lookup = store.createLookup();
        long startNs = System.nanoTime();
        for (long clientOrderId : clientOrderIds) {
            if (lookup.findOutcome(DAY, STRATEGY_COUNT, clientOrderId, event) != ~clientOrderId) {
                throw new IllegalStateException("Wrong fingerprint for clientOrderId=" + clientOrderId);
            }
        }
        System.out.printf(
                "old lookup=%d us, %.1f reads%n",
                (System.nanoTime() - startNs) / 1_000 / clientOrderIds.size(),
                (double) lookup.getDiskReadCount() / clientOrderIds.size());
    }

    private static double computeRate(long count, long startNs) {
        return (double) count * NANOS_PER_SECOND / (double) (System.nanoTime() - startNs);
    }
}
