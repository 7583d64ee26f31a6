package com.rakestone.bench;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.Stream;
import net.openhft.affinity.Affinity;
import net.openhft.affinity.impl.LinuxHelper;

/** Gives the highest CPUs to the order path of one group and to the venues' trading threads. See journal/cpu-placement.md. */
record NodeAffinity(BitSet allowedCpus, List<Integer> orderPathCpus, List<Integer> venueCpus) {
    /** Three sequencers, and the primary's engine, event, two venue and three strategy threads. */
    private static final int ORDER_PATH_CPU_COUNT = 10;

    /** Further venues share these CPUs. Their threads spin, so a CPU for each would leave none for the gateways. */
    private static final int MAX_VENUE_CPU_COUNT = 5;

    /** Returns nothing unless over half of the CPUs remain for the strategies and all other threads. A QuickFIX/J venue has no trading thread, so it is not in {@code venueCount}. */
    static Optional<NodeAffinity> planCpus(OptionalInt journalCpu, int venueCount) {
        List<Integer> cpus = Affinity.getAffinity().stream()
                .filter(cpuIndex -> !journalCpu.equals(OptionalInt.of(cpuIndex)))
                .boxed()
                .toList();
        int orderPathStart = cpus.size() - ORDER_PATH_CPU_COUNT;
        int venueStart = orderPathStart - Math.min(venueCount, MAX_VENUE_CPU_COUNT);
        return venueStart > cpus.size() / 2
                ? Optional.of(new NodeAffinity(
                        Affinity.getAffinity(),
                        cpus.subList(orderPathStart, cpus.size()),
                        cpus.subList(venueStart, orderPathStart)))
                : Optional.empty();
    }

    /** The gateways have no thread for the venues' CPUs at the end of the list, so they only keep off them. */
    String formatGatewaySetting() {
        return "gateway.order_path_cpus="
                + Stream.concat(orderPathCpus.stream(), venueCpus.stream()).toList();
    }

    /** Pins the venues' trading threads, and moves their other threads and this process to the remaining CPUs. */
    void applyAffinity(List<Long> venueProcessIds) {
        BitSet backgroundCpus = (BitSet) allowedCpus.clone();
        orderPathCpus.forEach(backgroundCpus::clear);
        venueCpus.forEach(backgroundCpus::clear);
        for (int index = 0; index < venueProcessIds.size(); index++) {
            BitSet ownCpu = new BitSet();
            if (!venueCpus.isEmpty()) {
                ownCpu.set(venueCpus.get(index % venueCpus.size()));
            }
            setAffinity(venueProcessIds.get(index), name -> name.equals("venue") ? ownCpu : backgroundCpus);
        }
        setAffinity(ProcessHandle.current().pid(), name -> backgroundCpus);
    }

    void restoreOwnAffinity() {
        setAffinity(ProcessHandle.current().pid(), name -> allowedCpus);
    }

    private static void setAffinity(long processId, Function<String, BitSet> cpusByThreadName) {
        for (File thread : Objects.requireNonNull(new File("/proc/" + processId + "/task").listFiles())) {
            try {
                String name = Files.readString(thread.toPath().resolve("comm")).strip();
                LinuxHelper.sched_setaffinity(Integer.parseInt(thread.getName()), cpusByThreadName.apply(name));
            } catch (IOException | IllegalStateException failure) {
                if (thread.exists()) {
                    throw new IllegalStateException("cannot set the CPUs of " + thread, failure);
                }
            }
        }
    }
}
