package com.rakestone.cli.inspect;

import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.cli.Table;
import com.rakestone.cli.replica.SnapshotTakeCommand;
import com.rakestone.eventstore.EventStoreCorruptedException;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.eventstore.EventStoreVerifier;
import com.rakestone.storage.disk.StorageException;
import com.rakestone.storage.snapshot.DerivedFile;
import com.rakestone.storage.snapshot.Snapshot;
import com.rakestone.storage.snapshot.SnapshotFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rakestone snapshot}. */
@Command(
        name = "snapshot",
        description = "Take snapshots, or read a replica's snapshot files.",
        subcommands = {SnapshotTakeCommand.class, SnapshotCommand.ListSnapshots.class, SnapshotCommand.Verify.class})
public final class SnapshotCommand {

    @Command(name = "list", description = "Print each snapshot's position and size, from its manifest.")
    static class ListSnapshots extends ReportingCommand {
        @Mixin
        final DataOptions data = new DataOptions();

        Snapshot readSnapshot(SnapshotFiles files, long number) throws IOException {
            return files.readManifest(number);
        }

        boolean requiresSnapshot() {
            return false;
        }

        @Override
        protected final int buildReport(Report report) {
            SnapshotFiles files = new SnapshotFiles(data.openDataDisk());
            List<Long> numbers = files.listNumbers();
            List<String> problems = new ArrayList<>();
            report.addValue("snapshot_count", numbers.size());
            report.addValue("problems", problems);
            Table table = report.addTable("snapshots", "number", "epoch", "index", "state_bytes", "total_bytes");
            boolean hasReadSnapshot = false;
            for (long number : numbers) {
                try {
                    Snapshot snapshot = readSnapshot(files, number);
                    hasReadSnapshot = true;
                    table.addRow(
                            number,
                            snapshot.position().epoch(),
                            snapshot.position().index(),
                            snapshot.stateLength(),
                            snapshot.getContentLength());
                } catch (IOException | StorageException | EventStoreCorruptedException damage) {
                    // A running replica may have deleted the snapshot since it was listed.
                    if (files.listNumbers().contains(number)) {
                        problems.add("snapshot " + number + ": " + damage.getMessage());
                    }
                }
            }
            if (requiresSnapshot() && !hasReadSnapshot) {
                problems.add("no snapshot was verified");
            }
            return problems.isEmpty() ? ExitCodes.DONE : ExitCodes.REFUSED;
        }
    }

    @Command(name = "verify", description = "Check the checksums of each snapshot and of its event and index files.")
    static final class Verify extends ListSnapshots {
        @Override
        boolean requiresSnapshot() {
            return true;
        }

        @Override
        Snapshot readSnapshot(SnapshotFiles files, long number) throws IOException {
            Snapshot snapshot = files.readManifest(number);
            files.verify(snapshot);
            EventStoreVerifier verifier =
                    new EventStoreVerifier(files.getDerivedDisk(snapshot), EventStoreOptions.defaults());
            for (DerivedFile file : snapshot.derivedFiles()) {
                getErrorOutput().println("snapshot " + number + ": reading " + file.name());
                verifier.verifyFile(file);
            }
            files.verifyDigests(snapshot);
            return snapshot;
        }
    }
}
