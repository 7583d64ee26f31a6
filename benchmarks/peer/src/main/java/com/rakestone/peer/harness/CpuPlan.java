package com.rakestone.peer.harness;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.ThreadFactory;
import net.openhft.affinity.Affinity;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.YieldingIdleStrategy;

/**
 * The CPU of each polling thread of all processes. A thread that is not in {@code cpuByThread} sleeps when idle.
 *
 * @param cpuByThread the CPU indexes apply only to {@link Threading#PINNED}
 * @param unreservedCpus the CPUs of the compiler, the garbage collector and every other unpinned thread
 */
public record CpuPlan(Threading threading, Map<String, Integer> cpuByThread, List<Integer> unreservedCpus) {
    private static final List<String> SYNC_THREADS = List.of("sync-0", "sync-1", "sync-2");

    /**
     * Reserves one CPU for each element of {@code threadGroups} and for each replica's sync thread, from the highest
     * allowed CPU down, because the gateway's benchmark gives its strategies the lowest.
     *
     * @param syncCpu if present, all sync threads share it
     */
    static CpuPlan create(
            Threading threading, List<List<String>> threadGroups, OptionalInt syncCpu, BitSet allowedCpus) {
        BitSet freeCpus = (BitSet) allowedCpus.clone();
        Map<String, Integer> cpuByThread = new TreeMap<>();
        List<List<String>> groups = new ArrayList<>(threadGroups);
        if (syncCpu.isPresent()) {
            freeCpus.clear(syncCpu.getAsInt());
            SYNC_THREADS.forEach(name -> cpuByThread.put(name, syncCpu.getAsInt()));
        } else {
            groups.addAll(0, SYNC_THREADS.stream().map(List::of).toList());
        }
        for (List<String> group : groups) {
            int cpuIndex = Math.max(0, freeCpus.length() - 1);
            freeCpus.clear(cpuIndex);
            group.forEach(name -> cpuByThread.put(name, cpuIndex));
        }
        return new CpuPlan(threading, cpuByThread, freeCpus.stream().boxed().toList());
    }

    /** Pins the calling thread. */
    public void pinThread(String threadName) {
        Integer cpuIndex = cpuByThread.get(threadName);
        if (threading == Threading.PINNED && cpuIndex != null) {
            Affinity.setAffinity(cpuIndex);
            if (Affinity.getCpu() != cpuIndex) {
                throw new IllegalStateException("cannot pin a thread to CPU " + cpuIndex + "; use --threading shared");
            }
        }
    }

    public ThreadFactory createThreadFactory(String threadName) {
        return task -> new Thread(() -> {
            pinThread(threadName);
            task.run();
        });
    }

    public IdleStrategy createIdleStrategy(String threadName) {
        if (threading == Threading.SHARED || !cpuByThread.containsKey(threadName)) {
            return new BackoffIdleStrategy();
        }
        return hasExclusiveCpu(threadName) ? BusySpinIdleStrategy.INSTANCE : YieldingIdleStrategy.INSTANCE;
    }

    public boolean hasExclusiveCpu(String threadName) {
        return threading == Threading.PINNED
                && Collections.frequency(cpuByThread.values(), cpuByThread.get(threadName)) == 1;
    }

    /** If the sync threads share a CPU, a second thread keeps it from idling during a sync, as in the gateway. */
    public ThreadFactory createSyncThreadFactory(int replicaIndex) {
        String threadName = SYNC_THREADS.get(replicaIndex);
        ThreadFactory factory = createThreadFactory(threadName);
        if (threading == Threading.PINNED && !hasExclusiveCpu(threadName)) {
            factory.newThread(() -> {
                        while (true) {
                            YieldingIdleStrategy.INSTANCE.idle();
                        }
                    })
                    .start();
        }
        return factory;
    }

    public IdleStrategy createSyncIdleStrategy(int replicaIndex) {
        return createIdleStrategy(SYNC_THREADS.get(replicaIndex));
    }
}
