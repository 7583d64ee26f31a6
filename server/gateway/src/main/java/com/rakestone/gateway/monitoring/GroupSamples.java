package com.rakestone.gateway.monitoring;

import com.rakestone.admin.status.GroupStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.engine.api.ExposureReport;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The views of a group's replicas, by replica ID, and the status that follows from them. */
record GroupSamples(GroupStatus status, List<Optional<ReplicaView>> views) {
    /** A view is empty if its replica did not answer. */
    static GroupSamples fromViews(GroupConfiguration group, List<Optional<ReplicaView>> views) {
        List<ReplicaStatus> replicas = IntStream.range(0, views.size())
                .mapToObj(replicaId -> views.get(replicaId)
                        .map(ReplicaView::getStatus)
                        .orElseGet(() -> ReplicaStatus.ofUnreachable(replicaId, "no answer on its http_address")))
                .toList();
        return new GroupSamples(
                GroupStatus.evaluate(group.id(), group.replicas().size(), replicas), views);
    }

    Optional<ReplicaView> findStateSource() {
        return status.findStateSource().flatMap(source -> views.get(source.replicaId()));
    }

    Optional<ExposureReport> findExposures() {
        return findStateSource().flatMap(ReplicaView::exposures);
    }
}
