package com.rakestone.cli.admin;

import com.rakestone.admin.status.SessionState;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.sbe.HaltScope;
import picocli.CommandLine;

/** {@code rakestone resume}. */
@CommandLine.Command(name = "resume", description = "End the halt or kill of exactly this scope.")
public final class ResumeCommand extends ScopedCommand {
    ResumeCommand() {
        super(Command.Resume::new);
    }

    /** A group learns of a direct cancel only from its venue, and turns it into a kill then. */
    @Override
    protected int runRequests(AdminSession session, Report report) {
        GroupResults results = executeInScope(session, report);
        int exitCode = results.reportOutcomes(report);
        HaltTarget target = scope.toTarget(configuration.get());
        if (exitCode != ExitCodes.DONE || target.scope() != HaltScope.VENUE || !isDisconnected(session, target.id())) {
            return exitCode;
        }
        report.addValue(
                "warning",
                "a session of this venue is down; after 'venue cancel-all --direct', its reconnection kills the venue, so repeat this command then");
        return results.results().stream().allMatch(result -> result.affectedCount() > 0)
                ? exitCode
                : ExitCodes.UNKNOWN_OUTCOME;
    }

    private static boolean isDisconnected(AdminSession session, int venueId) {
        return session.getStatus().groups().stream()
                .anyMatch(group -> group.findCurrentEngine().stream()
                        .flatMap(engine -> engine.sessions().stream()
                                .filter(link -> !engine.retiredSessionIds().contains(link.sessionId())))
                        .anyMatch(link -> link.venueId() == venueId
                                && group.getSessionState(link.sessionId()) == SessionState.DOWN));
    }
}
