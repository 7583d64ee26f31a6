package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.disk.IoCalls;
import com.rakestone.storage.journal.JournalBackup;
import com.rakestone.storage.snapshot.SnapshotFiles;
import com.rakestone.supervisor.FileTrees;
import com.rakestone.supervisor.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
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
    void restoredGroupBooksLostFillTradesAfterConfirmationAndPassesItsAudit() throws IOException {
        Path backup = directory.resolve("backup");
        run("limits set --account ACCOUNT1 --symbol SYM1 --max-long-position 1").expectDone();
        submitRestingOrder(1, 1).expectDone();
        run("backup --replica 1 --output", backup).expectDone();
        run("backup --replica 1 --output", backup).expectErrorLine(ExitCodes.BAD_INPUT, "is not empty");
        run("restore --from", backup).expectErrorLine(ExitCodes.BAD_INPUT, "is not empty");
        run(CROSSING_ORDER + " --wait 30").expectDone();
        run(formatRestoreConfirmation() + " --commands-repeated").expectExitCode(ExitCodes.REFUSED);
        run("day close").expectDone();
        Path lostArchives =
                copyArchives(cluster.getGateways().get(0).getDataDirectory(), directory.resolve("archives"));
        cluster.getGateways().forEach(gateway -> gateway.getChild().kill());
        await().atMost(TIMEOUT).until(() -> cluster.getGateways().stream().noneMatch(LocalNode::isRunning));
        cluster.getGateways().forEach(gateway -> FileTrees.delete(gateway.getDataDirectory()));

        run("restore --from", directory).expectErrorLine(ExitCodes.BAD_INPUT, "backup.json");
        run("restore --from", backup).expectDone();
        cluster.getGateways().forEach(LocalNode::start);

        await().atMost(TIMEOUT).until(() -> run("status").output().matches("(?s).*from index \\d+\\. Repeat.*"));
        run(CROSSING_ORDER.replace("--id 2", "--id 3")).expectRefusal("HALTED");
        run(formatRestoreConfirmation())
                .expectErrorLine(ExitCodes.REFUSED, "has lost every halt, kill and limit change");
        run("confirm-restore --commands-repeated --date 2020-01-02").expectExitCode(ExitCodes.REFUSED);
        run(formatRestoreConfirmation() + " --commands-repeated").expectDone();
        run(CROSSING_ORDER).expectRefusal("ID_CONFLICT");
        run(CROSSING_ORDER.replace("--id 2", "--id 4")).expectRefusal("POSITION_LIMIT");
        run(CROSSING_ORDER.replace("--id 2", "--id 5").replace("SYM1", "SYM2") + " --wait 30")
                .expectDone();
        awaitOrderEvent(1, 5, "FILLED");

        cluster.getGateways().forEach(gateway -> copyArchives(lostArchives, gateway.getDataDirectory()));
        Path trail = directory.resolve("audit.csv");
        run("audit export --output", trail).expectDone();
        List<String> rows = Files.readAllLines(trail);
        int generationIndex = List.of(rows.get(0).split(",", -1)).indexOf("journal_generation");
        assertThat(rows)
                .filteredOn(row -> row.contains(",FILLED,"))
                .hasSize(2)
                .allMatch(row -> row.split(",", -1)[generationIndex].matches("[1-9]\\d+"), "has a journal generation");

        run("day close --yes").expectDone();
        openNextDay();
        run(CROSSING_ORDER).expectRefusal("FILLED");
    }

    private static Path copyArchives(Path source, Path target) {
        Disk targetDisk = FileSystemDisk.create(target);
        Disk sourceDisk = new FileSystemDisk(source);
        for (String name : JournalBackup.listArchiveNames(sourceDisk)) {
            IoCalls.run("copy", name, () -> new SnapshotFiles(sourceDisk).copyFile(name, targetDisk, name));
        }
        return target;
    }
}
