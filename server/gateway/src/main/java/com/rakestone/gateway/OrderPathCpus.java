package com.rakestone.gateway;

import com.rakestone.config.InvalidInputException;
import java.io.File;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import net.openhft.affinity.Affinity;
import net.openhft.affinity.impl.LinuxHelper;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements {@code gateway.order_path_cpus}: a CPU for each thread of the order path. See journal/cpu-placement.md. */
final class OrderPathCpus {
    private static final Logger LOG = LoggerFactory.getLogger(OrderPathCpus.class);

    private static final int NO_CPU = -1;

    private final List<Integer> ownCpus;
    private final Iterator<Integer> freeCpus;
    private final BitSet backgroundCpus;

    private OrderPathCpus(List<Integer> ownCpus, BitSet backgroundCpus) {
        this.ownCpus = ownCpus;
        freeCpus = ownCpus.iterator();
        this.backgroundCpus = backgroundCpus;
    }

    /** Moves every thread of this process off {@code hostCpus}, of which this gateway uses {@code ownCpus}. */
    static OrderPathCpus reserveCpus(List<Integer> hostCpus, List<Integer> ownCpus) {
        BitSet backgroundCpus = Affinity.getAffinity();
        BitSet widenedCpus = (BitSet) backgroundCpus.clone();
        // The inherited mask lacks isolated CPUs. The kernel drops those that this process really cannot use.
        hostCpus.forEach(widenedCpus::set);
        Affinity.setAffinity(widenedCpus);
        BitSet usableCpus = Affinity.getAffinity();
        Affinity.setAffinity(backgroundCpus);
        for (int cpuIndex : hostCpus) {
            if (!usableCpus.get(cpuIndex)) {
                throw new InvalidInputException(
                        "gateway.order_path_cpus has CPU " + cpuIndex + ", which this process cannot use");
            }
            backgroundCpus.clear(cpuIndex);
        }
        if (backgroundCpus.isEmpty()) {
            throw new InvalidInputException(
                    "gateway.order_path_cpus " + hostCpus + " leaves no CPU for the other threads");
        }
        restrictAllThreads(backgroundCpus);
        return new OrderPathCpus(ownCpus, backgroundCpus);
    }

    /** Later threads inherit the mask of the thread that starts them. */
    private static void restrictAllThreads(BitSet cpus) {
        for (File thread : Objects.requireNonNull(new File("/proc/self/task").listFiles())) {
            try {
                LinuxHelper.sched_setaffinity(Integer.parseInt(thread.getName()), cpus);
            } catch (IllegalStateException failure) {
                if (thread.exists()) {
                    throw failure;
                }
            }
        }
    }

    /** The threads that {@code task} starts inherit its CPU, and leave it when it ends. */
    <T> T callOnFirstCpu(Supplier<T> task) {
        if (ownCpus.isEmpty()) {
            return task.get();
        }
        Affinity.setAffinity(ownCpus.get(0));
        try {
            return task.get();
        } finally {
            restrictAllThreads(backgroundCpus);
        }
    }

    void unpinCurrentThread() {
        Affinity.setAffinity(backgroundCpus);
    }

    /**
     * Returns an agent that pins its thread to the next CPU while {@code isPrimary} is true, if a CPU is left. Otherwise the
     * thread has the first CPU, which no other replica shares, while {@code usesStandbyCpu} is true.
     */
    Optional<Agent> createPinningAgent(String threadName, BooleanSupplier isPrimary, BooleanSupplier usesStandbyCpu) {
        if (!freeCpus.hasNext()) {
            LOG.warn("gateway.order_path_cpus has no CPU left for thread {}", threadName);
            return Optional.empty();
        }
        int cpuIndex = freeCpus.next();
        int standbyCpuIndex = ownCpus.get(0);
        LOG.info("Thread {} has CPU {}", threadName, cpuIndex);
        return Optional.of(new PinningAgent(() -> {
            if (isPrimary.getAsBoolean()) {
                return cpuIndex;
            }
            return usesStandbyCpu.getAsBoolean() ? standbyCpuIndex : NO_CPU;
        }));
    }

    private final class PinningAgent implements Agent {
        private final IntSupplier cpuSelector;
        private @Nullable Thread ownThread;
        private int cpuIndex = NO_CPU;

        PinningAgent(IntSupplier cpuSelector) {
            this.cpuSelector = cpuSelector;
        }

        @Override
        public void onStart() {
            ownThread = Thread.currentThread();
        }

        /** While its thread is merged, this runs on another one, whose CPU must not change. */
        @Override
        public int doWork() {
            int selectedIndex = cpuSelector.getAsInt();
            if (selectedIndex != cpuIndex && Thread.currentThread().equals(ownThread)) {
                cpuIndex = selectedIndex;
                if (cpuIndex != NO_CPU) {
                    Affinity.setAffinity(cpuIndex);
                } else {
                    unpinCurrentThread();
                }
            }
            return 0;
        }

        @Override
        public String roleName() {
            return "pinning";
        }
    }
}
