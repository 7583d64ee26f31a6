package com.rakestone.gateway.session;

import com.rakestone.admin.status.TakeoverReport;
import com.rakestone.replication.Takeover;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times each takeover until its sessions are sending, logs it as one record, and keeps the latest ones. It is thread-safe. */
final class TakeoverLog {
    private static final Logger LOG = LoggerFactory.getLogger(TakeoverLog.class);
    private static final int MAX_REPORT_COUNT = 16;

    private final NanoClock clock;
    private final EpochNanoClock wallClock;
    private final Deque<TakeoverReport> reports = new ArrayDeque<>();

    TakeoverLog(NanoClock clock, EpochNanoClock wallClock) {
        this.clock = clock;
        this.wallClock = wallClock;
    }

    /** The takeover is logged once each of {@code stageCount} venue stages has reconciled its sessions. */
    Measurement startMeasurement(Takeover takeover, long inDoubtCount, int stageCount) {
        return new Measurement(takeover, inDoubtCount, stageCount);
    }

    synchronized List<TakeoverReport> getReports() {
        return List.copyOf(reports);
    }

    private synchronized void addReport(TakeoverReport report) {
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

    /** One takeover. A stage that steps down first leaves it incomplete. */
    final class Measurement {
        private final Takeover takeover;
        private final long inDoubtCount;
        private final long servingTimeNs = clock.nanoTime();
        private final long servingWallClockTimeNs = wallClock.nanoTime();
        private int remainingStageCount;
        private long resentCount;

        private Measurement(Takeover takeover, long inDoubtCount, int stageCount) {
            this.takeover = takeover;
            this.inDoubtCount = inDoubtCount;
            remainingStageCount = stageCount;
        }

        synchronized void onStageReconciled(long stageResentCount) {
            resentCount += stageResentCount;
            if (--remainingStageCount == 0) {
                addReport(createReport());
            }
        }

        private TakeoverReport createReport() {
            return new TakeoverReport(
                    takeover.epoch(),
                    servingWallClockTimeNs,
                    takeover.detection().reason(),
                    TimeUnit.NANOSECONDS.toMicros(takeover.detection().detectedNs()
                            - takeover.detection().lastContactNs()),
                    TimeUnit.NANOSECONDS.toMicros(
                            takeover.electedNs() - takeover.detection().detectedNs()),
                    TimeUnit.NANOSECONDS.toMicros(servingTimeNs - takeover.electedNs()),
                    TimeUnit.NANOSECONDS.toMicros(clock.nanoTime() - servingTimeNs),
                    inDoubtCount,
                    resentCount);
        }
    }
}
