package com.rakestone.cli.inspect;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplayOptions;
import com.rakestone.audit.trail.TrailExport;
import com.rakestone.audit.trail.TrailFilter;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.OutputFiles;
import com.rakestone.cli.Report;
import com.rakestone.cli.TimeRangeOptions;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.csv.CsvWriter;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone audit}. */
@Command(
        name = "audit",
        description = "Export or index the audit trail.",
        subcommands = {AuditCommand.Export.class, AuditCommand.Index.class})
public final class AuditCommand {
    @Command(name = "export", description = "Write every request, event and admin command in the journal as CSV.")
    static final class Export extends TrailCommand {
        @Option(
                names = "--output",
                required = true,
                paramLabel = "FILE",
                description = "Replaced only if the exit code is 0 or 3.")
        Path outputFile = Path.of("");

        @Option(
                names = "--strategy",
                paramLabel = "ID",
                description = "Omit the other strategies' requests and events.")
        int strategyId = TrailFilter.ALL_STRATEGIES;

        @Option(
                names = "--account",
                split = ",",
                paramLabel = "NAME",
                description = "The same for accounts. May be repeated.")
        Set<String> accounts = new HashSet<>();

        @Option(
                names = "--symbol",
                split = ",",
                paramLabel = "NAME",
                description = "The same for symbols. May be repeated.")
        Set<String> symbols = new HashSet<>();

        @Mixin
        final TimeRangeOptions timeRange = new TimeRangeOptions();

        @Override
        int runReplay(ReplayOptions options, Report report) {
            TrailFilter filter =
                    new TrailFilter(strategyId, accounts, symbols, timeRange.getFromNs(), timeRange.getToNs());
            List<GroupJournal> journals = data.openJournals();
            OutputFiles.replaceFile(outputFile, partialFile -> {
                try (CsvWriter csv = CsvWriter.create(partialFile, TrailExport.COLUMNS)) {
                    report.addValue("rows", TrailExport.writeRows(openTrails(journals, options), filter, csv));
                }
            });
            report.addValue("file", outputFile.toString());
            addJournalTable(report, journals);
            return ExitCodes.DONE;
        }
    }

    @Command(
            name = "index",
            description = "Build or update the index that makes 'order explain' and 'audit export' fast.")
    static final class Index extends TrailCommand {
        @Override
        int runReplay(ReplayOptions options, Report report) {
            if (indexDirectory == null) {
                throw new InvalidInputException("--index-dir or RAKESTONE_INDEX_DIR is required");
            }
            List<GroupJournal> journals = data.openJournals();
            openTrails(journals, options);
            addJournalTable(report, journals);
            return ExitCodes.DONE;
        }
    }
}
