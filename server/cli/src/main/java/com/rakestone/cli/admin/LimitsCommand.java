package com.rakestone.cli.admin;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.LimitLoad;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.LimitsFile;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolScales;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rakestone limits}. */
@CommandLine.Command(
        name = "limits",
        description = "Show or change risk limits.",
        subcommands = {
            LimitsCommand.Show.class,
            LimitsSetCommand.class,
            LimitsCommand.Apply.class,
            LimitsCommand.History.class
        })
public final class LimitsCommand {

    @CommandLine.Command(name = "show", description = "Print the limits in force.")
    static final class Show extends AccountQueryCommand {
        @Override
        void addResults(AdminSession session, GroupResults results, Report report) {
            LimitTables.addLimits(results, session.getScales(results), report);
        }

        @Override
        Command buildQuery() {
            return new Command.QueryLimits(account);
        }

        @Override
        void addOtherTables(AdminSession session, Report report) {
            GroupResults states = session.query(HaltTarget.FIRM, new Command.QueryGroupState());
            states.results().forEach(GroupResult::requireDone);
            LimitTables.addScopeLimits(states, report);
        }

        @Override
        Optional<Command> buildAllocationQuery() {
            return Optional.of(new Command.QueryAllocations(account, false));
        }
    }

    @CommandLine.Command(
            name = "apply",
            description = "Replace all limits with those of a file, atomically in each group.")
    static final class Apply extends ChangeCommand {
        @Parameters(paramLabel = "FILE", description = "A limits.csv file.")
        Path file = Path.of("");

        @Option(
                names = "--dry-run",
                description =
                        "Print the changes, and the accounts that would be over a limit, without changing anything.")
        boolean isDryRun;

        Apply() {
            super(AdminRole.RISK);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            SymbolScales scales = session.getScales();
            LimitTable limits = LimitsFile.read(file, scales);
            if (limits.accounts().isEmpty()) {
                throw new InvalidInputException(file + " has no rows, so it would remove every limit");
            }
            session.requireRoutes(file, limits.accounts().stream().map(AccountLimits::account));

            report.addValue("dry_run", isDryRun);
            CommandOrigin origin = createOrigin(report);
            GroupResults results =
                    new GroupResults(LimitLoad.replaceLimits(session.createRequests(origin), limits, isDryRun, origin));
            LimitTables.addFileChanges(results, scales, report);
            if (isDryRun && results.getExitCode() == ExitCodes.DONE) {
                GroupResults exposures = session.query(HaltTarget.FIRM, new Command.QueryExposure("", true));
                exposures.results().forEach(GroupResult::requireDone);
                LimitExcess.reportExcesses(
                        limits,
                        exposures,
                        limits.hasOptionalLimit() ? FirmExposure.queryBandTops(session) : Map.of(),
                        scales,
                        report);
            }
            return isDryRun ? results.reportOutcomes(report) : AllocationTables.awaitCut(session, results, report);
        }
    }

    @CommandLine.Command(name = "history", description = "Print recent limit changes with their authors and reasons.")
    static final class History extends AccountQueryCommand {
        @Override
        void addResults(AdminSession session, GroupResults results, Report report) {
            LimitTables.addHistory(results, session.getScales(results), report);
        }

        @Override
        Command buildQuery() {
            return new Command.QueryLimitHistory(account);
        }
    }
}
