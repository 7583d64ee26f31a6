package com.rakestone.bench;

import com.rakestone.bench.cluster.ClusterOptions;
import com.rakestone.bench.fault.FaultSchedule;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GatewaySettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * The parameters of a {@link Bench} run.
 *
 * @param strategyAffinity whether the strategy processes are restricted to a subset of the CPUs
 * @param nodeAffinity whether the order path and the venues get their own CPUs, if the host has enough
 * @param dataDirectory the parent of the cluster's temporary directory, which selects the disk that is measured
 * @param scheduleFactory creates the faults, once the cluster's groups and venues are known
 * @param replayTimes when, after time 0, an observer starts to replay the busiest strategy's events
 * @param heapEstimator returns the bytes of heap that a cluster's gateways need
 */
public record BenchOptions(
        RunOptions run,
        ClusterOptions cluster,
        GatewaySettings.Toggle strategyAffinity,
        GatewaySettings.Toggle nodeAffinity,
        Path dataDirectory,
        Function<ClusterConfiguration, FaultSchedule> scheduleFactory,
        List<Duration> replayTimes,
        ToLongFunction<ClusterConfiguration> heapEstimator) {}
