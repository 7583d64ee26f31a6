package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.TextFiles;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCreationTest {
    private static final String LIMITS_HEADER =
            "account,symbol,max_gross_notional,max_long_position,max_short_position,"
                    + "max_orders_per_second,max_order_quantity,max_order_notional\n";

    @TempDir
    Path directory;

    @Test
    void topologyAboveRowLimitIsRefusedAndLeavesNoFile() {
        Path limitsFile = directory.resolve("limits.csv");
        TextFiles.write(
                limitsFile,
                IntStream.rangeClosed(1, 600)
                        .mapToObj(number -> "ACCOUNT" + number + ",*,1000,1000,1000,1000,1000,1000\n")
                        .collect(Collectors.joining("", LIMITS_HEADER, "")));
        Path clusterDirectory = directory.resolve("cluster");

        CommandRun run = CommandRun.execute(
                "cluster start --strategies 600", "--dir=" + clusterDirectory, "--limits-file=" + limitsFile);

        run.expectErrorLine(ExitCodes.REFUSED, "360000 permissions");
        assertThat(clusterDirectory).isEmptyDirectory();
    }
}
