package com.rakestone.cli.admin;

import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.admin.status.GroupStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.replication.CommandReply;
import com.rakestone.supervisor.Polling;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Makes every replica archive its group's committed entries, and waits for that. */
final class JournalArchiving {

    private JournalArchiving() {}

    /** Every group in {@code status} must have a primary. Returns the exit code. */
    static int archiveJournals(AdminSession session, ClusterStatus status, Report report) {
        Table table = report.addTable("archives", "group", "replica", "outcome", "message");
        int exitCode = ExitCodes.DONE;
        for (GroupStatus group : status.groups()) {
            AdminRequest request = new AdminRequest.ArchiveJournal(
                    group.findPrimary().orElseThrow().journal().appliedIndex());
            // The first request starts the work, so the replicas archive concurrently.
            group.replicas()
                    .forEach(replica -> sendRequest(session, group, replica, request, AdminSession.STATUS_TIMEOUT));
            int voterCount = GroupStatus.countVoters(
                    group.replicas(),
                    session.configuration().getGroup(group.groupId()).replicas().size());
            int archivedCount = 0;
            for (ReplicaStatus replica : group.replicas()) {
                boolean isAwaited = replica.replication().isCaughtUp();
                GroupResult result = awaitArchive(
                        timeout -> sendRequest(session, group, replica, request, timeout),
                        replica.isReachable(),
                        session.timeout());
                table.addRow(group.groupId(), replica.replicaId(), result.outcome(), result.message());
                if (result.outcome() == Outcome.DONE) {
                    archivedCount += replica.replicaId() < voterCount ? 1 : 0;
                } else if (isAwaited) {
                    exitCode = ExitCodes.UNKNOWN_OUTCOME;
                }
            }
            // As many as a commit needs, so that a stopped replica does not fail the close.
            if (archivedCount <= voterCount / 2) {
                exitCode = ExitCodes.UNKNOWN_OUTCOME;
            }
        }
        if (exitCode != ExitCodes.DONE) {
            report.addValue(
                    "next_step",
                    "the day is closed, but an archive is incomplete: its replica is unreachable, or made no progress within --timeout; repeat rakestone day close");
        }
        return exitCode;
    }

    /**
     * Polls one replica until its archive is complete, or has made no progress for {@code timeout}.
     *
     * @param sender sends the request with the given timeout
     * @param isReachable whether the replica has answered the status request; if not, it must answer the first poll
     */
    static GroupResult awaitArchive(Function<Duration, GroupResult> sender, boolean isReachable, Duration timeout) {
        GroupResult result = sender.apply(isReachable ? timeout : AdminSession.STATUS_TIMEOUT);
        // A replica that restarts repeats its earlier messages, which are no progress.
        Set<String> seenMessages = new HashSet<>();
        Predicate<GroupResult> showsProgress = reply ->
                reply.message().startsWith(CommandReply.ARCHIVE_PREFIX) && !seenMessages.contains(reply.message());
        boolean shouldPoll = isReachable || showsProgress.test(result);
        while (shouldPoll && result.outcome() == Outcome.UNKNOWN) {
            seenMessages.add(result.message());
            result = Polling.pollUntil(
                    () -> sender.apply(timeout),
                    reply -> reply.outcome() != Outcome.UNKNOWN || showsProgress.test(reply),
                    timeout);
            shouldPoll = showsProgress.test(result);
        }
        return result;
    }

    private static GroupResult sendRequest(
            AdminSession session, GroupStatus group, ReplicaStatus replica, AdminRequest request, Duration timeout) {
        return session.client().sendToReplica(group.groupId(), replica.replicaId(), request, timeout);
    }
}
