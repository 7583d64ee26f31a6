package com.rakestone.cli.bench;

import com.rakestone.bench.support.WallClock;
import com.rakestone.checker.csv.HistoryDirectory;
import com.rakestone.checker.history.LedgerSource;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.cli.ConfigurationOption;
import com.rakestone.cli.Converters;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.OutputFiles;
import com.rakestone.cli.Report;
import com.rakestone.cli.ReportingCommand;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.SymbolsFile;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.reference.SymbolScales;
import com.rakestone.supervisor.FileTrees;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone export-ledger}. */
@Command(
        name = "export-ledger",
        description = "Write the ledgers of this host's simulated venues as venue.csv, for verify.")
public final class ExportLedgerCommand extends ReportingCommand {
    @Mixin
    ConfigurationOption configuration = new ConfigurationOption();

    @Option(names = "--output", required = true, paramLabel = "DIRECTORY", description = "Where to write venue.csv.")
    Path outputDirectory = Path.of("");

    @Option(names = "--venue", paramLabel = "NAME", split = ",", description = "The venues to export (default: all).")
    List<String> venueNames = new ArrayList<>();

    @Option(
            names = "--day",
            paramLabel = "YYYYMMDD",
            converter = Converters.TradingDay.class,
            description = "The trading day (default: the latest in these ledgers).")
    @Nullable
    Integer tradingDay;

    @Option(
            names = "--start-at",
            paramLabel = "INSTANT",
            description = "Write times relative to the --start-at of load. The host must not have rebooted since.")
    @Nullable
    Instant startTime;

    @Override
    protected int buildReport(Report report) {
        List<VenueConfiguration> venues = venueNames.isEmpty()
                ? configuration.get().venues()
                : venueNames.stream()
                        .distinct()
                        .map(configuration.get()::getVenue)
                        .toList();
        int exportedDay = LedgerSource.findLatestDay(venues, Objects.requireNonNullElse(tradingDay, Integer.MAX_VALUE));
        if (tradingDay == null ? exportedDay == TradingDays.ALL : exportedDay != tradingDay) {
            throw new InvalidInputException(
                    "the ledgers have no request" + (tradingDay == null ? "" : " of --day " + tradingDay));
        }
        long startTimeNs = startTime == null ? 0 : WallClock.toNanoTime(startTime);
        List<RowSource<VenueRow>> ledgers = LedgerSource.openAll(venues, exportedDay).stream()
                .map(ledger -> ledger.updateRows(row -> row.timeNs -= startTimeNs))
                .toList();
        // A missing ledger fails here, before the directory is created.
        ledgers.forEach(ledger -> ledger.openReader().close());
        Path file = outputDirectory.resolve(HistoryDirectory.VENUE_FILE_NAME);
        FileTrees.createDirectories(outputDirectory);
        SymbolScales scales =
                SymbolScales.of(SymbolsFile.read(configuration.get().symbolsFile()));
        OutputFiles.replaceFile(file, partialFile -> HistoryDirectory.writeLedgers(partialFile, ledgers, scales));
        report.addValue("trading_day", exportedDay);
        report.addValue("file", file.toString());
        return ExitCodes.DONE;
    }
}
