package com.rakestone.gateway.strategy;

import static com.rakestone.gateway.strategy.StrategyFixture.MAX_IN_FLIGHT_REQUESTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.protocol.sbe.SendWindowDecoder;
import com.rakestone.protocol.sbe.ShedRunEncoder;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The strategy's window is full, with the requests 1 to 8. */
class OverloadTest {
    private final StrategyFixture fixture = new StrategyFixture(new PipelineFixture(128 * 1024));
    private long lastId = MAX_IN_FLIGHT_REQUESTS;
    private int answeredTradeCount;
    private int answeredDenialCount;

    @BeforeEach
    void fillWindow() {
        fixture.logOn(0);
        LongStream.rangeClosed(1, lastId).forEach(this::sendOrder);
    }

    @Test
    void cancelOvertakesQueuedOrdersUnlessOneHasItsTargetsIdOrItsOwn() {
        LongStream.of(20, 15, 21, 30).forEach(this::sendOrder);
        fixture.sendCancel(31, 21);
        fixture.sendCancel(32, 15);
        fixture.sendCancel(30, 2);
        fixture.sendCancel(33, 1);
        fixture.sendCancel(16, 3);
        fixture.runCycles(60);

        fixture.publishOutcomes(MAX_IN_FLIGHT_REQUESTS);
        fixture.runCycles(5);

        assertThat(listAdmittedIds()).containsExactly(33L, 16L, 20L, 15L, 21L, 30L, 31L, 32L);
    }

    @Test
    void cancelOvertakesOrdersThatHaveBeenLookedUp() {
        assertThat(admitCancelBehindLookups(1)).containsExactly(1_000L, 101L, 1_001L, 102L, 103L);
    }

    @Test
    void cancelFollowsItsTargetThatHasBeenLookedUp() {
        assertThat(admitCancelBehindLookups(103)).containsExactly(1_000L, 101L, 102L, 103L, 104L);
    }

    @Test
    void shortBacklogKeepsItsOrder() {
        sendOrder(20);
        fixture.sendCancel(21, 1);
        fixture.runCycles(30);

        fixture.publishOutcomes(MAX_IN_FLIGHT_REQUESTS);
        fixture.runCycles(5);

        assertThat(listAdmittedIds()).containsExactly(20L, 21L);
    }

    @Test
    void burstThatDrainsWithinTheMaximumAgeLosesNoOrder() {
        runLoad(200, 2);
        runLoad(1_000, 0);

        assertThat(fixture.listExpiredIds()).isEmpty();
        assertThat(fixture.listJournaledIds())
                .isEqualTo(LongStream.rangeClosed(1, lastId).boxed().toList());
    }

    @Test
    void sustainedOverloadKeepsTradingFreshOrdersAndEndsAtOnce() {
        runLoad(2_000, 3);
        int tradeCount = fixture.listJournaledIds().size();
        runLoad(200, 3);

        List<Long> tradedIds = fixture.listJournaledIds();
        assertThat(tradedIds.size() - tradeCount).isGreaterThanOrEqualTo(160);
        assertThat(lastId - tradedIds.get(tradedIds.size() - 1)).isLessThan(3 * 45);

        runLoad(50, 0);
        assertThat(fixture.listJournaledIds().size() + fixture.listExpiredIds().size())
                .isEqualTo(lastId);

        runLoad(1_100, 0);
        int denialCount = fixture.listExpiredIds().size();
        runLoad(200, 2);
        assertThat(fixture.listExpiredIds()).hasSize(denialCount);
    }

    /** One poll reads 10 orders, so the cancel would stay in the socket for over 60 ms. */
    @Test
    void cancelOvertakesTheOrdersInTheSocket() {
        LongStream.rangeClosed(301, 1_000).forEach(fixture::sendOrder);
        fixture.sendCancel(1_001, 1);
        fixture.runCycles(60);
        fixture.publishOutcomes(1);
        fixture.runCycles(2);

        assertThat(listAdmittedIds()).containsExactly(1_001L);
    }

    @Test
    void cancelOvertakesAsManyOrdersAsTheBacklogHolds() {
        assertCancelOvertakesBatches(2);
    }

    @Test
    @ExpectedToFail(value = "a full backlog leaves the cancel in the socket", withExceptions = AssertionError.class)
    void cancelOvertakesMoreOrdersThanTheBacklogHolds() {
        assertCancelOvertakesBatches(3);
    }

