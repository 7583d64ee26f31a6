package com.rakestone.eventstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.storage.memory.MemoryDisk;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.CachedNanoClock;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

class IndexMemoryTest {
    private static final int SLOT_COUNT = 1 << 18;

    private final EventStoreContext context = new EventStoreContext(
            new MemoryDisk(),
            name -> {},
            new CachedNanoClock(),
            new EventStoreOptions(4096, 16, 2, 1024, 1024, SLOT_COUNT));
    private final StoreResources resources = new StoreResources(context);
    private final SecondaryIndex index = new SecondaryIndex(resources);

    @Test
    void clusteredHashesDoNotFillAMemtable() {
        for (int i = 1; i <= 2000; i++) {
            index.addEntry(IdHash.MAX_VALUE - i, i);
        }

        assertThat(index.getMemtables()).hasSize(1);
    }

    @Test
    void daysWithFewEntriesAllocateNoMemtable() {
        for (int day = 1; day <= 10; day++) {
            index.addEntry(day, day);
            index.discardEntries();
        }

        assertThat(index.getMemtables()).hasSize(1);
    }

    @Test
    void writerThatRespectsTheCapacityAllocatesNoMemtable() {
        Set<Memtable> memtables = new HashSet<>();
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 1; i <= 5 * SLOT_COUNT; i++) {
            while (!index.hasCapacity()) {
                index.runBackgroundStep();
                resources.readers.runDueActions();
            }
            index.addEntry(random.nextLong(IdHash.MAX_VALUE), i);
            if (i == SLOT_COUNT / 4) {
                index.runAfterFlush(() -> {});
            }
            memtables.addAll(index.getMemtables());
        }

        assertThat(memtables).hasSize(3);
    }

    @Test
    void clusteredAndRepeatedHashesAreFlushedInOrder() {
        int entryCount = 20_000;
        for (int i = 0; i < entryCount; i++) {
            index.addEntry(IdHash.MAX_VALUE - i / 2, i + 1);
        }
        index.runAfterFlush(() -> {});
        while (index.runBackgroundStep()) {}
        PageLog log = new PageLog(resources.options);
        PageLoader loader = new PageLoader(resources, log, new PageLogFiles(resources, log), PageLoader.Mode.READ_ONCE);

        for (int i = 0; i < entryCount; i += 998) {
            LongArrayList sequences = new LongArrayList();
            long readCount = loader.getDiskReadCount();
            index.runSet
                    .getRuns()
                    .get(0)
                    .collectSequences(
                            IdHash.MAX_VALUE - i / 2,
                            FilterBlock.UNKNOWN_INDEX,
                            loader,
                            resources.createPage(),
                            sequences);

            assertThat(sequences.toLongArray()).containsExactly(i + 1, i + 2);
            assertThat(loader.getDiskReadCount() - readCount).isLessThan(14);
        }
    }

    @Test
    void closedStoreRetainsNoLargeBuffer() {
        EventStore store = EventStore.openEmpty(context);
        long openBytes = countArrayBytes(store, Collections.newSetFromMap(new IdentityHashMap<>()));
        store.close();

        assertThat(countArrayBytes(store, Collections.newSetFromMap(new IdentityHashMap<>())))
                .isLessThan(openBytes / 20);
    }

    /** Sums the arrays that {@code value} reaches through this package's objects and through collections. */
    private static long countArrayBytes(@Nullable Object value, Set<Object> visited) {
        if (value == null || !visited.add(value)) {
            return 0;
        } else if (value instanceof byte[] bytes) {
            return bytes.length;
        } else if (value instanceof long[] words) {
            return (long) Long.BYTES * words.length;
        } else if (value instanceof AtomicLongArray words) {
            return (long) Long.BYTES * words.length();
        } else if (value instanceof AtomicReference<?> reference) {
            return countArrayBytes(reference.get(), visited);
        } else if (value instanceof List<?> elements) {
            return elements.stream()
                    .mapToLong(element -> countArrayBytes(element, visited))
                    .sum();
        }
        return Arrays.stream(value.getClass().getDeclaredFields())
                .filter(field -> field.getDeclaringClass().getPackage().equals(EventStore.class.getPackage()))
                .mapToLong(field -> countArrayBytes(
                        ReflectionSupport.tryToReadFieldValue(field, value)
                                .toOptional()
                                .orElse(null),
                        visited))
                .sum();
    }
}
