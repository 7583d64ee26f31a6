package com.rakestone.gateway.monitoring;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.engine.api.ExposureReport;
import com.rakestone.gateway.metrics.Sample;
import java.util.Optional;

/**
 * What one replica reports about itself: the source of its metrics, and the body of {@code /api/replica}.
 *
 * @param exposures empty if they are unknown, or if the request had no view key
 */
record ReplicaView(Sample sample, Optional<ExposureReport> exposures) {
    ReplicaStatus getStatus() {
        return sample.status();
    }

    boolean hasSharedAccounts() {
        return getStatus()
                .engine()
                .filter(engine -> !engine.allocations().peers().isEmpty())
                .isPresent();
    }

    /** Keeps only the accounts that the page lists. Shared accounts are all kept, since their sums decide that. */
    ReplicaView trimAccounts() {
        return hasSharedAccounts() ? this : new ReplicaView(sample, exposures.map(ReplicaView::keepHighestUses));
    }

    private static ExposureReport keepHighestUses(ExposureReport report) {
        return new ExposureReport(
                LimitUse.selectHighest(report.accounts()),
                report.accountCount(),
                report.maxOmittedRatio(),
                report.scopeLimits());
    }
}
