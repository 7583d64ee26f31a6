package com.rakestone.gateway.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.protocol.sbe.CancelAllDecoder;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The engine is saturated, and the stage's window of denials is full. */
class AdmissionWindowTest {
    private final PipelineFixture fixture = new PipelineFixture();
    private final StageState stage = new StageState(
            StrategyContext.of(fixture.channels),
            fixture.channels.strategies().getChannel(1),
            () -> 0,
            new AdmissionOptions(1, 4096, Duration.ofSeconds(1)));

    @BeforeEach
    void saturateStage() {
        stage.inFlightLimit.onAnswer(InFlightLimit.TARGET_LATENCY_NS + 1, 0);
        stage.inFlightLimit.adjustLimit(0, 30 * InFlightLimit.ADJUSTMENT_INTERVAL_NS);
        stage.inFlightDenialCount = stage.maxInFlightDenials;
    }

    @Test
    void logonWithoutDenialsGetsExtraRequests() {
        fillWindow(1);

        assertThat(stage.inFlightTradeCount).isGreaterThan(8 * InFlightLimit.MIN_LIMIT);
    }

    @Test
    void extraRequestsOfManyLogonsShareOneBound() {
        int logonCount = 60;
        for (int strategyId = 1; strategyId <= logonCount; strategyId++) {
            fillWindow(strategyId);
        }

        assertThat(stage.inFlightTradeCount)
                .isLessThanOrEqualTo(stage.maxInFlightDenials + logonCount * InFlightLimit.MIN_LIMIT);
    }

    private void fillWindow(int strategyId) {
        AdmissionWindow window = new AdmissionWindow(stage, new LogonScope(strategyId, 2027_01_08, 1));
        Request request = new Request();
        request.type = CancelAllDecoder.TEMPLATE_ID;
        while (window.hasCapacity(request)) {
            window.appendRequest(request);
        }
    }
}
