package com.rakestone.peer.aeron;

import com.rakestone.peer.harness.ChildProcess;
import com.rakestone.peer.harness.LoadSettings;
import com.rakestone.peer.harness.Measurement;
import com.rakestone.peer.harness.Workspace;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Measures the round trip through an Aeron Cluster echo service, and its outage when the leader fails. */
@Command(name = "aeron", description = "An Aeron Cluster echo service on three members.")
public final class EchoCommand extends AeronCommand {
    @Override
    protected List<List<String>> listThreadGroups() {
        List<List<String>> groups = listExclusiveThreads(AeronThread.values());
        groups.add(List.of(EchoClient.THREAD_NAME));
        return groups;
    }

    @Override
    protected int runBenchmark(LoadSettings load, Workspace workspace) throws IOException, InterruptedException {
        AeronSettings settings = createSettings(load, workspace);
        List<String> jvmOptions = settings.buildJvmOptions(List.of());
        List<ChildProcess> members = startMembers(workspace, settings, EchoService.class, jvmOptions);
        ChildProcess client =
                workspace.startProcess(EchoClient.class, new EchoClient.Settings(settings, fault != null), jvmOptions);
        if (fault != null) {
            members.get(client.readMessage(Integer.class)).sendSignal(fault.name());
        }
        Measurement measurement = client.readMessage(Measurement.class);
        printResult(
                new Result("aeron", load, settings.tuning(), fault, measurement, client.readMessage(Integer.class)));
        return 0;
    }

    /** The JSON output. {@code leaderChanges} includes the warm-up; a valid run has one with a fault and none without. */
    public record Result(
            String system,
            LoadSettings load,
            AeronTuning tuning,
            @Nullable Fault fault,
            Measurement measurement,
            int leaderChanges) {}
}
