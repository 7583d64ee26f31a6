package com.rakestone.bench;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import net.openhft.affinity.Affinity;
import net.openhft.affinity.impl.LinuxHelper;

/** Gives the highest CPUs to the order path of one group and to the venues' trading threads. See journal/cpu-placement.md. */
record NodeAffinity(List<Integer> orderPathCpus, List<Integer> venueCpus) {
    /** Three sequencers, and the primary's engine, venue, event and four strategy threads. */
    private static final int ORDER_PATH_CPU_COUNT = 10;

    /** Returns nothing unless over half of the CPUs remain for the strategies and all other threads. */
    static Optional<NodeAffinity> planCpus(OptionalInt journalCpu, int venueCount) {
        List<Integer> cpus = Affinity.getAffinity().stream()
                .filter(cpuIndex -> !journalCpu.equals(OptionalInt.of(cpuIndex)))
                .boxed()
                .toList();
        int orderPathStart = cpus.size() - ORDER_PATH_CPU_COUNT;
        int venueStart = orderPathStart - venueCount;
        return venueStart > cpus.size() / 2
                ? Optional.of(new NodeAffinity(
                        cpus.subList(orderPathStart, cpus.size()), cpus.subList(venueStart, orderPathStart)))
                : Optional.empty();
    }

    void pinVenues(List<Long> processIds) {
        BitSet backgroundCpus = Affinity.getAffinity();
        orderPathCpus.forEach(backgroundCpus::clear);
        venueCpus.forEach(backgroundCpus::clear);
        for (int index = 0; index < processIds.size(); index++) {
            BitSet ownCpu = new BitSet();
            ownCpu.set(venueCpus.get(index));
            for (File thread :
                    Objects.requireNonNull(new File("/proc/" + processIds.get(index) + "/task").listFiles())) {
                try {
                    boolean isTradingThread =
                            Files.readString(thread.toPath().resolve("comm")).equals("venue\n");
                    LinuxHelper.sched_setaffinity(
                            Integer.parseInt(thread.getName()), isTradingThread ? ownCpu : backgroundCpus);
                } catch (IOException | IllegalStateException failure) {
                    if (thread.exists()) {
                        throw new IllegalStateException("cannot set the CPUs of " + thread, failure);
                    }
                }
            }
        }
    }
}
