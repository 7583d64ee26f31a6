package com.rakestone.cli.replica;

import com.rakestone.cli.Report;
import com.rakestone.cli.admin.AdminSession;
import com.rakestone.cli.admin.ChangeCommand;
import com.rakestone.config.AdminRole;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import picocli.CommandLine;

/** {@code rakestone accept-journal}. */
@CommandLine.Command(
        name = "accept-journal",
        description =
                "After a reboot of the gateway hosts, trade without waiting for an unreachable venue. Not for old copies of data.")
public final class AcceptJournalCommand extends ChangeCommand {
    AcceptJournalCommand() {
        super(AdminRole.OPERATE);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        return executeAndReport(session, HaltTarget.FIRM, new Command.AcceptJournal(), report);
    }
}
