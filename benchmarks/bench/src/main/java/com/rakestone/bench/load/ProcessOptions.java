package com.rakestone.bench.load;

import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.support.Partitions;
import com.rakestone.bench.support.Ranges;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GatewaySettings;
import com.rakestone.supervisor.JavaCommand;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * How strategies are spread over processes and threads.
 *
 * @param processCount 0 derives it from the core count
 * @param threadsPerProcess 0 derives it from the core count
 */
public record ProcessOptions(
        int processCount, int threadsPerProcess, GatewaySettings.Toggle spin, List<String> jvmOptions) {
    public static final ProcessOptions DEFAULTS = new ProcessOptions(0, 0, GatewaySettings.Toggle.AUTO, List.of());

    /** A system property of the strategy processes. It replaces QuickFIX/J with the {@link LeanInitiator}. */
    public static final String LEAN_INITIATOR_PROPERTY = "rakestone.bench.leanInitiator";

    /** The other cores are left to the gateways and venues of a local cluster. */
    private static final int CORES_PER_THREAD = 5;

    private static final int CORES_PER_PROCESS = 16;
    private static final int MIN_CORES_TO_SPIN = 16;
    private static final int MAX_THREADS_PER_PROCESS = 256;

    public ProcessOptions {
        Ranges.requireInRange("--strategy-processes", processCount, 0, ClusterConfiguration.MAX_ID);
        Ranges.requireInRange("--strategy-threads", threadsPerProcess, 0, MAX_THREADS_PER_PROCESS);
    }

    /** Returns whether there are more processes than the cores that a local cluster leaves for spinning threads. */
    public boolean isOversubscribed(int coreCount) {
        return coreCount >= MIN_CORES_TO_SPIN && processCount > coreCount / CORES_PER_THREAD;
    }

    /** The optimizing compilers of many processes would run for seconds after time 0. See journal/load-generator.md. */
    List<String> buildJvmOptions(int coreCount) {
        List<String> options = new ArrayList<>(JavaCommand.readOptions("participant.jvm.options"));
        if (isOversubscribed(coreCount)) {
            options.add("-XX:TieredStopAtLevel=1");
        }
        options.addAll(jvmOptions);
        return options;
    }

    /** Returns one job per process, with the requests balanced over all threads. */
    List<StrategyJob> planJobs(TraceSummary trace, Path configurationFile, int coreCount) {
        int processes = processCount > 0 ? processCount : Math.max(1, coreCount / CORES_PER_PROCESS);
        int threadBudget = coreCount / CORES_PER_THREAD;
        int threadCount =
                processes * (threadsPerProcess > 0 ? threadsPerProcess : Math.max(1, threadBudget / processes));
        List<List<TraceSummary.Strategy>> threads =
                Partitions.balanceItems(trace.strategies(), TraceSummary.Strategy::requestCount, threadCount);
        boolean hasSpareCores = coreCount >= MIN_CORES_TO_SPIN && threads.size() <= threadBudget;
        boolean isSpinning = spin == GatewaySettings.Toggle.AUTO ? hasSpareCores : spin == GatewaySettings.Toggle.ON;
        return Partitions.balanceItems(threads, thread -> 1, processes).stream()
                .map(processThreads -> new StrategyJob(
                        configurationFile.toAbsolutePath().toString(),
                        processThreads,
                        isSpinning,
                        trace.names(),
                        trace.durationUs()))
                .toList();
    }
}
