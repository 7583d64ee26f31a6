package com.rakestone.bench;

import com.rakestone.bench.load.ProcessOptions;
import com.rakestone.bench.workload.Workload;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What {@link Bench} and {@link RemoteLoad} have in common.
 *
 * @param outputDirectory where the report and the history are written, if anywhere
 */
public record RunOptions(
        Workload workload, ProcessOptions processes, Optional<Path> outputDirectory, boolean writesHistory) {
    /** Returns where temporary files go by default. */
    public Path getWorkDirectory() {
        return outputDirectory.orElseGet(() -> Path.of(System.getProperty("java.io.tmpdir")));
    }
}
