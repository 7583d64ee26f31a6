package com.rakestone.cli.admin;

import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import java.util.List;
import picocli.CommandLine;

/** {@code rakestone clear-breaks}. */
@CommandLine.Command(
        name = "clear-breaks",
        description = "Acknowledge alarms. Exits with 1 if a venue break remains, which needs 'session resync'.")
public final class ClearBreaksCommand extends ChangeCommand {
    ClearBreaksCommand() {
        super(AdminRole.OPERATE);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        int exitCode = executeAndReport(session, HaltTarget.FIRM, new Command.ClearBreaks(), report);
        ClusterStatus status = session.getStatus();
        if (status.groups().stream().anyMatch(group -> group.findCurrentEngine().isEmpty())) {
            status = session.client().getStatus(timeout);
        }
        return reportRemainingBreaks(status, exitCode, report);
    }

    /** Returns the command's exit code, given the {@code exitCode} of its journal entries and the later {@code status}. */
    static int reportRemainingBreaks(ClusterStatus status, int exitCode, Report report) {
        List<String> brokenVenues = SessionCommand.listBrokenVenues(status);
        if (brokenVenues.isEmpty()
                && status.groups().stream()
                        .anyMatch(group -> group.findCurrentEngine().isEmpty())) {
            report.addValue(
                    "warning", "a group did not report its state, so a venue break may remain; run 'rakestone status'");
            return ExitCodes.UNKNOWN_OUTCOME;
        }
        if (brokenVenues.isEmpty()) {
            return exitCode;
        }
        report.addValue(
                "warning",
                "a venue break remains at " + String.join(", ", brokenVenues)
                        + "; only 'session resync --venue NAME' ends it");
        return Math.max(exitCode, ExitCodes.REFUSED);
    }
}
