package com.rakestone.cli.inspect;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplayOptions;
import com.rakestone.bench.support.Cleanup;
import com.rakestone.cli.Converters;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.ProgressPrinter;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.cli.Table;
import com.rakestone.config.InvalidInputException;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.protocol.TradingDays;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.supervisor.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that replays journals. It reports progress, and which part of each journal it could read. */
abstract class ReplayCommand extends ReportingCommand implements ReplayOptions.ProgressListener {
    @Mixin
    final DataOptions data = new DataOptions();

    @Option(
            names = "--day",
            paramLabel = "YYYYMMDD",
            converter = Converters.TradingDay.class,
            description = "Only this trading day (default: all).")
    int tradingDay = TradingDays.ALL;

    @Option(
            names = "--checkpoint-dir",
            paramLabel = "DIRECTORY",
            description = "Save the state at the start of each day here. With --day, start from it.")
    @Nullable
    Path checkpointDirectory;

    @Option(
            names = "--temp-dir",
            paramLabel = "DIRECTORY",
            description = "For temporary files (default: the system's).")
    Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    private final Map<GroupJournal, Boolean> dayCompletions = new HashMap<>();
    private final Map<GroupJournal, Long> lastIndexedEntries = new HashMap<>();
    private final Set<GroupJournal> laterJournals = new HashSet<>();
    private final Set<GroupJournal> incompleteJournals = new HashSet<>();
    private final Set<Integer> removedGroupIds = new HashSet<>();
    private final ProgressPrinter progress = new ProgressPrinter(this::getErrorOutput);

    /** Adds the results to {@code report} and returns the exit code. */
    abstract int runReplay(ReplayOptions options, Report report);

    @Override
    protected final int buildReport(Report report) {
        try (Cleanup cleanup = new Cleanup()) {
            Path scratchDirectory = cleanup.acquire(this::createScratchDirectory, FileTrees::delete);
            ReplayOptions options = new ReplayOptions(
                    tradingDay,
                    new FileSystemDisk(scratchDirectory),
                    checkpointDirectory == null ? null : FileSystemDisk.create(checkpointDirectory),
                    EventStoreOptions.defaults(),
                    this);
            int exitCode = runReplay(options, report);
            return incompleteJournals.isEmpty() ? exitCode : ExitCodes.UNKNOWN_OUTCOME;
        }
    }

    void addJournalTable(Report report, List<GroupJournal> journals) {
        Table table = report.addTable("journals", "group", "last_index", "known_committed", "day_complete");
        journals.forEach(journal -> table.addRow(
                toCell(journal.getGroupId()),
                lastIndexedEntries.getOrDefault(journal, journal.getLastIndex()),
                journal.isCommitted(),
                dayCompletions.getOrDefault(journal, false)));
    }

    static Optional<Long> toCell(long value) {
        return value == 0 ? Optional.empty() : Optional.of(value);
    }

    static Optional<String> toCell(String text) {
        return text.isEmpty() ? Optional.empty() : Optional.of(text);
    }

    private Path createScratchDirectory() {
        try {
            return Files.createTempDirectory(temporaryDirectory, "rakestone-replay-");
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot create a directory in --temp-dir " + temporaryDirectory, cause);
        }
    }

    @Override
    public final boolean acceptLaterJournal(GroupJournal journal) {
        laterJournals.add(journal);
        return laterJournals.size() < data.countJournals();
    }

    /** Without --day, a refusal would apply for the rest of the journal's life. */
    @Override
    public final void onRegisteredGroups(GroupJournal journal, List<Integer> groupIds) {
        for (int groupId : groupIds) {
            if (data.omitsRemovedGroup(groupId) && removedGroupIds.add(groupId)) {
                String problem = "the configuration lacks group " + groupId + ", which " + journal.describeJournal()
                        + " has registered; use a --config file with that group, or read each group with --group or --dir";
                if (tradingDay != TradingDays.ALL) {
                    throw new InvalidInputException("--day " + tradingDay + " would be incomplete: " + problem);
                }
                getErrorOutput().println("warning: " + problem);
            }
        }
    }

    @Override
    public final void onOmittedEntries(GroupJournal journal) {
        if (incompleteJournals.add(journal)) {
            getErrorOutput().println("error: the result is incomplete: " + journal.describeOmission());
        }
    }

    @Override
    public final void onUnindexedEntries(GroupJournal journal, long lastIndex) {
        lastIndexedEntries.put(journal, lastIndex);
        getErrorOutput()
                .println("warning: the index lacks the last " + (journal.getLastIndex() - lastIndex) + " entries of "
                        + journal.describeJournal());
    }

    @Override
    public final void onEnd(GroupJournal journal, boolean isDayComplete) {
        dayCompletions.put(journal, isDayComplete);
    }

    @Override
    public final void onProgress(GroupJournal journal, long index) {
        progress.printIfDue(
                () -> "replayed index " + index + " of " + journal.getLastIndex() + " in " + journal.describeJournal());
    }
}
