package com.rakestone.peer.floor;

import com.rakestone.bench.load.StrategyAffinity;
import com.rakestone.peer.floor.FloorSettings.Role;
import com.rakestone.peer.harness.BenchmarkCommand;
import com.rakestone.peer.harness.ChildProcess;
import com.rakestone.peer.harness.LoadSettings;
import com.rakestone.peer.harness.Measurement;
import com.rakestone.peer.harness.Workspace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the one-way latency from a client, through a commit on any two of three replicas, to a sink. */
@Command(name = "floor", description = "A bare group commit: client, primary and two standbys, then a sink.")
public final class FloorCommand extends BenchmarkCommand {
    private static final int MAX_CLIENT_COUNT = 100;

    @Option(
            names = "--strategy-processes",
            defaultValue = "1",
            description = "The client processes. Several get the CPUs of bench's strategies, and no stage is timed.")
    private int clientCount;

    @Override
    protected List<List<String>> listThreadGroups() {
        Stream<String> readerNames = clientCount > 1 ? ClientSockets.READER_NAMES.stream() : Stream.empty();
        return Stream.concat(Stream.of(Role.values()).map(Role::name), readerNames)
                .map(List::of)
                .toList();
    }

    @Override
    protected int runBenchmark(LoadSettings load, Workspace workspace) throws IOException {
        requireOption(
                clientCount >= 1 && clientCount <= Math.min(MAX_CLIENT_COUNT, load.rate()),
                "--strategy-processes " + clientCount + " must be from 1 to " + MAX_CLIENT_COUNT
                        + ", and at most --rate");
        List<ChildProcess> receivers = new ArrayList<>();
        List<Integer> receiverPorts = new ArrayList<>();
        for (Role role : List.of(Role.SINK, Role.FIRST_STANDBY, Role.SECOND_STANDBY)) {
            receivers.add(startProcess(load, workspace, role, List.of()));
        }
        for (ChildProcess receiver : receivers) {
            receiverPorts.add(receiver.readMessage(Integer.class));
        }
        int primaryPort =
                startProcess(load, workspace, Role.PRIMARY, receiverPorts).readMessage(Integer.class);
        startClients(load, workspace, primaryPort);
        Measurement measurement = receivers.get(0).readMessage(Measurement.class);
        long warmupStartTimeNs = measurement.startTimeNs() - load.toSendOffsetNs(load.countWarmupMessages());
        List<StageAnalysis.StageSummary> stages = clientCount > 1
                ? List.of()
                : new StageAnalysis(load, workspace.getMemoryDirectory(), warmupStartTimeNs).summarizeStages();
        printResult(new Result("floor", load, measurement, stages));
        return 0;
    }

    private void startClients(LoadSettings load, Workspace workspace, int primaryPort) throws IOException {
        List<Integer> allowedCpus =
                clientCount > 1 ? new StrategyAffinity(findInterruptCpu()).listCpus() : workspace.getDefaultCpus();
        List<String> jvmOptions =
                clientCount > 1 ? List.of("-Xms32m", "-Xmx32m", "-Xmn16m", "-XX:TieredStopAtLevel=1") : List.of();
        for (int index = 0; index < clientCount; index++) {
            FloorSettings settings = createSettings(load, workspace, Role.CLIENT, List.of(primaryPort), index);
            workspace.startProcess(FloorClient.class, settings, jvmOptions, allowedCpus);
        }
    }

    private ChildProcess startProcess(LoadSettings load, Workspace workspace, Role role, List<Integer> targetPorts)
            throws IOException {
        return workspace.startProcess(role.mainClass, createSettings(load, workspace, role, targetPorts, 0), List.of());
    }

    private FloorSettings createSettings(
            LoadSettings load, Workspace workspace, Role role, List<Integer> targetPorts, int clientIndex) {
        return new FloorSettings(
                load,
                role,
                workspace.getDataDirectory(),
                workspace.getMemoryDirectory(),
                targetPorts,
                clientIndex,
                clientCount);
    }

    /** The JSON output. */
    public record Result(
            String system, LoadSettings load, Measurement measurement, List<StageAnalysis.StageSummary> stages) {}
}
