package com.rakestone.gateway.session;

import com.rakestone.admin.status.TakeoverReport;
import com.rakestone.replication.Takeover;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.concurrent.EpochNanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times each takeover until its sessions are sending, logs it as one record, and keeps the latest ones. */
final class TakeoverLog {
    private static final Logger LOG = LoggerFactory.getLogger(TakeoverLog.class);
    private static final int MAX_REPORT_COUNT = 16;

    private final Supplier<VenueSession[]> sessions;
    private final EpochNanoClock wallClock;
    private final Deque<TakeoverReport> reports = new ArrayDeque<>();
    private @Nullable Takeover pendingTakeover;
    private long servingTimeNs;
    private long servingWallClockTimeNs;
    private long inDoubtCount;

    TakeoverLog(Supplier<VenueSession[]> sessions, EpochNanoClock wallClock) {
        this.sessions = sessions;
        this.wallClock = wallClock;
    }

    void setTakeover(@Nullable Takeover takeover, long unansweredCount, long nowNs) {
        pendingTakeover = takeover;
        servingTimeNs = nowNs;
        servingWallClockTimeNs = wallClock.nanoTime();
        inDoubtCount = unansweredCount;
    }

    void poll(long nowNs) {
        if (pendingTakeover == null) {
            return;
        }
        long resentCount = 0;
        for (VenueSession session : sessions.get()) {
            if (!session.isSendingOrDown()) {
                return;
            }
            resentCount += session.adapter.getNotReceivedCount();
        }
        addReport(createReport(pendingTakeover, nowNs, resentCount));
        pendingTakeover = null;
    }

    List<TakeoverReport> getReports() {
        return List.copyOf(reports);
    }

    private TakeoverReport createReport(Takeover takeover, long nowNs, long resentCount) {
        return new TakeoverReport(
                takeover.epoch(),
                servingWallClockTimeNs,
                takeover.detection().reason(),
                TimeUnit.NANOSECONDS.toMicros(
                        takeover.detection().detectedNs() - takeover.detection().lastContactNs()),
                TimeUnit.NANOSECONDS.toMicros(
                        takeover.electedNs() - takeover.detection().detectedNs()),
                TimeUnit.NANOSECONDS.toMicros(servingTimeNs - takeover.electedNs()),
                TimeUnit.NANOSECONDS.toMicros(nowNs - servingTimeNs),
                inDoubtCount,
                resentCount);
    }

    private void addReport(TakeoverReport report) {
        if (reports.size() == MAX_REPORT_COUNT) {
            reports.remove();
        }
        reports.add(report);
        LOG.info(
                "Takeover: epoch={} detection_us={} election_us={} epoch_start_us={} reconciliation_us={} in_doubt={} resent={} reason=\"{}\"",
                report.epoch(),
                report.detectionUs(),
                report.electionUs(),
                report.epochStartUs(),
                report.reconciliationUs(),
                report.inDoubtCount(),
                report.resentCount(),
                report.reason());
    }
}
