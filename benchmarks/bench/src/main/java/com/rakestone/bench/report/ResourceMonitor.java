package com.rakestone.bench.report;

import com.rakestone.bench.cluster.BenchCluster;
import com.rakestone.bench.cluster.GatewayNode;
import com.rakestone.bench.stage.GatewayRecording;
import com.rakestone.supervisor.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Samples the CPU time, memory and disk writes of every process of a run. One thread uses it. */
public final class ResourceMonitor {
    private static final int STEAL_FIELD_INDEX = 8;
    private static final long MS_PER_CLOCK_TICK = 10;

    private final List<NodeUsage> gateways;
    private final Map<String, List<NodeUsage>> nodesByKind = new LinkedHashMap<>();
    private final long startTimeNs = System.nanoTime();
    private final List<Long> stealMsSeries = new ArrayList<>();
    private long lastSampleTimeNs;
    private long lastStealMs = readStealMs();

    public ResourceMonitor(BenchCluster cluster, List<ProcessHandle> strategyProcesses) {
        gateways = trackNodes(
                cluster.getGateways().stream().map(GatewayNode::getNode).toList());
        gateways.forEach(NodeUsage::sampleThreads);
        nodesByKind.put("gateways", gateways);
        nodesByKind.put("venues", trackNodes(cluster.getVenues()));
        nodesByKind.put("strategies", trackProcesses(strategyProcesses));
        nodesByKind.put("bench", trackProcesses(List.of(ProcessHandle.current())));
    }

    /** Takes the samples of one second. */
    public void addSamples() {
        nodesByKind.values().forEach(nodes -> nodes.forEach(NodeUsage::addSample));
        gateways.forEach(NodeUsage::sampleThreads);
        lastSampleTimeNs = System.nanoTime();
        long stealMs = readStealMs();
        stealMsSeries.add(stealMs - lastStealMs);
        lastStealMs = stealMs;
    }

    /** {@code recordings} has the order of the cluster's gateways. */
    ResourceReport createReport(long requestCount, List<GatewayRecording> recordings) {
        double elapsedNs = (double) (lastSampleTimeNs - startTimeNs);
        Map<String, List<Long>> anonymousMib = new LinkedHashMap<>();
        gateways.forEach(gateway -> anonymousMib.put(gateway.name, gateway.anonymousMibSeries));
        return new ResourceReport(
                gateways.stream().mapToLong(gateway -> gateway.peakRssMib).max().orElseThrow(),
                NumberFormatter.round(gateways.stream()
                                .mapToLong(gateway -> gateway.cpuTimeNs)
                                .max()
                                .orElseThrow()
                        / elapsedNs),
                sumByKind(node -> node.cpuTimeNs / elapsedNs),
                sumByKind(node -> (double) node.writtenBytes / requestCount),
                anonymousMib,
                stealMsSeries,
                IntStream.range(0, gateways.size())
                        .mapToObj(index -> GatewayReport.create(recordings.get(index), gateways.get(index), elapsedNs))
                        .toList());
    }

    private static long readStealMs() {
        try {
            return Long.parseLong(Files.readString(Path.of("/proc/stat")).split("\\s+", -1)[STEAL_FIELD_INDEX])
                    * MS_PER_CLOCK_TICK;
        } catch (IOException notLinux) {
            return 0;
        }
    }

    private Map<String, Double> sumByKind(ToDoubleFunction<NodeUsage> figure) {
        Map<String, Double> sums = new LinkedHashMap<>();
        nodesByKind.forEach((kind, nodes) -> sums.put(
                kind, NumberFormatter.round(nodes.stream().mapToDouble(figure).sum())));
        return sums;
    }

    private static List<NodeUsage> trackNodes(List<LocalNode> nodes) {
        return nodes.stream()
                .map(node -> new NodeUsage(node.getName(), node::findProcess))
                .toList();
    }

    private static List<NodeUsage> trackProcesses(List<ProcessHandle> processes) {
        return processes.stream()
                .map(process -> new NodeUsage("process " + process.pid(), () -> Optional.of(process)))
                .toList();
    }
}
