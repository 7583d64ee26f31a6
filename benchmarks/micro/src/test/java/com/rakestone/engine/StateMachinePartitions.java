package com.rakestone.engine;

import static com.rakestone.engine.FloorJournal.ENTRY_WORDS;
import static com.rakestone.engine.StateMachineFloor.OUTPUT_COUNT;
import static com.rakestone.engine.StateMachineFloor.OUTPUT_WORDS;
import static com.rakestone.engine.StateMachineFloor.WINDOW_WORDS;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;

/**
 * A prototype of {@link StateMachineFloor} partitioned by account behind one journal. Each partition's thread selects
 * its entries. Another thread merges their outputs into journal order, and numbers them per strategy and per session.
 * Arguments: the number of working orders, and the number of partitions, a power of two.
 */
final class StateMachinePartitions {
    private static final int COUNTER_SPACING = 16;
    private static final int SESSION_COUNT = 4;

    private final long[] entries;
    private final StateMachineFloor[] partitions;
    private final AtomicLongArray writtenCounts;
    private final AtomicLongArray mergedCounts;
    private final long[] merged = new long[OUTPUT_COUNT * OUTPUT_WORDS];

    private StateMachinePartitions(long[] entries, int partitionCount) {
        this.entries = entries;
        partitions =
                Stream.generate(StateMachineFloor::new).limit(partitionCount).toArray(StateMachineFloor[]::new);
        writtenCounts = new AtomicLongArray(partitionCount * COUNTER_SPACING);
        mergedCounts = new AtomicLongArray(partitionCount * COUNTER_SPACING);
    }

    public static void main(String[] arguments) {
        long[] entries = FloorJournal.generateEntries(Integer.parseInt(arguments[0]));
        for (int pass = 0; pass < 4; pass++) {
            StateMachinePartitions prototype = new StateMachinePartitions(entries, Integer.parseInt(arguments[1]));
            long startNs = System.nanoTime();
            for (int index = 0; index < prototype.partitions.length; index++) {
                int partition = index;
                new Thread(() -> prototype.applyPartition(partition)).start();
            }
            prototype.mergeOutputs();
            System.out.printf("ns_per_entry=%d%n", (System.nanoTime() - startNs) * ENTRY_WORDS / entries.length);
        }
    }

    private void applyPartition(int partition) {
        StateMachineFloor floor = partitions[partition];
        long[] selected = new long[WINDOW_WORDS * partitions.length];
        for (int start = 0; start < entries.length; start += selected.length) {
            int length = 0;
            for (int entry = start; entry < Math.min(entries.length, start + selected.length); entry += ENTRY_WORDS) {
                System.arraycopy(entries, entry, selected, length, ENTRY_WORDS);
                length += getPartition(entry) == partition ? ENTRY_WORDS : 0;
            }
            while (floor.outputCount + length / ENTRY_WORDS - mergedCounts.get(partition * COUNTER_SPACING)
                    > OUTPUT_COUNT) {
                Thread.onSpinWait();
            }
            floor.applyEntries(selected, 0, length);
            writtenCounts.lazySet(partition * COUNTER_SPACING, floor.outputCount);
        }
    }

    private void mergeOutputs() {
        long[][] outputs = Stream.of(partitions).map(floor -> floor.output).toArray(long[][]::new);
        long[] readCounts = new long[partitions.length];
        long[] availableCounts = new long[partitions.length];
        long[] sequences = new long[FloorJournal.ACCOUNT_COUNT];
        long[] requestNumbers = new long[SESSION_COUNT];
        for (int entry = 0; entry < entries.length; entry += ENTRY_WORDS) {
            int partition = getPartition(entry);
            while (readCounts[partition] == availableCounts[partition]) {
                mergedCounts.lazySet(partition * COUNTER_SPACING, readCounts[partition]);
                availableCounts[partition] = Math.min(
                        writtenCounts.get(partition * COUNTER_SPACING), readCounts[partition] + OUTPUT_COUNT / 8);
            }
            int offset = ((entry / ENTRY_WORDS) & (OUTPUT_COUNT - 1)) * OUTPUT_WORDS;
            System.arraycopy(
                    outputs[partition],
                    (int) (readCounts[partition]++ & (OUTPUT_COUNT - 1)) * OUTPUT_WORDS,
                    merged,
                    offset,
                    OUTPUT_WORDS);
            merged[offset + ENTRY_WORDS] = ++sequences[FloorJournal.getAccount(entries[entry])];
            merged[offset + ENTRY_WORDS + 1] = ++requestNumbers[FloorJournal.getSymbol(entries[entry]) % SESSION_COUNT];
        }
    }

    private int getPartition(int entry) {
        return FloorJournal.getAccount(entries[entry]) & (partitions.length - 1);
    }
}
