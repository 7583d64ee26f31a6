package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.TextFiles;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Takeovers at the peak rate with FIX venues. The result depends on the host. */
@EnabledIfEnvironmentVariable(
        named = "RAKESTONE_TEST_PEAK",
        matches = "1",
        disabledReason = "needs 32 idle CPUs, and would delay every other test's cluster")
class FixPeakTest {
    @TempDir
    Path directory;

    @Test
    @ExpectedToFail(
            value = "the backlog of a partition or a stall takes too long to drain",
            withExceptions = AssertionError.class)
    void noRequestWaitsOverOneSecond() {
        Path faults = directory.resolve("faults.csv");
        TextFiles.write(faults, """
                time_us,action,target,duration_us
                3000000,PARTITION,primary:ALPHA,500000
                7000000,ISOLATE_FROM_VENUE,primary:ALPHA,500000
                11000000,PARTITION,primary:ALPHA,500000
                16000000,STALL_THEN_PAUSE,primary:ALPHA,500000
                """);
        Path outputDirectory = directory.resolve("output");

        CommandRun.execute(
                "bench --venue-protocol=fix --rate=200000 --duration=21",
                "--faults=" + faults,
                "--output=" + outputDirectory);

        JsonNode report = new JsonMapper().readTree(outputDirectory.resolve("report.json"));
        assertThat(report.get("violations").values()).isEmpty();
    }
}
