package com.rakestone.bench.load;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Executor;
import net.openhft.affinity.Affinity;

/**
 * Restricts strategy processes to a subset of the CPUs. The kernel otherwise often wakes a strategy on the CPU of the
 * gateway thread that wrote to it, and preempts that thread. See journal/load-generator.md.
 */
public record StrategyAffinity(OptionalInt journalCpu) implements Executor {
    private static final double CPU_SHARE = 0.45;

    public List<Integer> listCpus() {
        List<Integer> cpuIndexes = new ArrayList<>();
        execute(() -> Affinity.getAffinity().stream().forEach(cpuIndexes::add));
        return cpuIndexes;
    }

    /** The threads and processes that {@code starter} starts inherit the subset, which avoids {@code journalCpu}. */
    @Override
    public void execute(Runnable starter) {
        BitSet allowedCpus = Affinity.getAffinity();
        if (allowedCpus.cardinality() < 2) {
            starter.run();
            return;
        }
        Affinity.setAffinity(allowedCpus.stream()
                .filter(cpuIndex -> !journalCpu.equals(OptionalInt.of(cpuIndex)))
                .limit(Math.round(allowedCpus.cardinality() * CPU_SHARE))
                .collect(BitSet::new, BitSet::set, BitSet::or));
        try {
            starter.run();
        } finally {
            Affinity.setAffinity(allowedCpus);
        }
    }
}
