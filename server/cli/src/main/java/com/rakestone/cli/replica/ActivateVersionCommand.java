package com.rakestone.cli.replica;

import com.rakestone.cli.Report;
import com.rakestone.cli.admin.AdminSession;
import com.rakestone.cli.admin.ChangeCommand;
import com.rakestone.config.AdminRole;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import picocli.CommandLine;

/** {@code rakestone activate-version}. */
@CommandLine.Command(
        name = "activate-version",
        description = "Switch each group to a version that all its replicas support. It cannot be undone.")
public final class ActivateVersionCommand extends ChangeCommand {
    @CommandLine.Parameters(paramLabel = "VERSION", description = "One of the versions that status lists.")
    int version;

    ActivateVersionCommand() {
        super(AdminRole.OPERATE);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        return executeAndReport(session, HaltTarget.FIRM, new Command.ActivateVersion(version), report);
    }
}
