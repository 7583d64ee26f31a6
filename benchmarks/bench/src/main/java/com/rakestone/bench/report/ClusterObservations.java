package com.rakestone.bench.report;

import com.rakestone.bench.activity.ActivityPeriod;
import com.rakestone.bench.fault.FaultRecord;
import com.rakestone.bench.stage.GatewayRecording;
import com.rakestone.checker.history.RunMetadata;
import com.rakestone.config.ClusterConfiguration;
import java.util.List;

/**
 * What a run saw of the cluster that it started, besides the history.
 *
 * @param epochIncrease how far the epochs of the groups rose during the run, in total
 * @param failures problems that no check of the history finds, such as a gateway that crashed
 */
public record ClusterObservations(
        ClusterConfiguration configuration,
        RunMetadata run,
        long epochIncrease,
        List<FaultRecord> faults,
        List<ActivityPeriod> periods,
        ResourceMonitor resources,
        List<GatewayRecording> recordings,
        List<String> failures) {}
