package com.rakestone.cli.admin;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.PositionLoad;
import com.rakestone.cli.Converters;
import com.rakestone.cli.DecimalOptions;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.config.AdminRole;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.PositionsFile;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolScales;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rakestone positions}. */
@CommandLine.Command(
        name = "positions",
        description = "Load opening positions, or correct current ones.",
        subcommands = {PositionsCommand.Load.class, PositionsCommand.SetCurrent.class})
public final class PositionsCommand {
    private abstract static class PositionChange extends ChangeCommand {
        @Option(names = "--dry-run", description = "Print the resulting positions without changing them.")
        boolean isDryRun;

        @Option(
                names = "--booked-only",
                description =
                        "Confirm that the positions include no execution that the gateway has yet to book. Required if a venue may hold one.")
        boolean isBookedOnly;

        private @Nullable SymbolScales scales;

        PositionChange() {
            super(AdminRole.RISK);
        }

        final SymbolScales getScales(AdminSession session) {
            if (scales == null) {
                scales = session.getScales();
            }
            return scales;
        }

        final BigDecimal toDecimal(String symbol, long quantity) {
            return Objects.requireNonNull(scales).getScale(symbol).toQuantityDecimal(quantity);
        }

        /** Throws {@link AdminException} to refuse the planned {@code changes}. */
        void checkChanges(List<PositionLoad.Change> changes) {}

        final int changePositions(
                AdminSession session,
                List<OpeningPosition> positions,
                PositionLoad.Mode mode,
                long cutoffNs,
                Report report) {
            report.addValue("dry_run", isDryRun);
            CommandOrigin origin = createOrigin(report);
            PositionLoad load = new PositionLoad(session.createRequests(origin), isDryRun);
            List<PositionLoad.Change> changes = load.planChanges(positions, mode, cutoffNs);
            checkChanges(changes);
            if (!isBookedOnly && (commandId == null || !load.isRetry(commandId))) {
                requireBookedExecutions(load, mode);
            }
            GroupResults results = new GroupResults(isDryRun ? load.validateChanges() : load.applyChanges(origin));
            int exitCode =
                    isDryRun ? results.reportOutcomes(report) : AllocationTables.awaitCut(session, results, report);
            // A group that recognizes a retry does not make the planned changes.
            if (results.getExitCode() == ExitCodes.DONE
                    && results.results().stream().noneMatch(GroupResult::isRetry)) {
                reportChanges(changes, report);
            }
            if (mode == PositionLoad.Mode.LOAD) {
                Table table = report.addTable("omitted_positions", "account", "symbol", "old_position");
                load.listOmittedPositions(positions)
                        .forEach(row ->
                                table.addRow(row.account(), row.symbol(), toDecimal(row.symbol(), row.position())));
            }
            return exitCode;
        }

        private static void requireBookedExecutions(PositionLoad load, PositionLoad.Mode mode) {
            load.findUnbookedSource().ifPresent(source -> {
                throw new AdminException(
                        Outcome.REFUSED,
                        source + ", so an execution in these positions could be booked again; "
                                + (mode == PositionLoad.Mode.SET
                                        ? "book it with 'executions import'"
                                        : "state the file's cutoff with --as-of")
                                + ", or add --booked-only if they have none; nothing was changed");
            });
        }

        private void reportChanges(List<PositionLoad.Change> changes, Report report) {
            Table table = report.addTable("positions", "account", "symbol", "old_position", "new_position");
            changes.forEach(row -> table.addRow(
                    row.account(),
                    row.symbol(),
                    toDecimal(row.symbol(), row.oldPosition()),
                    toDecimal(row.symbol(), row.newPosition())));
        }
    }

    @CommandLine.Command(
            name = "load",
            description = {
                "Replace every position by those of a file. A position that it omits becomes flat.",
                "While the day is open, the file has its opening positions, and its fills stay booked on top of them. After 'day close', the file includes those fills. To correct a current position, use 'positions set'."
            })
    static final class Load extends PositionChange {
        @Parameters(paramLabel = "FILE", description = "A positions.csv file.")
        Path file = Path.of("");

