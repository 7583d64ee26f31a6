package com.rakestone.gateway;

import com.rakestone.config.InvalidInputException;
import java.io.File;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import net.openhft.affinity.Affinity;
import net.openhft.affinity.impl.LinuxHelper;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements {@code gateway.order_path_cpus}: a CPU for each thread of the order path. See journal/cpu-placement.md. */
final class OrderPathCpus {
    private static final Logger LOG = LoggerFactory.getLogger(OrderPathCpus.class);

    private final Iterator<Integer> freeCpus;
    private final BitSet backgroundCpus;

    private OrderPathCpus(List<Integer> ownCpus, BitSet backgroundCpus) {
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

    /** Returns an agent that pins its thread to the next CPU while {@code shouldPin} is true, if a CPU is left. */
    Optional<Agent> createPinningAgent(String threadName, BooleanSupplier shouldPin) {
        if (!freeCpus.hasNext()) {
            LOG.warn("gateway.order_path_cpus has no CPU left for thread {}", threadName);
            return Optional.empty();
        }
        int cpuIndex = freeCpus.next();
        LOG.info("Thread {} has CPU {}", threadName, cpuIndex);
        return Optional.of(new PinningAgent(cpuIndex, shouldPin));
    }

    private final class PinningAgent implements Agent {
        private final int cpuIndex;
        private final BooleanSupplier shouldPin;
        private @Nullable Thread ownThread;
        private boolean isPinned;

        PinningAgent(int cpuIndex, BooleanSupplier shouldPin) {
            this.cpuIndex = cpuIndex;
            this.shouldPin = shouldPin;
        }

        @Override
        public void onStart() {
            ownThread = Thread.currentThread();
        }

        /** While its thread is merged, this runs on another one, whose CPU must not change. */
        @Override
        public int doWork() {
            if (shouldPin.getAsBoolean() != isPinned && Thread.currentThread().equals(ownThread)) {
                isPinned = !isPinned;
                if (isPinned) {
                    Affinity.setAffinity(cpuIndex);
                } else {
                    Affinity.setAffinity(backgroundCpus);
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
