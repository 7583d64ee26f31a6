package com.rakestone.cli.admin;

import com.rakestone.admin.statement.StatementImport;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.config.AdminRole;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.config.csv.StatementCsv;
import com.rakestone.gateway.adapters.ouch.ClientOrderIds;
import com.rakestone.protocol.TradingDays;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** {@code rakestone executions}. */
@CommandLine.Command(
        name = "executions",
        description = "Book executions that no session has reported.",
        subcommands = ExecutionsCommand.Import.class)
public final class ExecutionsCommand {
    @CommandLine.Command(
            name = "import",
            description =
                    "Book the fills and busts of a FIX or OUCH venue's statement that are not booked yet. If a row is rejected, nothing is booked.")
    static final class Import extends ChangeCommand {
        @CommandLine.Parameters(
                paramLabel = "[VENUE=]FILE",
                description =
                        "CSV with the columns execution_id, cl_ord_id, symbol, side, quantity, price and optionally type (FILLED or BUSTED), account and venue_time.")
        String source = "";

        @CommandLine.Option(names = "--dry-run", description = "Only check the rows, and count the new ones.")
        boolean isDryRun;

        @CommandLine.Option(
                names = "--skip-rejected",
                description = "Book the new rows of the orders that have no rejected row.")
        boolean skipsRejectedRows;

        @CommandLine.Option(
                names = "--as-of",
                paramLabel = "TIME",
                description =
                        "Confirm that the file has every missing execution of its venue up to this time, such as 2027-01-08T21:00:00Z. That releases the exposure which is reserved for unknown fills, and reconciles the venue after a restore.")
        @Nullable
        String cutoff;

        @CommandLine.Option(
                names = "--bust-recovered-fills",
                description =
                        "With --as-of, bust the fills that were recovered from CumQty and that the file lacks, instead of refusing.")
        boolean bustsRecoveredFills;

        @CommandLine.Option(
                names = "--date",
                paramLabel = "YYYY-MM-DD",
                description = "The trading day of the orders in an OUCH venue's file, whose ClOrdIDs have none.")
        @Nullable
        LocalDate date;

        Import() {
            super(AdminRole.RISK);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            List<VenueConfiguration> allVenues = configuration.get().venues();
            Optional<VenueConfiguration> namedVenue = allVenues.stream()
                    .filter(venue -> source.startsWith(venue.name() + "="))
                    .findFirst();
            Path file = Path.of(source.substring(
                    namedVenue.map(venue -> venue.name().length() + 1).orElse(0)));
            List<VenueConfiguration> venues = namedVenue.map(List::of).orElse(allVenues).stream()
                    .filter(venue -> venue.isFix() || (venue.isOuch() && namedVenue.isPresent()))
                    .toList();
            if (venues.isEmpty()) {
                throw new InvalidInputException(namedVenue
                        .map(venue -> "venue " + venue.name() + " does not use the protocol fix or ouch")
                        .orElse("no venue uses the protocol fix; an OUCH venue needs VENUE=FILE"));
            }
            LocalDate ouchDate = date;
            if (venues.get(0).isOuch() != (ouchDate != null)) {
                throw new InvalidInputException("--date is required for an OUCH venue, and only for one");
            }
            long cutoffNs = CutoffOptions.parseCutoffNs(cutoff);
            if (bustsRecoveredFills && cutoffNs == 0) {
                throw new InvalidInputException("--bust-recovered-fills needs --as-of");
            }
            if (cutoffNs != 0 && namedVenue.isEmpty() && venues.size() > 1) {
                throw new InvalidInputException(
                        "--as-of needs VENUE=FILE, because " + venues.size() + " venues use the protocol fix");
            }
            StatementImport statement = new StatementImport(session.createRequests(generateOrigin()), venues);
            boolean hasShortIds = venues.stream()
                    .anyMatch(venue -> venue.fix()
                            .filter(FixVenueSettings::shortClientOrderIds)
                            .isPresent());
            StatementCsv.readRows(file, row -> {
                if (ouchDate != null) {
                    statement.checkRow(row.withClOrdId(
                            ClientOrderIds.toFixOrderId(row.clOrdId(), TradingDays.fromDate(ouchDate))));
                } else {
                    statement.checkRow(hasShortIds ? row.expandClOrdId() : row);
                }
            });
            statement.finishCheck();
            boolean isRefused = statement.getRejectedCount() > 0 && !skipsRejectedRows;
            if (!isRefused) {
                statement.checkRestores(statement.getRejectedCount() == 0 ? cutoffNs : 0);
            }
            if (!isDryRun && !isRefused) {
                statement.bookNewRows();
            }
            if (cutoffNs != 0 && !isDryRun && statement.getRejectedCount() == 0) {
                report.addValue("unsettled_count", statement.settleVenues(cutoffNs, bustsRecoveredFills));
            }
            addResults(statement, report);
            if (isRefused) {
                getErrorOutput()
                        .println("rakestone: " + file + ": "
                                + statement.listRejections().get(0).describeProblem() + "; nothing was booked");
                return ExitCodes.BAD_INPUT;
            }
            return statement.getRejectedCount() == 0 ? ExitCodes.DONE : ExitCodes.REFUSED;
        }

        private static void addResults(StatementImport statement, Report report) {
            report.addValue("booked_count", statement.getBookedCount());
            report.addValue("known_count", statement.getKnownCount());
            report.addValue("missing_count", statement.countNewRows());
            report.addValue("rejected_count", statement.getRejectedCount());
            if (statement.getRoundedCount() > 0) {
                report.addValue("rounded_price_count", statement.getRoundedCount());
            }
            Table table = report.addTable("rejected_rows", "line", "column", "value", "problem");
            statement
                    .listRejections()
                    .forEach(row -> table.addRow(row.lineNumber(), row.column(), row.value(), row.problem()));
        }
    }
}
