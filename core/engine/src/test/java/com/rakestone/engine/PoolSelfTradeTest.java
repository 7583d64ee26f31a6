package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PoolSelfTradeTest {
    /** The sell could rest through the spare before the blocked main session delivers the buy. */
    @Test
    void orderMayNotCrossAnUnfinishedImmediateOrder() {
        EngineFixture fixture = new EngineFixture(StandbySessionTest.createTopology());
        SequencedLink main = new SequencedLink(fixture);
        SequencedLink spare = new SequencedLink(fixture, StandbySessionTest.STANDBY_ID);
        main.logOn();
        spare.logOn();
        fixture.setLimit(LimitType.PREVENT_SELF_TRADES, 1);
        fixture.applyRequest(fixture.prepareOrder(buy(1, 10, 20)).timeInForce(TimeInForce.IOC));

        assertThat(fixture.submitOrder(sell(2, 10, 20)).reason).isEqualTo(Reason.SELF_TRADE);

        main.receive(InboundType.CANCELED, 1, Reason.IOC_EXPIRED);
        assertThat(fixture.submitOrder(sell(3, 10, 20)).reason).isEqualTo(Reason.NONE);
    }

    /** The other strategy's sell would get its turn, and rest, before the buy. */
    @Test
    void orderMayNotCrossAnImmediateOrderInABacklog() {
        EngineFixture fixture = new EngineFixture();
        SequencedLink link = new SequencedLink(fixture);
        link.maxRequestsPerSecond = 200;
        link.logOn();
        fixture.setLimit(LimitType.PREVENT_SELF_TRADES, 1);
        fixture.applyRequest(fixture.prepareOrder(buy(1, 10, 20)).timeInForce(TimeInForce.IOC));
        assertThat(fixture.submitOrder(sell(1, 10, 20).withStrategy(2)).reason).isEqualTo(Reason.NONE);
        fixture.cancelOrder(2, 2, 1);
        link.receive(InboundType.CANCELED, 1, message -> message.strategyId = 2);
        IntStream.rangeClosed(2, 12).forEach(id -> fixture.submitOrder(buy(id, 1, 19)));
        assertThat(fixture.applyRequest(fixture.prepareOrder(buy(13, 10, 20)).timeInForce(TimeInForce.IOC)).reason)
                .isEqualTo(Reason.NONE);
        assertThat(fixture.submitOrder(sell(3, 10, 20).withStrategy(2)).reason).isEqualTo(Reason.SELF_TRADE);
    }

    @Test
    void spareMayNotCrossADetachedOrder() {
        EngineFixture fixture = new EngineFixture(StandbySessionTest.createTopology());
        SequencedLink main = new SequencedLink(fixture);
        SequencedLink spare = new SequencedLink(fixture, StandbySessionTest.STANDBY_ID);
        main.logOn();
        spare.logOn();
        fixture.setLimit(LimitType.PREVENT_SELF_TRADES, 1);
        fixture.submitOrder(buy(1, 10, 20));
        main.applyControl(SessionControlType.DISCONNECT);
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        spare.fireTimer(200);
        fixture.applyCommand(new Command.DetachSessions(1));
        fixture.applyCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + 1));
        fixture.logOnStrategies();
        spare.fireTimer(200);
        spare.logOn();
        spare.fireTimer(0);

        assertThat(fixture.submitOrder(sell(1, 10, 20)).reason).isEqualTo(Reason.SELF_TRADE);
        assertThat(fixture.submitOrder(sell(2, 10, 21)).reason).isEqualTo(Reason.NONE);
    }
}
