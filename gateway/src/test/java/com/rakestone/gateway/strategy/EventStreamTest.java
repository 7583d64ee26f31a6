package com.rakestone.gateway.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EventStreamTest {
    private final StrategyFixture fixture = new StrategyFixture();

    @Test
    void replayFromDiskJoinsLiveEventsWithoutGapOrRepeat() {
        fixture.publishOutcomes(10_000);
        fixture.runCycles(500);
        fixture.publishOutcomes(5_000);
        fixture.runCycles(500);
        assertThat(fixture.isOnDiskOnly(8)).isTrue();

        fixture.logOn(7);
        for (int round = 0; round < 1_000; round++) {
            fixture.publishOutcomes(1);
            fixture.runCycles(5);
        }

        assertReceivedRange(8, 16_000);
    }

    @Test
    void frozenClientDoesNotBlockTheEngineStageAndThenCatchesUp() {
        fixture.logOn(0);
        fixture.isClientFrozen = true;
        fixture.publishOutcomes(3_000);
        fixture.runCycles(200);
        assertThat(fixture.channel.notifications.hasCapacity()).isTrue();

        fixture.isClientFrozen = false;
        fixture.runCycles(1_500);

        assertReceivedRange(1, 3_000);
    }

    @Test
    void slowCommitsCoalesceEventsOnlyWhileRequestIsInFlight() {
        fixture.logOn(0);
        for (int round = 0; round < 50; round++) {
            fixture.sendRequests(1);
            fixture.runCycles(30);
            fixture.publishOutcomes(1);
            fixture.runCycles(1);
        }
        fixture.sendRequests(3);
        fixture.runCycles(30);
        for (int round = 0; round < 2; round++) {
            fixture.publishOutcomes(1);
            fixture.runCycles(1);
        }
        assertReceivedRange(1, 51);

        fixture.runCycles(10);
        assertReceivedRange(1, 52);

        fixture.publishOutcomes(1);
        fixture.runCycles(1);
        assertReceivedRange(1, 53);
    }

    private void assertReceivedRange(long firstSequence, long lastSequence) {
        assertThat(fixture.receivedSequences)
                .isEqualTo(LongStream.rangeClosed(firstSequence, lastSequence)
                        .boxed()
                        .toList());
    }
}
