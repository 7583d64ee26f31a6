package com.rakestone.eventstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the engine thread, the agent, a replaying reader and a lookup concurrently on real files. */
class EventStoreConcurrencyTest {
    private static final int DAY = StoreFixture.FIRST_DAY;
    private static final int EVENT_COUNT = 150_000;
    private static final int INCREASING_STRATEGY = 1;
    private static final int RANDOM_STRATEGY = 2;

    private final AtomicLong appendedSequence = new AtomicLong();
    private final AtomicLong readSequence = new AtomicLong();
    private final AtomicBoolean stopped = new AtomicBoolean();
    private final ExecutorService executor = Executors.newCachedThreadPool();

    @Test
    void readersSeeEveryAppendedEventWhilePagesSealAndRunsMerge(@TempDir Path directory) throws Exception {
        Disk disk = new FileSystemDisk(directory);
        EventStoreOptions options = new EventStoreOptions(4096, 64, 4, 16, 8, 2048);
        try (EventStore store =
                EventStore.openEmpty(new EventStoreContext(disk, disk::delete, System::nanoTime, options))) {
            store.startDay(DAY);
            appendNextEvents(store);
            EventReader reader = store.createReader();
            OutcomeLookup lookup = store.createLookup();
            RandomGenerator random = new SplittableRandom(1);
            List<Future<?>> threads = List.of(
                    startLoop(() -> appendNextEvents(store)),
                    startLoop(store.getAgent()::doWork),
                    startLoop(() -> readNextEvents(reader)),
                    startLoop(() -> findAppendedOutcome(lookup, random)));
            for (Future<?> thread : threads) {
                thread.get();
            }
        } finally {
            executor.shutdown();
        }
        assertThat(readSequence).hasValue(EVENT_COUNT);
    }

    private Future<?> startLoop(Runnable body) {
        return executor.submit(() -> {
            try {
                while (!stopped.get() && readSequence.get() < EVENT_COUNT) {
                    body.run();
                }
                return null;
            } finally {
                stopped.set(true);
            }
        });
    }

    private void appendNextEvents(EventStore store) {
        for (int i = 0; i < 100 && store.hasCapacity() && appendedSequence.get() < EVENT_COUNT; i++) {
            long sequence = appendedSequence.get() + 1;
            for (int strategyId = INCREASING_STRATEGY; strategyId <= RANDOM_STRATEGY; strategyId++) {
                Event event = new Event().reset(EventType.ACKED, computeId(strategyId, sequence));
                event.sequence = sequence;
                store.append(strategyId, event, -sequence);
            }
            appendedSequence.set(sequence);
        }
    }

    private void readNextEvents(EventReader reader) {
        boolean isBehind = readSequence.get() < appendedSequence.get();
        int count = reader.read(DAY, RANDOM_STRATEGY, readSequence.get() + 1, 1_000, event -> {
            assertThat(event.sequence).isEqualTo(readSequence.incrementAndGet());
            assertThat(event.clientOrderId).isEqualTo(computeId(RANDOM_STRATEGY, event.sequence));
        });
        assertThat(count).isGreaterThanOrEqualTo(isBehind ? 1 : 0);
    }

    private void findAppendedOutcome(OutcomeLookup lookup, RandomGenerator random) {
        long lastSequence = appendedSequence.get();
        long sequence = lastSequence - (random.nextLong(lastSequence) >> random.nextInt(16));
        int strategyId = random.nextBoolean() ? INCREASING_STRATEGY : RANDOM_STRATEGY;
        assertThat(lookup.findOutcome(DAY, strategyId, computeId(strategyId, sequence), new Event()))
                .isEqualTo(-sequence);
    }

    private static long computeId(int strategyId, long sequence) {
        return strategyId == INCREASING_STRATEGY ? sequence : IdHash.mixBits(sequence) >>> 1;
    }
}
