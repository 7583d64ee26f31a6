package com.rakestone.cli;

import picocli.CommandLine.Option;

/** A command that prints one {@link Report}. */
public abstract class ReportingCommand extends BaseCommand {
    @Option(names = "--json", description = "Print one JSON object.")
    protected boolean isJson;

    /** Adds the results to {@code report} and returns the exit code. */
    protected abstract int buildReport(Report report);

    @Override
    public final Integer call() {
        Report report = new Report();
        int exitCode = buildReport(report);
        if (isJson) {
            report.printJson(getOutput());
        } else {
            report.printText(getOutput());
        }
        return exitCode;
    }
}
