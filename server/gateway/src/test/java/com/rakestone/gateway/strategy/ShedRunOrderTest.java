package com.rakestone.gateway.strategy;

import static com.rakestone.gateway.strategy.StrategyFixture.MAX_IN_FLIGHT_REQUESTS;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.ShedRunEncoder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShedRunOrderTest {
    private final StrategyFixture fixture = new StrategyFixture();

    /** The IDs 1, 20 and 23 are shed. Order 2 is working, and the requests from 21 on wait for the window. */
    @Test
    void cancelOvertakesARunUnlessItNamesOneOfItsShedIds() {
        fixture.logOn(0);
        sendRun(1);
        for (long id = 2; id < 20; id++) {
            fixture.sendOrder(id);
            fixture.runCycles(2);
            fixture.publishOutcomes(id < 20 - MAX_IN_FLIGHT_REQUESTS + 1 ? 1 : 0);
        }
        LongStream.of(21, 22).forEach(fixture::sendOrder);
        sendRun(23);
        fixture.sendCancel(24, 2);
        fixture.sendCancel(25, 20);
        fixture.runCycles(60);

        fixture.publishOutcomes(MAX_IN_FLIGHT_REQUESTS);
        fixture.runCycles(5);

        assertThat(fixture.listJournaledIds()).endsWith(24L, 21L, 22L, 25L);
    }

    private void sendRun(long lastId) {
        fixture.client
                .claimMessage(new ShedRunEncoder())
                .clientOrderId(lastId)
                .firstClientOrderId(1)
                .endsWithOrder((short) 1);
    }
}
