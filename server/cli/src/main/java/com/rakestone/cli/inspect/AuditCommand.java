package com.rakestone.cli.inspect;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplayOptions;
import com.rakestone.audit.trail.TrailExport;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.OutputFiles;
import com.rakestone.cli.Report;
import com.rakestone.config.csv.CsvWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rakestone audit}. */
@Command(name = "audit", description = "Export the audit trail.", subcommands = AuditCommand.Export.class)
public final class AuditCommand {
    @Command(name = "export", description = "Write every request, event and admin command in the journal as CSV.")
    static final class Export extends ReplayCommand {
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
        int strategyId = TrailExport.ALL_STRATEGIES;

        @Override
        int runReplay(ReplayOptions options, Report report) {
            List<GroupJournal> journals = data.openJournals();
            OutputFiles.replaceFile(outputFile, partialFile -> {
                try (CsvWriter csv = CsvWriter.create(partialFile, TrailExport.COLUMNS)) {
                    report.addValue("rows", TrailExport.writeRows(journals, options, strategyId, csv));
                }
            });
            report.addValue("file", outputFile.toString());
            addJournalTable(report, journals);
            return ExitCodes.DONE;
        }
    }
}
