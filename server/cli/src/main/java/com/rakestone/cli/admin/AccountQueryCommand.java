package com.rakestone.cli.admin;

import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import java.util.Optional;
import picocli.CommandLine.Option;

/** A query of one account or of all accounts. */
abstract class AccountQueryCommand extends AdminCommand {
    @Option(names = "--account", paramLabel = "NAME", description = "Only this account.")
    String account = "";

    AccountQueryCommand() {
        super(AdminRole.VIEW);
    }

    abstract Command buildQuery();

    abstract void addResults(AdminSession session, GroupResults results, Report report);

    final HaltTarget getTarget() {
        return account.isEmpty() ? HaltTarget.FIRM : HaltTarget.ofAccount(account);
    }

    /** Returns the query for the allocations that the per-venue layout adds to the report. */
    Optional<Command> buildAllocationQuery() {
        return Optional.empty();
    }

    /** Adds what belongs to no account, to a report of all accounts. */
    void addOtherTables(AdminSession session, Report report) {}

    @Override
    protected final int runRequests(AdminSession session, Report report) {
        HaltTarget target = getTarget();
        GroupResults results = session.query(target, buildQuery());
        addResults(session, results, report);
        if (account.isEmpty() && results.getExitCode() == ExitCodes.DONE) {
            addOtherTables(session, report);
        }
        if (session.configuration().deriveLayout() == Layout.PER_VENUE) {
            buildAllocationQuery()
                    .ifPresent(query ->
                            AllocationTables.addAllocations(session, account, session.query(target, query), report));
        }
        return results.reportFailures(report);
    }
}
