package com.rakestone.gateway.metrics;

import com.rakestone.admin.status.JournalStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.ReplicationStatus;
import com.rakestone.admin.status.TakeoverReport;
import com.rakestone.gateway.metrics.MetricSet.Family;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The metrics of one replica's role, journal, disk, peers and takeovers. */
public final class ReplicationMetrics {
    private static final double MILLISECONDS_PER_SECOND = 1e3;

    private ReplicationMetrics() {}

    public static void addMetrics(MetricSet metrics, Sample sample) {
        ReplicaStatus status = sample.status();
        metrics.addGauge("role", "1 for the replica's role.").addStates("role", status.role());
        metrics.addGauge("epoch", "The highest epoch that the replica has promised.")
                .addValue(status.epoch());
        metrics.addGauge(
                        "caught_up",
                        "1 if the replica leads or follows a primary, with a lag within the limit, and is able to lead.")
                .addFlag(status.replication().isCaughtUp());
        metrics.addGauge("commit_stalled", "1 on a primary whose entries have waited for a second without any commit.")
                .addFlag(status.replication().isCommitStalled());
        metrics.addGauge("replica_alarms", "The alarms of this process. The status command has their texts.")
                .addValue(status.alarms().size());
        Family lag = metrics.addGauge("lag_seconds", "How far the state machine is behind the committed entries.");
        status.replication().lagMs().ifPresent(lagMs -> lag.addValue(lagMs / MILLISECONDS_PER_SECOND));
        metrics.addHistogram(
                "commit_latency_seconds",
                "On a primary, from the sealing of a journal entry's batch until it is applied and its venue requests are written.",
                sample.commitLatency());
        metrics.addGauge("disk_free_bytes", "Free space on the fuller of the data and archive disks.")
                .addValue(sample.freeDiskBytes());
        metrics.addGauge("disk_space_low", "1 if free space is below gateway.low_disk_space_mib.")
                .addFlag(sample.isDiskSpaceLow());
        addJournal(metrics, status.journal());
        addPeers(metrics, status.replication().peers());
        status.replication().findLastTakeover().ifPresent(takeover -> addTakeover(metrics, takeover));
    }

    private static void addJournal(MetricSet metrics, JournalStatus journal) {
        Family index = metrics.addGauge("journal_index", "The highest journal index at each stage.");
        index.addValue(journal.lastIndex(), "stage", "appended");
        index.addValue(journal.commitIndex(), "stage", "committed");
        index.addValue(journal.appliedIndex(), "stage", "applied");
        index.addValue(journal.snapshotIndex(), "stage", "snapshot");
    }

    private static void addPeers(MetricSet metrics, List<ReplicationStatus.Peer> peers) {
        Family reachable = metrics.addGauge("peer_reachable", "1 if the peer was heard within the failure timeout.");
        Family lag = metrics.addGauge("peer_lag_entries", "Committed entries that the peer had not applied.");
        Family mismatch = metrics.addGauge("peer_digest_mismatch", "1 if the peer's state digest differs.");
        for (ReplicationStatus.Peer peer : peers) {
            String[] labels = {"peer", Integer.toString(peer.replicaId())};
            boolean isReachable = peer.role() != ReplicaStatus.Role.UNREACHABLE;
            reachable.addFlag(isReachable, labels);
            if (peer.lagMs().isPresent()) {
                lag.addValue(peer.lagEntries(), labels);
            }
            if (isReachable || peer.hasDigestMismatch()) {
                mismatch.addFlag(peer.hasDigestMismatch(), labels);
            }
        }
    }

    private static void addTakeover(MetricSet metrics, TakeoverReport takeover) {
        metrics.addGauge("last_takeover_timestamp_seconds", "When this process last began to serve as primary.")
                .addValue(TimeUnit.NANOSECONDS.toSeconds(takeover.wallClockTimeNs()));
        Family steps = metrics.addGauge("last_takeover_step_seconds", "The duration of each step of that takeover.");
        Map.of(
                        "detection", takeover.detectionUs(),
                        "election", takeover.electionUs(),
                        "epoch_start", takeover.epochStartUs(),
                        "reconciliation", takeover.reconciliationUs())
                .forEach((step, durationUs) ->
                        steps.addValue(durationUs / MetricSet.MICROSECONDS_PER_SECOND, "step", step));
        metrics.addGauge("last_takeover_in_doubt_requests", "Venue requests without a report at that takeover.")
                .addValue(takeover.inDoubtCount());
        metrics.addGauge("last_takeover_resent_requests", "In-doubt requests that the venues had not received.")
                .addValue(takeover.resentCount());
    }
}
