package com.rakestone.gateway.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.strategy.Fingerprints;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.RefusalReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestValidationTest {
    private final StrategyFixture fixture = new StrategyFixture();

    @BeforeEach
    void logOn() {
        fixture.publishOutcome(1, Fingerprints.SHED_REQUEST);
        fixture.logOn(0);
    }

    @ParameterizedTest
    @CsvSource({
        "2, 85", "2, 100", "2, 155", "2, 184", "2, 413", "3, 17", "4, 33", "4, 48", "5, 16", "6, 4", "7, 18", "40, 9"
    })
    void frameOfAnUnspecifiedLengthIsRefused(int type, int bodyLength) {
        fixture.client.claim(type, bodyLength);
        fixture.runCycles(5);

        assertThat(fixture.client.getRefusalReason()).isEqualTo(RefusalReason.MALFORMED_FRAME);
    }

    @Test
    void cancelAllUnderTheLastIdOfAShedRunIsAConflict() {
        fixture.sendCancelAlls(1);
        fixture.runCycles(10);

        assertThat(fixture.receivedEvents).last().matches(event -> event.type == EventType.ID_CONFLICT);
    }

    /** The fixture stores every outcome as an ack. */
    @ParameterizedTest
    @CsvSource({"ID_CONFLICT, ID_CONFLICT", "DENIED, ACKED"})
    void stateMachineDecidesWhetherACancelUnderThatIdIsARetry(EventType decision, EventType expectedAnswer) {
        fixture.sendCancel(1, 7);
        fixture.runCycles(10);
        assertThat(fixture.listJournaledIds()).containsExactly(1L);

        fixture.publishUnsequencedAnswer(decision, 1);
        fixture.runCycles(10);

        assertThat(fixture.receivedSequences).containsExactly(1L, 0L);
        assertThat(fixture.receivedEvents.get(1).type).isEqualTo(expectedAnswer);
    }
}
