package com.rakestone.bench.fault;

import com.rakestone.bench.support.DaemonThreads;
import com.rakestone.config.ClusterConfiguration;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Injects each fault at its own time. Faults may overlap, so each runs on its own thread. */
public record FixedSchedule(List<Fault> faults) implements FaultSchedule {
    public static final FixedSchedule NONE = new FixedSchedule(List.of());

    public static FixedSchedule read(Path file, ClusterConfiguration configuration) {
        return new FixedSchedule(FaultFile.read(file, configuration.sessions()));
    }

    @Override
    public List<Fault> getPossibleFaults() {
        return faults;
    }

    @Override
    public List<FaultRecord> runFaults(FaultRunner runner) {
        List<CompletableFuture<FaultRecord>> records = new ArrayList<>();
        for (Fault fault : faults) {
            runner.sleepUntil(fault.timeUs());
            records.add(DaemonThreads.submit("fault-" + fault.action(), () -> runner.runFault(fault)));
        }
        return records.stream().map(CompletableFuture::join).toList();
    }
}
