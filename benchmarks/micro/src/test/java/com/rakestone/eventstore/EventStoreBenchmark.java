package com.rakestone.eventstore;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.IoUtil;
import org.agrona.concurrent.AgentRunner;
import org.agrona.concurrent.SleepingMillisIdleStrategy;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/** A filled store in java.io.tmpdir. A request is one lookup, its outcome and one venue report. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
public class EventStoreBenchmark {
    private static final int DAY = StoreFixture.FIRST_DAY;
    private static final int STRATEGY_COUNT = 60;

    @Param({"INCREASING", "RANDOM"})
    public String idPatternName;

    @Param("5000000")
    public long storedRequestCount;

    /** The IDs of the least busy strategy. */
    private final List<Long> storedIds = new ArrayList<>();

    private final RandomGenerator random = new SplittableRandom(1);
    private final long[] lastSequences = new long[STRATEGY_COUNT + 1];
    private final Event event = new Event();
    private EventStore store;
    private long journalIndex;

    private Path directory;
    private IdPattern idPattern;
    private AgentRunner runner;
    private OutcomeLookup lookup;

    @Setup
    public void fillStore() throws IOException {
        idPattern = IdPattern.valueOf(idPatternName);
        directory = Files.createTempDirectory("rakestone-events");
        Disk disk = FileSystemDisk.create(directory);
        store = EventStore.openEmpty(
                new EventStoreContext(disk, disk::delete, System::nanoTime, EventStoreOptions.defaults()));
        store.startDay(DAY);
        runner = new AgentRunner(new SleepingMillisIdleStrategy(1), Throwable::printStackTrace, null, store.getAgent());
        AgentRunner.startOnThread(runner);
        for (long count = 0; count < storedRequestCount; count++) {
            applyRequest();
        }
        replayEvents(replayed -> {
            if (replayed.isOutcome()) {
                storedIds.add(replayed.clientOrderId);
            }
        });
        lookup = store.createLookup();
    }

    @TearDown
    public void deleteStore() {
        runner.close();
        store.close();
        IoUtil.delete(directory.toFile(), false);
    }

    /** JMH reports the time per event. */
    @State(Scope.Thread)
    @AuxCounters
    public static class ReplayCounter {
        public long eventCount;
    }

    @Benchmark
    public void replayLeastBusyStrategy(ReplayCounter counter) {
        replayEvents(replayed -> counter.eventCount++);
    }

    @Benchmark
    public void findOldOutcome() {
        long clientOrderId = storedIds.get(random.nextInt(storedIds.size()));
        if (lookup.findOutcome(DAY, STRATEGY_COUNT, clientOrderId, event) != ~clientOrderId) {
            throw new IllegalStateException("Wrong fingerprint for clientOrderId=" + clientOrderId);
        }
    }

    @Benchmark
    public void applyRequest() {
        while (!store.hasCapacity()) {
            LockSupport.parkNanos(50_000);
        }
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

    private void replayEvents(Consumer<Event> consumer) {
        EventReader reader = store.createReader();
        for (long sequence = 1; sequence <= lastSequences[STRATEGY_COUNT]; ) {
            sequence += reader.read(DAY, STRATEGY_COUNT, sequence, Integer.MAX_VALUE, consumer);
        }
    }
}
