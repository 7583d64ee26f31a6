package com.rakestone.cli.inspect;

import com.rakestone.cli.Converters;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.config.InvalidInputException;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.Storage;
import com.rakestone.storage.disk.StorageException;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.JournalSummary;
import com.rakestone.storage.journal.JournalVerifier;
import com.rakestone.storage.journal.JournalVisitor;
import com.rakestone.storage.journal.OfflineJournalReader;
import com.rakestone.storage.metadata.CommitPositionFile;
import com.rakestone.storage.snapshot.SnapshotFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone journal}. */
@Command(
        name = "journal",
        description = "Read a replica's journal and archives. The replica may be running or stopped.",
        subcommands = {JournalDumpCommand.class, JournalCommand.Verify.class})
public final class JournalCommand {
    static void printProgress(PrintWriter output, int fileCount, int totalFileCount) {
        output.println("read file " + fileCount + " of " + totalFileCount);
    }

    /** Returns the damage and gaps in {@code summary}, with the gap before its first entry. */
    static List<String> listProblems(JournalSummary summary, long expectedFirstIndex) {
        List<String> problems = new ArrayList<>(summary.problems());
        if (summary.entryCount() == 0) {
            problems.add("The journal has no entry at or after index " + expectedFirstIndex);
        } else if (summary.firstIndex() > Math.max(1, expectedFirstIndex)) {
            problems.add("Indexes %d to %d are missing; if their archives are elsewhere, pass --from %d"
                    .formatted(expectedFirstIndex, summary.firstIndex() - 1, summary.firstIndex()));
        }
        return problems;
    }

    @Command(name = "verify", description = "Check every checksum in every file, and that no index is missing.")
    static final class Verify extends ReportingCommand implements JournalVisitor {
        @Mixin
        final DataOptions data = new DataOptions();

        @Option(
                names = "--from",
                paramLabel = "INDEX",
                converter = Converters.Count.class,
                description = "The first index that must be present (default: 1).")
        long firstIndex = 1;

        @Override
        protected int buildReport(Report report) {
            long snapshotIndex = findSnapshotIndex();
            long commitIndex = new CommitPositionFile(data.openDataDisk())
                    .readPosition()
                    .map(LogPosition::index)
                    .orElse(0L);
            JournalSummary summary =
                    OfflineJournalReader.read(data.openDataDisk(), data.openArchiveDisk(), firstIndex, this);
            if (summary.entryCount() == 0 && summary.problems().isEmpty() && !Storage.hasData(data.openDataDisk())) {
                throw new InvalidInputException("the directory holds no journal and no archive");
            }
            report.addValue("first_index", summary.firstIndex());
            report.addValue("last_index", summary.last().index());
            report.addValue("last_epoch", summary.last().epoch());
            report.addValue("entries", summary.entryCount());
            Set<String> problems = new LinkedHashSet<>(listProblems(summary, firstIndex));
            problems.addAll(JournalVerifier.listProblems(
                    data.openDataDisk(), data.openArchiveDisk(), firstIndex, snapshotIndex));
            if (summary.entryCount() > 0 && summary.last().index() < snapshotIndex) {
                problems.add("Indexes %d to %d, which the snapshot covers, are missing"
                        .formatted(summary.last().index() + 1, snapshotIndex));
            } else if (summary.entryCount() > 0 && summary.last().index() < commitIndex) {
                problems.add("Indexes %d to %d, which the replica had synced, are missing"
                        .formatted(summary.last().index() + 1, commitIndex));
            }
            report.addValue("intact", problems.isEmpty());
            report.addValue("problems", List.copyOf(problems));
            return problems.isEmpty() ? ExitCodes.DONE : ExitCodes.REFUSED;
        }

        private long findSnapshotIndex() {
            SnapshotFiles files = new SnapshotFiles(data.openDataDisk());
            long index = 0;
            for (long number : files.listNumbers()) {
                try {
                    index = Math.max(
                            index, files.readManifest(number).position().index());
                } catch (IOException | StorageException unreadable) {
                    // A running replica deletes old snapshots, and 'snapshot verify' reports damaged ones.
                }
            }
            return index;
        }

        @Override
        public boolean onBatch(Batch batch) {
            return true;
        }

        @Override
        public void onProgress(int fileCount, int totalFileCount) {
            printProgress(getErrorOutput(), fileCount, totalFileCount);
        }
    }
}
