package com.rakestone.cli.simulation;

import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.cli.Table;
import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.protocol.Arguments;
import com.rakestone.simulation.SimulationSummary;
import com.rakestone.simulation.Simulator;
import java.util.HexFormat;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rakestone simulate}. */
@Command(
        name = "simulate",
        description = "Run whole clusters under seeded faults, and check every promise.",
        showDefaultValues = true)
public final class SimulateCommand extends ReportingCommand {
    @Option(names = "--seed", paramLabel = "N", description = "The first seed.")
    long firstSeed = 1;

    @Option(names = "--count", paramLabel = "N", description = "The number of consecutive seeds.")
    long seedCount = 1;

    @Option(names = "--layout", description = "shared, per-account or per-venue.")
    Layout layout = Layout.SHARED;

    @Option(
            names = "--venue-protocol",
            description = "simulated, ouch, or fix for QuickFIX/J's session layer at the venues.")
    VenueProtocolName venueProtocol = VenueProtocolName.SIMULATED;

    @Option(names = "--threads", paramLabel = "N", description = "The number of seeds that run at once.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", paramLabel = "N", description = "Stop after this many failed seeds.")
    int maxFailureCount = 20;

    @Option(names = "--trace", description = "Log one seed's faults and role changes, and its failure in full.")
    boolean isTraced;

    @Override
    protected int buildReport(Report report) {
        validateOptions();
        SimulationLogging.configureLogging(isTraced);
        SimulationSummary summary = new Simulator(
                        layout, venueProtocol, (int) Math.min(threadCount, seedCount), maxFailureCount)
                .runSeeds(firstSeed, seedCount);
        if (isTraced) {
            summary.getFailuresBySeed().values().forEach(failure -> failure.printStackTrace(getErrorOutput()));
        }
        Table paths = report.addTable("paths", "path", "count", "seeds");
        summary.getPaths().forEach((name, total) -> paths.addRow(name, total.count(), total.seedCount()));
        report.addValue(
                "failures",
                summary.getFailuresBySeed().entrySet().stream()
                        .map(SimulateCommand::describeFailure)
                        .toList());
        report.addValue("seeds", summary.getSeedCount());
        report.addValue("failed_seeds", summary.getFailureCount());
        report.addValue("simulated_seconds", summary.getSimulatedTime().toSeconds());
        report.addValue("run_hash", HexFormat.of().toHexDigits(summary.getHash()));
        return summary.getFailureCount() == 0 ? ExitCodes.DONE : ExitCodes.REFUSED;
    }

    private void validateOptions() {
        Arguments.requirePositive("--count", seedCount);
        Arguments.requirePositive("--threads", threadCount);
        Arguments.requirePositive("--max-failures", maxFailureCount);
        if (isTraced && seedCount != 1) {
            throw new IllegalArgumentException("--trace needs --count 1, but --count is " + seedCount);
        }
    }

    private static String describeFailure(Map.Entry<Long, Throwable> entry) {
        Throwable failure = entry.getValue();
        String text = failure instanceof AssertionError ? String.valueOf(failure.getMessage()) : failure.toString();
        return "seed " + entry.getKey() + ": " + text.lines().findFirst().orElse("");
    }
}