        @Option(
                names = "--as-of",
                paramLabel = "TIME",
                description =
                        "The venues' time up to which the file includes the executions of closed days, such as 2027-01-08T21:00:00Z. By default, it includes those that are booked.")
        @Nullable
        String cutoff;

        @Option(names = "--partial", description = "Keep the positions that the file omits.")
        boolean isPartial;

        @Option(
                names = "--opening",
                description =
                        "Confirm that the file excludes the open day's fills. Required if a loaded position has any.")
        boolean isOpening;

        /** A file of current positions looks like one of opening positions, and would count the day's fills twice. */
        @Override
        void checkChanges(List<PositionLoad.Change> changes) {
            for (PositionLoad.Change change : changes) {
                boolean isAppliedRetry = commandId != null && change.newPosition() == change.oldPosition();
                if (change.filledQuantity() != 0 && !isOpening && !isAppliedRetry) {
                    throw new AdminException(
                            Outcome.REFUSED,
                            file + ": account " + change.account() + " has net fills of "
                                    + toDecimal(change.symbol(), change.filledQuantity())
                                            .toPlainString()
                                    + " in " + change.symbol() + " today, so its position would be "
                                    + toDecimal(change.symbol(), change.newPosition())
                                            .toPlainString()
                                    + "; use 'positions set' if the file includes the day's fills, or add --opening if not; nothing was changed");
                }
            }
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            return changePositions(
                    session,
                    readFile(session, file, getScales(session)),
                    isPartial ? PositionLoad.Mode.PARTIAL_LOAD : PositionLoad.Mode.LOAD,
                    parseCutoffNs(),
                    report);
        }

        private long parseCutoffNs() {
            if (cutoff != null && isBookedOnly) {
                throw new InvalidInputException("expected either --as-of or --booked-only");
            }
            return CutoffOptions.parseCutoffNs(cutoff);
        }
    }

    @CommandLine.Command(
            name = "set",
            description =
                    "Adjust current positions, which include the day's booked fills, and keep the others. To book a venue's execution, use 'executions import'.")
    static final class SetCurrent extends PositionChange {
        static final class RowOptions {
            @Option(names = "--account", required = true, paramLabel = "NAME")
            String account = "";

            @Option(names = "--symbol", required = true, paramLabel = "NAME")
            String symbol = "";

            @Option(
                    names = "--position",
                    required = true,
                    paramLabel = "N",
                    converter = Converters.Decimal.class,
                    description = "Negative for a short position.")
            BigDecimal position = BigDecimal.ZERO;
        }

        @Parameters(paramLabel = "FILE", arity = "0..1", description = "A positions.csv file.")
        @Nullable
        Path file;

        @CommandLine.ArgGroup(exclusive = false, heading = "One position, instead of FILE:%n")
        @Nullable
        RowOptions row;

        @Override
        protected int runRequests(AdminSession session, Report report) {
            return changePositions(session, readPositions(session), PositionLoad.Mode.SET, 0, report);
        }

        private List<OpeningPosition> readPositions(AdminSession session) {
            if (file != null && row == null) {
                return readFile(session, file, getScales(session));
            }
            if (file != null || row == null) {
                throw new InvalidInputException("expected either FILE, or --account, --symbol and --position");
            }
            session.requireRoutes(configuration.getFile(), Stream.of(row.account));
            return List.of(new OpeningPosition(
                    row.account,
                    row.symbol,
                    DecimalOptions.toQuantity(
                            "--position", row.position, getScales(session).getScale(row.symbol))));
        }
    }

    private static List<OpeningPosition> readFile(AdminSession session, Path file, SymbolScales scales) {
        List<OpeningPosition> positions = PositionsFile.read(file, scales);
        session.requireRoutes(file, positions.stream().map(OpeningPosition::account));
        return positions;
    }
}
