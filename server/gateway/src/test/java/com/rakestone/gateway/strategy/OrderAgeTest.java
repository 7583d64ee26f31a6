package com.rakestone.gateway.strategy;

import static com.rakestone.gateway.strategy.StrategyFixture.MAX_IN_FLIGHT_REQUESTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.CancelAllEntryDecoder;
import com.rakestone.protocol.sbe.ExpiredReplaceEntryDecoder;
import com.rakestone.protocol.sbe.ReplaceEntryDecoder;
import com.rakestone.protocol.sbe.ReplaceOrderEncoder;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OrderAgeTest {
    private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long DELAY_NS = TimeUnit.SECONDS.toNanos(3);

    private ClockOffset clockOffset = new ClockOffset(true);
    private long clientTimeNs = Long.MAX_VALUE - DELAY_NS;
    private long gatewayTimeNs = -DELAY_NS;

    @Test
    void requestWithoutACreationTimeAgesInTheSocketBuffer() {
        StrategyFixture fixture = new StrategyFixture();
        fixture.logOn(0);
        fixture.sendRequests(MAX_IN_FLIGHT_REQUESTS + 1);
        fixture.runCycles(5);
        fixture.isClientFrozen = true;
        LongStream.of(101, 102).forEach(id -> sendReleasedReplace(fixture, id));
        fixture.runCycles(200);
        sendReleasedReplace(fixture, 103);
        fixture.runCycles(900);

        fixture.publishOutcomes(MAX_IN_FLIGHT_REQUESTS);
        fixture.runCycles(10);

        assertThat(fixture.countEntries(CancelAllEntryDecoder.TEMPLATE_ID)).isEqualTo(MAX_IN_FLIGHT_REQUESTS + 1);
        assertThat(fixture.countEntries(ExpiredReplaceEntryDecoder.TEMPLATE_ID)).isEqualTo(2);
        assertThat(fixture.countEntries(ReplaceEntryDecoder.TEMPLATE_ID)).isEqualTo(1);
    }

    @Test
    void backlogOfAnyDurationCountsAsAge() {
        receiveHeartbeats(100, true);
        gatewayTimeNs += DELAY_NS;

        assertThat(receiveHeartbeats(10_000, false)).isEqualTo(DELAY_NS);
    }

    @Test
    void suddenNetworkDelayCountsAsAgeForOneWindowIfTheClockIsContinuous() {
        clockOffset = new ClockOffset(false);
        receiveHeartbeats(100, true);
        gatewayTimeNs += DELAY_NS;
        long heartbeatsPerWindow = ClockOffset.WINDOW_DURATION_NS / HEARTBEAT_INTERVAL_NS;

        assertThat(receiveHeartbeats(heartbeatsPerWindow, true)).isEqualTo(DELAY_NS);
        assertThat(receiveHeartbeats(1, true)).isZero();
    }

    @Test
    void gradualNetworkDelayCountsAsAgeForOneWindow() {
        receiveHeartbeats(100, true);
        for (int step = 0; step < 10; step++) {
            gatewayTimeNs += 3 * HEARTBEAT_INTERVAL_NS;
            receiveHeartbeats(1, true);
        }

        assertThat(receiveHeartbeats(10, true)).isEqualTo(30 * HEARTBEAT_INTERVAL_NS);
        assertThat(receiveHeartbeats(2 * ClockOffset.WINDOW_DURATION_NS / HEARTBEAT_INTERVAL_NS, true))
                .isZero();
    }

    @Test
    void heartbeatsThatArriveTogetherAfterAStallKeepTheirAge() {
        receiveHeartbeats(100, true);

        gatewayTimeNs += DELAY_NS;
        for (long ageNs = DELAY_NS; ageNs > 0; ageNs -= HEARTBEAT_INTERVAL_NS) {
            assertThat(receiveHeartbeats(1, true)).isEqualTo(ageNs);
            gatewayTimeNs -= HEARTBEAT_INTERVAL_NS;
        }
    }

    @Test
    void suspensionAgesOnlyTheOrdersFromBeforeIt() {
        receiveHeartbeats(100, true);
        long creationTimeNs = clientTimeNs + 1;
        long localCreationTimeNs = gatewayTimeNs + 1;

        gatewayTimeNs += DELAY_NS;

        assertThat(receiveHeartbeats(2, true)).isEqualTo(DELAY_NS);
        assertThat(receiveHeartbeats(1, true)).isZero();
        receiveHeartbeats(200, true);
        assertThat(clockOffset.convertToLocalTime(creationTimeNs)).isEqualTo(localCreationTimeNs);
    }

    /** Returns the age of an order that was created with the last heartbeat. */
    private long receiveHeartbeats(long heartbeatCount, boolean isDrained) {
        for (long index = 0; index < heartbeatCount; index++) {
            clientTimeNs += HEARTBEAT_INTERVAL_NS;
            gatewayTimeNs += HEARTBEAT_INTERVAL_NS;
            clockOffset.addSample(clientTimeNs, gatewayTimeNs);
            if (isDrained) {
                clockOffset.onDrained();
            }
        }
        return gatewayTimeNs - clockOffset.convertToLocalTime(clientTimeNs);
    }

    private static void sendReleasedReplace(StrategyFixture fixture, long clientOrderId) {
        int offset = fixture.client.claim(
                ReplaceOrderEncoder.TEMPLATE_ID, ReplaceOrderEncoder.creationTimeNsEncodingOffset());
        new ReplaceOrderEncoder().wrap(fixture.client.getSendBuffer(), offset).clientOrderId(clientOrderId);
        fixture.client.flush();
    }
}
