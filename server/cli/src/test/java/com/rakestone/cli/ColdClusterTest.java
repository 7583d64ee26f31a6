package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.AdminJson;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Twelve gateways on a host that is too small for the default warm-up. The result depends on the host. */
@EnabledIfEnvironmentVariable(
        named = "RAKESTONE_TEST_SMALL_HOST",
        matches = "1",
        disabledReason = "needs a host of 8 CPUs, or taskset, and saturates it")
class ColdClusterTest {
    @Test
    @ExpectedToFail(value = "the first orders wait for the JIT compiler", withExceptions = AssertionError.class)
    void firstRequestsWaitUnderOneSecond(@TempDir Path outputDirectory) {
        CommandRun.execute("bench --layout=per-venue --rate=10000 --duration=5 --output=" + outputDirectory);

        assertThat(AdminJson.MAPPER
                        .readTree(outputDirectory.resolve("report.json"))
                        .get("violations")
                        .values())
                .isEmpty();
    }
}
