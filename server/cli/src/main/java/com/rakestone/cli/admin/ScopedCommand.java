package com.rakestone.cli.admin;

import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import java.util.function.Function;
import picocli.CommandLine.ArgGroup;

/** A risk command for the firm, an account, a strategy, a venue or a symbol. */
abstract class ScopedCommand extends ChangeCommand {
    @ArgGroup(multiplicity = "1", heading = "Scope, exactly one:%n")
    ScopeOptions scope = new ScopeOptions();

    private final Function<HaltTarget, Command> commandFactory;

    ScopedCommand(Function<HaltTarget, Command> commandFactory) {
        super(AdminRole.RISK);
        this.commandFactory = commandFactory;
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        return executeInScope(session, report).reportOutcomes(report);
    }

    final GroupResults executeInScope(AdminSession session, Report report) {
        HaltTarget target = scope.toTarget(configuration.get());
        return session.execute(target, createOrigin(report), commandFactory.apply(target));
    }
}
