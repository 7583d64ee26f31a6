package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SessionControlType;
import org.junit.jupiter.api.Test;

class StandbyBustPollTest {
    @Test
    void pollFollowsAFillAndLogsOutAtOnce() {
        EngineFixture fixture = new EngineFixture(StandbySessionTest.createTopology());
        SequencedLink main = new SequencedLink(fixture);
        SequencedLink spare = new SequencedLink(fixture, StandbySessionTest.STANDBY_ID);
        main.connect();
        main.fireTimer(200);
        spare.logOn();
        fixture.submitOrder(TestOrder.buy(1, 10, 20));
        main.logOn();
        spare.receiveExecution(InboundType.FILLED, 1, 71, 0, 10);
        spare.fireTimer(200);
        spare.applyControl(SessionControlType.DISCONNECT);

        spare.fireTimer(800);
        assertThat(spare.queue.mayConnect()).isTrue();
        spare.logOn();

        assertThat(spare.queue.isStandingBy()).isTrue();
    }
}
