package com.rakestone.bench.load;

import java.util.BitSet;
import java.util.OptionalInt;
import java.util.function.Supplier;
import net.openhft.affinity.Affinity;

/**
 * Restricts strategy processes to a subset of the CPUs. The kernel otherwise often wakes a strategy on the CPU of the
 * gateway thread that wrote to it, and preempts that thread. See journal/load-generator.md.
 */
public final class StrategyAffinity {
    private static final double CPU_SHARE = 0.45;

    private StrategyAffinity() {}

    /** The threads and processes that {@code starter} starts inherit the subset, which avoids {@code journalCpu}. */
    public static <T> T startRestricted(OptionalInt journalCpu, Supplier<T> starter) {
        BitSet allowedCpus = Affinity.getAffinity();
        if (allowedCpus.cardinality() < 2) {
            return starter.get();
        }
        Affinity.setAffinity(allowedCpus.stream()
                .filter(cpuIndex -> !journalCpu.equals(OptionalInt.of(cpuIndex)))
                .limit(Math.round(allowedCpus.cardinality() * CPU_SHARE))
                .collect(BitSet::new, BitSet::set, BitSet::or));
        try {
            return starter.get();
        } finally {
            Affinity.setAffinity(allowedCpus);
        }
    }
}
