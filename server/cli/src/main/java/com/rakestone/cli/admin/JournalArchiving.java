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
import com.rakestone.supervisor.Polling;

/** Makes every replica archive its group's committed entries, and waits for that. */
final class JournalArchiving {
    /** As many as a commit needs, so that one stopped replica does not fail the close. */
    private static final int REQUIRED_REPLICA_COUNT = 2;

    private JournalArchiving() {}

    /** Every group in {@code status} must have a primary. Returns the exit code. */
    static int archiveJournals(AdminSession session, ClusterStatus status, Report report) {
        Table table = report.addTable("archives", "group", "replica", "outcome", "message");
        int exitCode = ExitCodes.DONE;
        for (GroupStatus group : status.groups()) {
            AdminRequest request = new AdminRequest.ArchiveJournal(
                    group.findPrimary().orElseThrow().journal().appliedIndex());
            // The first request starts the work, so the replicas archive concurrently.
            group.replicas().forEach(replica -> sendRequest(session, group, replica, request));
            int archivedCount = 0;
            for (ReplicaStatus replica : group.replicas()) {
                boolean isAwaited = replica.replication().isCaughtUp();
                GroupResult result = Polling.pollUntil(
                        () -> sendRequest(session, group, replica, request),
                        reply -> reply.outcome() != Outcome.UNKNOWN || !replica.isReachable(),
                        session.timeout());
                table.addRow(group.groupId(), replica.replicaId(), result.outcome(), result.message());
                if (result.outcome() == Outcome.DONE) {
                    archivedCount++;
                } else if (isAwaited) {
                    exitCode = ExitCodes.UNKNOWN_OUTCOME;
                }
            }
            if (archivedCount < REQUIRED_REPLICA_COUNT) {
                exitCode = ExitCodes.UNKNOWN_OUTCOME;
            }
        }
        return exitCode;
    }

    private static GroupResult sendRequest(
            AdminSession session, GroupStatus group, ReplicaStatus replica, AdminRequest request) {
        return session.client()
                .sendToReplica(group.groupId(), replica.replicaId(), request, AdminSession.STATUS_TIMEOUT);
    }
}
