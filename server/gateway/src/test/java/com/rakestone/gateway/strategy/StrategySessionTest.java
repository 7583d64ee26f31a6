package com.rakestone.gateway.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.CancelAllDecoder;
import com.rakestone.protocol.sbe.CancelAllEntryDecoder;
import com.rakestone.protocol.sbe.CancelOrderDecoder;
import com.rakestone.protocol.sbe.DisconnectEntryDecoder;
import com.rakestone.protocol.sbe.LogonAcceptedDecoder;
import com.rakestone.protocol.sbe.LogonDecoder;
import com.rakestone.protocol.sbe.NewOrderDecoder;
import com.rakestone.protocol.sbe.ReplaceOrderDecoder;
import com.rakestone.protocol.sbe.TickEntryEncoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StrategySessionTest {
    private static final int DISCONNECT_ENTRY = DisconnectEntryDecoder.TEMPLATE_ID;
    private static final int REQUEST_ENTRY = CancelAllEntryDecoder.TEMPLATE_ID;

    private final StrategyFixture fixture = new StrategyFixture();

    @BeforeEach
    void logOn() {
        fixture.logOn(0);
    }

    @Test
    void eachAnswerAdmitsOneRequestAboveTheInFlightLimit() {
        fixture.sendRequests(20);
        fixture.runCycles(10);
        assertThat(fixture.countEntries(REQUEST_ENTRY)).isEqualTo(StrategyFixture.MAX_IN_FLIGHT_REQUESTS);

        fixture.publishOutcomes(2);
        fixture.publishRetryAnswers(1);
        fixture.runCycles(10);
        assertThat(fixture.countEntries(REQUEST_ENTRY)).isEqualTo(StrategyFixture.MAX_IN_FLIGHT_REQUESTS + 3);
    }

    /** Without the Disconnect entry, cancel-on-disconnect would never cancel this strategy's orders. */
    @Test
    void frozenClientWithABacklogAndAnUnreadRequestIsDisconnected() {
        fixture.isClientFrozen = true;
        fixture.publishRetryAnswers(200);
        fixture.runCycles(10);
        fixture.sendRequests(1);

        fixture.runCycles(6_000);

        assertThat(fixture.countEntries(DISCONNECT_ENTRY)).isEqualTo(1);
        assertThat(fixture.channel.hasResponsiveStrategy).isFalse();
    }

    @Test
    void clientThatReadsItsBacklogSlowlyStaysConnected() {
        fixture.publishRetryAnswers(2_000);
        fixture.runCycles(10);
        fixture.sendRequests(1);

        for (int second = 0; second < 8; second++) {
            fixture.isClientFrozen = true;
            fixture.runCycles(999);
            fixture.isClientFrozen = false;
            fixture.runCycles(1);
        }
        assertThat(fixture.countEntries(REQUEST_ENTRY)).isZero();
        fixture.runCycles(500);

        assertThat(fixture.receivedSequences).hasSize(2_000);
        assertThat(fixture.countEntries(REQUEST_ENTRY)).isEqualTo(1);
        assertThat(fixture.countEntries(DISCONNECT_ENTRY)).isZero();
    }

    @Test
    void fullPipelineDoesNotCountAsSilenceOfTheStrategy() {
        fixture.isSequencerStalled = true;
        while (fixture.channel.entries.hasCapacity()) {
            fixture.channel.entries.claimMessage(new TickEntryEncoder());
        }

        fixture.runCycles(6_000);

        assertThat(fixture.channel.hasResponsiveStrategy).isTrue();
        assertThat(fixture.client.isOpen()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            ints = {
                LogonDecoder.TEMPLATE_ID,
                NewOrderDecoder.TEMPLATE_ID,
                CancelOrderDecoder.TEMPLATE_ID,
                ReplaceOrderDecoder.TEMPLATE_ID,
                CancelAllDecoder.TEMPLATE_ID,
                LogonAcceptedDecoder.TEMPLATE_ID
            })
    void malformedFrameEndsTheConnectionAndItsLogon(int type) {
        fixture.client.claim(type, 1);

        fixture.runCycles(100);

        assertThat(fixture.client.isOpen()).isFalse();
        assertThat(fixture.countEntries(DISCONNECT_ENTRY)).isEqualTo(1);
    }

    @Test
    void closingTheStageClosesConnectionsThatItHasNotAdopted() {
        fixture.connectClient();

        fixture.closeStage();

        fixture.client.poll((type, buffer, offset, length) -> true);
        assertThat(fixture.client.isOpen()).isFalse();
    }

    @Test
    void stalledStageHoldsABoundedNumberOfNewConnections() {
        for (int index = 0; index < 1_100; index++) {
            fixture.connectClient();
        }

        assertThat(fixture.channel.arrivals.size()).isEqualTo(1_024);
        fixture.client.poll((type, buffer, offset, length) -> true);
        assertThat(fixture.client.isOpen()).isFalse();
    }

    @Test
    void eventsWaitForTheEndOfTheStateImage() {
        fixture.connectClient();
        long token = fixture.logOn(0, true);
        fixture.publishOutcomes(2);
        fixture.runCycles(5);
        assertThat(fixture.receivedSequences).isEmpty();

        fixture.publishImageEnd(token);
        fixture.publishOutcomes(1);
        fixture.runCycles(5);
        assertThat(fixture.receivedSequences).containsExactly(1L, 2L, 3L);
    }
}
