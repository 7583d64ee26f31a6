package com.rakestone.peer.floor;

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

/** Measures the one-way latency from a client, through a commit on any two of three replicas, to a sink. */
@Command(name = "floor", description = "A bare group commit: client, primary and two standbys, then a sink.")
public final class FloorCommand extends BenchmarkCommand {
    @Override
    protected List<List<String>> listThreadGroups() {
        return Stream.of(Role.values()).map(role -> List.of(role.name())).toList();
    }

    @Override
    protected int runBenchmark(LoadSettings load, Workspace workspace) throws IOException {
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
        startProcess(load, workspace, Role.CLIENT, List.of(primaryPort));
        Measurement measurement = receivers.get(0).readMessage(Measurement.class);
        long warmupStartTimeNs = measurement.startTimeNs() - load.toSendOffsetNs(load.countWarmupMessages());
        StageAnalysis analysis = new StageAnalysis(load, workspace.getMemoryDirectory(), warmupStartTimeNs);
        printResult(new Result("floor", load, measurement, analysis.summarizeStages()));
        return 0;
    }

    private static ChildProcess startProcess(
            LoadSettings load, Workspace workspace, Role role, List<Integer> targetPorts) throws IOException {
        FloorSettings settings = new FloorSettings(
                load, role, workspace.getDataDirectory(), workspace.getMemoryDirectory(), targetPorts);
        return workspace.startProcess(role.mainClass, settings, List.of());
    }

    /** The JSON output. */
    public record Result(
            String system, LoadSettings load, Measurement measurement, List<StageAnalysis.StageSummary> stages) {}
}
