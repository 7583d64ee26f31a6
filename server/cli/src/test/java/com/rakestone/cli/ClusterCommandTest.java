package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.supervisor.ChildProcess;
import com.rakestone.supervisor.ClusterDirectory;
import com.rakestone.supervisor.JavaCommand;
import com.rakestone.supervisor.LocalCluster;
import com.rakestone.supervisor.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandTest {
    private static final String START =
            "cluster start --jvm-option=" + String.join(" --jvm-option=", ClusterTestBase.NODE_JVM_OPTIONS);
    private static final String SUBMIT =
            "order submit --strategy 1 --id 1 --venue ALPHA --symbol SYM1 --side BUY --quantity 10 --price 95 --wait 30";

    private Path directory;

    @BeforeEach
    void selectDirectory(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory.resolve("local cluster");
    }

    @AfterEach
    void deleteCluster() {
        LocalCluster.open(directory).delete();
    }

    @Test
    void secondStartResumesOrdersHaltsAndDirectCancels() {
        CommandRun.execute(START + " --venues ALPHA --set gateway.warm_up=off --dir", directory)
                .expectDone()
                .expectOutput("state: TRADING");
        run(SUBMIT).expectDone().expectOutput("ACCEPTED");
        run("halt --firm").expectDone();
        LocalCluster cluster = LocalCluster.open(directory);
        cluster.getGateways()
                .forEach(gateway -> gateway.findProcess().orElseThrow().destroyForcibly());
        assertThat(run("venue cancel-all --direct --json")
                        .expectDone()
                        .getJson("/venues/0/canceled")
                        .asInt())
                .isOne();
        CommandRun.execute("cluster stop --dir", directory).expectDone();
        assertThat(cluster.getNodes()).noneMatch(LocalNode::isRunning);
        run("status").expectExitCode(ExitCodes.UNKNOWN_OUTCOME).expectOutput("NOT_TRADING", "no primary");

        CommandRun.execute(START + " --dir", directory).expectDone().expectOutput("FIRM halted");

        run(SUBMIT).expectDone().expectOutput("ACKED client_order_id=1");
        run("events --strategy 1").expectDone().expectOutput("ACKED", "ACCEPTED", "CANCELED", "VENUE_DIRECT_CANCEL");
    }

    @Test
    @Tag("slow")
    void startIsRefusedIfTheGroupRefusesItsConfiguration() {
        CommandRun.execute(
                        START + " --venues ALPHA --set gateway.warm_up=off --set capacities.max_symbols=10 --dir",
                        directory)
                .expectErrorLine(ExitCodes.REFUSED, "cannot initialize group 1: ");
    }

    /** SIGTERM runs the same shutdown hooks as Ctrl-C, and is not ignored when the build runs in the background. */
    @Test
    @Tag("slow")
    void interruptedStartLeavesNoProcess() {
        List<String> command = JavaCommand.buildRakestone(
                List.of(), List.of("cluster", "start", "--venues=ALPHA", "--dir=" + directory));
        try (ChildProcess start = ChildProcess.start(new ProcessBuilder(command))) {
            await().atMost(ClusterTestBase.TIMEOUT)
                    .pollInterval(Duration.ofMillis(5))
                    .until(() -> Files.exists(directory.resolve("run/gateway-1-2.pid")));
            start.pause();
            List<LocalNode> nodes = LocalCluster.open(directory).getNodes();
            assertThat(nodes).allMatch(LocalNode::isRunning);

            start.terminate();
            start.resume();
            start.getProcess().onExit().join();

            assertThat(nodes).noneMatch(LocalNode::isRunning);
        }
    }

    private CommandRun run(String commandText) {
        return CommandRun.execute(commandText, "--config=" + ClusterDirectory.getConfigurationFile(directory));
    }
}
