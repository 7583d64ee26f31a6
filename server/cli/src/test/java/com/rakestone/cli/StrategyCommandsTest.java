package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.ClusterBuilder;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exit codes and the output of the commands that connect as a strategy. */
@Tag("slow")
class StrategyCommandsTest extends ClusterTestBase {
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.addOverrides(List.of("gateway.spin=off"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"drop-copy --account ACCOUNT1", "drop-copy --account ACCOUNT1 --follow", "events --strategy 1"})
    void failedWriteFailsTheCommand(String commandText) {
        run("order cancel-all --strategy 1 --wait 0.01").expectDone();
        PrintWriter closedOutput = new PrintWriter(new StringWriter());
        closedOutput.close();
        StringWriter errors = new StringWriter();

        int exitCode = Rakestone.execute(
                (commandText + " --config " + cluster.getConfigurationFile()).split(" ", -1),
                closedOutput,
                new PrintWriter(errors));

        assertThat(exitCode).isEqualTo(ExitCodes.REFUSED);
        assertThat(errors.toString()).contains("the output is incomplete");
    }
}
