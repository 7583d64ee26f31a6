package com.rakestone.gateway.monitoring;

import com.rakestone.admin.status.GroupStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ResultData;
import java.util.List;

/** Everything that the HTTP endpoints report about one replica. It includes account data. */
public record Sample(
        ReplicaStatus status,
        List<ResultData.AccountExposure> exposures,
        LatencyHistogram commitLatency,
        long freeDiskBytes,
        boolean isDiskSpaceLow) {

    EngineSummary getEngine() {
        return status.engine().orElseThrow();
    }

    /** Returns the group's state by this replica's status alone, which is NOT_TRADING unless it is the primary. */
    GroupStatus evaluateGroup(int groupId) {
        return GroupStatus.evaluate(groupId, List.of(status));
    }

    boolean hasSharedAccounts() {
        return !getEngine().allocations().peers().isEmpty();
    }
}
