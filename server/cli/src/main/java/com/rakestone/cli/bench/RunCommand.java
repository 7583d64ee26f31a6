package com.rakestone.cli.bench;

import com.rakestone.bench.RunOptions;
import com.rakestone.bench.report.RunReport;
import com.rakestone.cli.BaseCommand;
import com.rakestone.cli.ExitCodes;
import java.util.function.Consumer;

/** A command that runs a workload and prints its report. */
abstract class RunCommand extends BaseCommand {
    abstract RunOptions createRunOptions();

    abstract RunReport runWorkload(RunOptions options, Consumer<String> progressOutput);

    String formatSummary(RunReport report) {
        return report.formatSummary();
    }

    @Override
    public final Integer call() {
        RunOptions options = createRunOptions();
        RunReport report = runWorkload(options, getOutput()::println);
        getOutput().println("\n" + formatSummary(report));
        options.outputDirectory()
                .ifPresent(
                        directory -> getOutput().println("\nReport: " + directory.resolve(RunReport.HTML_FILE_NAME)));
        return report.isFailed() ? ExitCodes.REFUSED : ExitCodes.DONE;
    }
}
