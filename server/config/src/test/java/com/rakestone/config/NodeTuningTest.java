package com.rakestone.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.toml.Toml;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeTuningTest {
    @Test
    void nodeWithLessThanOneCoreUsesOneThreadAndNeverSpins() {
        NodeTuning tuning = new NodeTuning(GatewaySettings.DEFAULTS, 0);

        assertThat(tuning.getThreadLayout()).isEqualTo(GatewaySettings.ThreadLayout.SINGLE);
        assertThat(tuning.getStrategyThreadCount()).isEqualTo(1);
        assertThat(tuning.getSpinDuration()).isZero();
        assertThat(tuning.getWarmUpDuration()).isZero();
    }

    @Test
    void nodeWithManyCoresSpinsAndWarmsUp() {
        NodeTuning tuning = new NodeTuning(GatewaySettings.DEFAULTS, 16);

        assertThat(tuning.getSpinDuration()).isPositive();
        assertThat(tuning.getWarmUpDuration()).isPositive();
        assertThat(tuning.getPreallocationMib()).isPositive();
    }

    @Test
    void frozenPrimaryIsKilledOnlyAfterTheDefaultFailureTimeout() {
        NodeTuning sharedCore = new NodeTuning(GatewaySettings.DEFAULTS, 1);
        NodeTuning ownCores = new NodeTuning(GatewaySettings.DEFAULTS, 8);

        assertThat(sharedCore.getFreezeTimeout()).isGreaterThan(sharedCore.getFailureTimeout());
        assertThat(ownCores.getFreezeTimeout())
                .isGreaterThan(ownCores.getFailureTimeout().multipliedBy(2))
                .isLessThan(sharedCore.getFreezeTimeout());
    }

    @Test
    void venueThreadCountFollowsTheCores() {
        assertThat(List.of(4, 7, 8, 16))
                .map(coreCount -> new NodeTuning(GatewaySettings.DEFAULTS, coreCount).getVenueThreadCount())
                .containsExactly(1, 1, 2, 4);
    }

    @Test
    void explicitSettingsOverrideTheCoreCount() {
        NodeTuning tuning = new NodeTuning(
                Toml.applyOverrides(
                        GatewaySettings.DEFAULTS,
                        GatewaySettings.class,
                        List.of("threads=pipelined", "strategy_threads=3", "venue_threads=5", "spin=on")),
                0);

        assertThat(tuning.getThreadLayout()).isEqualTo(GatewaySettings.ThreadLayout.PIPELINED);
        assertThat(tuning.getStrategyThreadCount()).isEqualTo(3);
        assertThat(tuning.getVenueThreadCount()).isEqualTo(5);
        assertThat(tuning.getSpinDuration()).isPositive();
    }
}
