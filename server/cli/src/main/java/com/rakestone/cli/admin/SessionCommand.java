package com.rakestone.cli.admin;

import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.supervisor.Polling;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import picocli.CommandLine;

/** {@code rakestone session}. */
@CommandLine.Command(
        name = "session",
        description = "Recover from a venue break or a dead venue, or show and set FIX sequence numbers.",
        subcommands = {
            SessionCommand.Resync.class,
            SessionCommand.Detach.class,
            SessionCommand.ConfirmCancels.class,
            SessionNumbersCommand.Show.class,
            SessionNumbersCommand.Change.class
        })
public final class SessionCommand {
    /** Returns the venues that have a session with a break, according to the primaries that answered. */
    static List<String> listBrokenVenues(ClusterStatus status) {
        return status.streamPrimaryEngines()
                .flatMap(engine -> engine.sessions().stream())
                .filter(EngineSummary.Session::hasBreak)
                .map(EngineSummary.Session::venue)
                .distinct()
                .toList();
    }

    private abstract static class VenueChange extends ChangeCommand {
        @CommandLine.Option(names = "--venue", required = true, paramLabel = "NAME", description = "The venue.")
        String venue = "";

        VenueChange() {
            super(AdminRole.OPERATE);
        }

        final GroupResults executeForVenue(AdminSession session, IntFunction<Command> commandFactory, Report report) {
            int venueId = findRemovedVenueId(session)
                    .orElseGet(() -> configuration.get().getVenue(venue).id());
            return session.execute(HaltTarget.ofVenue(venueId), createOrigin(report), commandFactory.apply(venueId));
        }

        /** A removed session can outlast its venue's table in the configuration file. */
        private Optional<Integer> findRemovedVenueId(AdminSession session) {
            if (configuration.get().venues().stream()
                    .anyMatch(known -> known.name().equals(venue))) {
                return Optional.empty();
            }
            return session.getStatus()
                    .streamPrimaryEngines()
                    .flatMap(engine -> engine.sessions().stream())
                    .filter(journaled -> journaled.venue().equals(venue))
                    .map(EngineSummary.Session::venueId)
                    .findFirst();
        }
    }

    @CommandLine.Command(
            name = "resync",
            description =
                    "End a venue's breaks: cancel all orders of those sessions, book their fills, and agree on the numbering.")
    static final class Resync extends VenueChange {
        @Override
        protected int runRequests(AdminSession session, Report report) {
            GroupResults results = executeForVenue(session, Command.ResyncSessions::new, report);
            if (results.getExitCode() != ExitCodes.DONE) {
                return results.reportOutcomes(report);
            }
            if (results.results().stream().allMatch(result -> result.affectedCount() == 0)) {
                return reportAbsentBreak(session.getStatus(), results, report);
            }
            boolean isResynchronized =
                    Polling.pollUntil(() -> isResynchronized(session.getStatus(), results), isDone -> isDone, timeout);
            report.addValue("resynchronized", isResynchronized);
            if (!isResynchronized) {
                report.addValue(
                        "warning", "the break stays until venue " + venue + " answers; the request remains in force");
            }
            results.reportOutcomes(report);
            return isResynchronized ? ExitCodes.DONE : ExitCodes.UNKNOWN_OUTCOME;
        }

        /** A repeated command finds no break either, so only a session that is down makes this a failure. */
        private int reportAbsentBreak(ClusterStatus status, GroupResults results, Report report) {
            boolean isUp = isResynchronized(status, results)
                    && status.streamPrimaryEngines()
                            .flatMap(engine -> engine.sessions().stream())
                            .noneMatch(session -> session.venue().equals(venue) && session.isDown());
            report.addValue("resynchronized", isUp);
            report.addValue(
                    "warning",
                    "no session of venue " + venue + " had a break, so nothing has changed"
                            + (isUp ? "" : "; a session is down, and the primary's log has the cause"));
            results.reportOutcomes(report);
            return isUp ? ExitCodes.DONE : ExitCodes.REFUSED;
        }

        private boolean isResynchronized(ClusterStatus status, GroupResults results) {
            return !listBrokenVenues(status).contains(venue)
                    && results.results().stream()
                            .allMatch(result -> status.findPrimary(result.groupId())
                                    .flatMap(ReplicaStatus::engine)
                                    .isPresent());
        }
    }

    @CommandLine.Command(
            name = "detach",
            description = "Finish 'day close' without a venue. Its exposure stays reserved until it answers."
                    + " If only a removed session of the venue is down, stop waiting for its busts.")
    static final class Detach extends VenueChange {
        @Override
        protected int runRequests(AdminSession session, Report report) {
            return executeForVenue(session, Command.DetachSessions::new, report).reportOutcomes(report);
        }
    }

    @CommandLine.Command(
            name = "confirm-cancels",
            description = "After a restore, record that the venue has canceled every order of the restored groups.")
    static final class ConfirmCancels extends VenueChange {
        @Override
        protected int runRequests(AdminSession session, Report report) {
            return executeForVenue(session, Command.ConfirmCancels::new, report).reportOutcomes(report);
        }
    }
}
