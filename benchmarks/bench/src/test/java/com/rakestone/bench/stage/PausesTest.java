package com.rakestone.bench.stage;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.supervisor.JavaCommand;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PausesTest {
    static final class CollectingProcess {
        private CollectingProcess() {}

        public static void main(String[] arguments) {
            System.gc();
        }
    }

    @Test
    void findsCollectionInLogOfRealJvmOnlyWithinRun(@TempDir Path directory) throws Exception {
        TraceDirectory traces = new TraceDirectory(directory);
        long startTimeNs = System.nanoTime();
        new ProcessBuilder(JavaCommand.build(
                        traces.buildJvmOptions("gateway", 1), CollectingProcess.class.getName(), List.of()))
                .start()
                .waitFor();
        long endTimeNs = System.nanoTime();

        Pauses pauses =
                traces.readRecording("gateway", 1, startTimeNs, endTimeNs).pauses();

        assertThat(pauses.collectionCount()).isEqualTo(1);
        assertThat(pauses.maxCollectionMs()).isPositive().isLessThanOrEqualTo(pauses.maxSafepointMs());
        assertThat(traces.readRecording("gateway", 1, endTimeNs, Long.MAX_VALUE)
                        .pauses()
                        .safepointCount())
                .isZero();
    }
}
