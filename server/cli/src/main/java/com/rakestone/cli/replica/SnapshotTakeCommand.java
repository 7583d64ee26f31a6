package com.rakestone.cli.replica;

import com.rakestone.cli.Report;
import com.rakestone.cli.admin.AdminSession;
import com.rakestone.cli.admin.ChangeCommand;
import com.rakestone.config.AdminRole;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import picocli.CommandLine;

/** {@code rakestone snapshot take}. */
@CommandLine.Command(name = "take", description = "Make every replica start a snapshot.")
public final class SnapshotTakeCommand extends ChangeCommand {
    SnapshotTakeCommand() {
        super(AdminRole.OPERATE);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        return executeAndReport(session, HaltTarget.FIRM, new Command.TakeSnapshot(), report);
    }
}
