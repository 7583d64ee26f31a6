package com.rakestone.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.bench.support.Waits;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.supervisor.LocalCluster;
import com.rakestone.supervisor.LocalNode;
import com.rakestone.supervisor.ReferenceData;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node's process only sleeps, and the test sends the watchdog's signal. Creating a cluster needs this module. */
class GatewayNodeTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private LocalCluster cluster;
    private LocalNode node;
    private GatewayNode gateway;

    @BeforeEach
    void startPausedGateway(@TempDir Path directory) {
        ClusterBuilder builder = new ClusterBuilder()
                .strategies(ClusterBuilder.createStrategies(1))
                .fixVenues(name -> true, List.of());
        cluster = LocalCluster.create(
                directory,
                builder,
                new ReferenceData(
                        ReferenceData.createDefaultSymbols().subList(0, 1),
                        ReferenceData.createDefaultLimits(builder.getStrategies())));
        node = cluster.getGateway(1, 0);
        // The rest of the command line follows this main class as its arguments.
        node.addJvmOptions(List.of(
                "-XX:-AlwaysPreTouch", "-cp", System.getProperty("java.class.path"), SleepingMain.class.getName()));
        gateway = new GatewayNode(cluster, 1, 0);
        node.start();
        gateway.pause();
    }

    @AfterEach
    void deleteCluster() {
        gateway.close();
        cluster.delete();
    }

    @Test
    void gatewayKilledJustAfterItsResumeIsRestarted() {
        Process process = node.getChild().getProcess();

        gateway.resume();
        process.destroyForcibly();

        assertThat(Waits.waitUntil(() -> node.getPid() != process.pid(), TIMEOUT))
                .isTrue();
        assertThat(gateway.hasCrashed()).isFalse();
    }

    @Test
    void otherExitJustAfterAResumeIsACrash() {
        Process process = node.getChild().getProcess();

        gateway.resume();
        process.destroy();

        assertThat(process.onExit()).succeedsWithin(TIMEOUT);
        assertThat(gateway.hasCrashed()).isTrue();
    }

    static final class SleepingMain {
        private SleepingMain() {}

        public static void main(String[] arguments) throws InterruptedException {
            Thread.sleep(Long.MAX_VALUE);
        }
    }
}
