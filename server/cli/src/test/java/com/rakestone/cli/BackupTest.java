package com.rakestone.cli;

import static org.awaitility.Awaitility.await;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.supervisor.FileTrees;
import com.rakestone.supervisor.LocalNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The backup and restore procedure of docs/operating/maintenance.md. */
class BackupTest extends ClusterTestBase {
    private static final String CROSSING_ORDER =
            "order submit --strategy 1 --id 2 --venue ALPHA --symbol SYM1 --side BUY --quantity 1 --price 100.05";

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.venueNames(List.of("ALPHA")).addOverrides(List.of("gateway.segment_size_mib=8"));
    }

    @Test
    void restoredGroupBooksLostFillAndServesNoStrategyUntilTheNextDay() {
        Path backup = directory.resolve("backup");
        run("limits set --account ACCOUNT1 --symbol SYM1 --max-long-position 1").expectDone();
        submitRestingOrder(1, 1).expectDone();
        run("backup --replica 1 --output", backup).expectDone();
        run("backup --replica 1 --output", backup).expectErrorLine(ExitCodes.BAD_INPUT, "is not empty");
        run("restore --from", backup).expectErrorLine(ExitCodes.BAD_INPUT, "is not empty");
        run(CROSSING_ORDER + " --wait 30").expectDone();
        cluster.getGateways().forEach(gateway -> gateway.getChild().kill());
        await().atMost(TIMEOUT).until(() -> cluster.getGateways().stream().noneMatch(LocalNode::isRunning));
        cluster.getGateways().forEach(gateway -> FileTrees.delete(gateway.getDataDirectory()));

        run("restore --from", directory).expectErrorLine(ExitCodes.BAD_INPUT, "backup.json");
        run("restore --from", backup).expectDone();
        cluster.getGateways().forEach(LocalNode::start);

        await().atMost(TIMEOUT).until(() -> run("status").output().contains("requests that the journal lacks"));
        run(CROSSING_ORDER + " --timeout 0.5").expectExitCode(ExitCodes.UNKNOWN_OUTCOME);
        run("session resync --venue ALPHA").expectDone();
        run("day close").expectDone();
        run("day open").expectDone();
        run(CROSSING_ORDER.replace("--id 2", "--id 3")).expectRefusal("POSITION_LIMIT");
        submitRestingOrder(1, 4).expectDone();
    }
}
