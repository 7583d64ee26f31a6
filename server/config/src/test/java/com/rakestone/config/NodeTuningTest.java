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
    void explicitSettingsOverrideTheCoreCount() {
        NodeTuning tuning = new NodeTuning(
                Toml.applyOverrides(
                        GatewaySettings.DEFAULTS,
                        GatewaySettings.class,
                        List.of("threads=pipelined", "strategy_threads=3", "spin=on")),
                0);

        assertThat(tuning.getThreadLayout()).isEqualTo(GatewaySettings.ThreadLayout.PIPELINED);
        assertThat(tuning.getStrategyThreadCount()).isEqualTo(3);
        assertThat(tuning.getSpinDuration()).isPositive();
    }
}