    @Test
    void cancelDoesNotWaitForAFullWindowOfDenials() {
        LongStream.rangeClosed(101, 200).forEach(fixture::sendOrder);
        fixture.runCycles(1_100);
        fixture.sendCancel(201, 1);
        fixture.publishOutcomes(1);
        fixture.runCycles(2);

        assertThat(fixture.listExpiredIds()).hasSize(4 * MAX_IN_FLIGHT_REQUESTS);
        assertThat(listAdmittedIds()).containsExactly(201L);
    }

    @Test
    void backlogOfATakeoverGetsNoWindow() {
        runLoad(200, 2);

        assertThat(fixture.sendWindow).isZero();
    }

    @Test
    void backlogGetsAWindowOfTheMaximumAgeAndSheddingStartsTheOverload() {
        runLoad(1_000, 0);
        runLoad(200, 2);
        assertThat(fixture.sendWindow).isBetween(1_000, 1_100);
        assertThat(fixture.listExpiredIds()).isEmpty();

        lastId++;
        fixture.client.claimMessage(new ShedRunEncoder()).clientOrderId(lastId).firstClientOrderId(lastId);
        runLoad(30, 2);

        assertThat(fixture.listExpiredIds()).hasSizeGreaterThan(100);
        assertThat(fixture.sendWindow).isBetween(64, 200);
    }

    @Test
    void logonThatMayNotShedGetsNoWindow() {
        fixture.publishFrame(fixture.logonToken, SendWindowDecoder.TEMPLATE_ID, SendWindowDecoder.BLOCK_LENGTH);

        runLoad(1_000, 0);
        runLoad(200, 2);

        assertThat(fixture.sendWindow).isZero();
    }

    @Test
    void slowAnswersDoNotLowerTheWindowBelowTheEarlierRate() {
        runLoad(20, 0);
        runLoad(1_000, 1);
        assertThat(fixture.sendWindow).isZero();

        for (int count = 0; count < 30; count++) {
            runLoad(1, 10);
            fixture.runCycles(9);
        }

        assertThat(fixture.sendWindow).isBetween(900, 1_100);
    }

    /** Queues orders with unordered IDs in the retry filter and the backlog. Then frees three slots for a cancel. */
    private List<Long> admitCancelBehindLookups(long targetId) {
        fixture.publishOutcome(1, 1);
        sendOrder(1_000);
        fixture.publishOutcome(1_000, 1);
        fixture.runCycles(2);
        LongStream.rangeClosed(101, 120).forEach(fixture::sendOrder);
        fixture.sendCancel(1_001, targetId);
        fixture.runCycles(60);
        LongStream.of(2, 3, 4).forEach(id -> fixture.publishOutcome(id, 1));
        fixture.runCycles(5);
        return listAdmittedIds();
    }

    /** Answers every denial at once, and one other request in each millisecond. */
    private void runLoad(int durationMs, int ordersPerMs) {
        for (int timeMs = 0; timeMs < durationMs; timeMs++) {
            for (int count = 0; count < ordersPerMs; count++) {
                fixture.sendOrder(++lastId);
            }
            fixture.runCycles(1);
            List<Long> deniedIds = fixture.listExpiredIds();
            deniedIds.subList(answeredDenialCount, deniedIds.size()).forEach(id -> fixture.publishOutcome(id, 1));
            answeredDenialCount = deniedIds.size();
            List<Long> tradedIds = fixture.listJournaledIds();
            if (answeredTradeCount < tradedIds.size()) {
                fixture.publishOutcome(tradedIds.get(answeredTradeCount++), 1);
            }
        }
    }

    private void sendOrder(long clientOrderId) {
        fixture.sendOrder(clientOrderId);
        fixture.runCycles(1);
    }

    /** The fixture's backlog holds 1,024 plain orders. Each batch has 500. */
    private void assertCancelOvertakesBatches(int batchCount) {
        for (int count = 0; count < batchCount; count++) {
            LongStream.rangeClosed(lastId + 1, lastId + 500).forEach(fixture::sendOrder);
            lastId += 500;
            fixture.runCycles(20);
        }
        fixture.sendCancel(++lastId, 1);
        fixture.runCycles(60);
        fixture.publishOutcomes(1);
        fixture.runCycles(2);

        assertThat(listAdmittedIds()).containsExactly(lastId);
    }

    private List<Long> listAdmittedIds() {
        return fixture.listJournaledIds().stream().skip(MAX_IN_FLIGHT_REQUESTS).toList();
    }
}
