package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import java.util.List;
import org.junit.jupiter.api.Test;

class ObserverEventRulesTest {
    private final Topology topology = EngineFixture.createTopology(Capacities.DEFAULTS);

    @Test
    void ackOfAReplaceHasItsQuantity() {
        EngineFixture fixture = new EngineFixture(topology);
        fixture.openOrder(buy(1, 10, 20));

        Event ack = fixture.replaceOrder(buy(2, 15, 20), 1);

        assertThat(List.of(ack.replaceQuantity, ack.orderId, ack.quantity, ack.price))
                .containsExactly(15L, 1L, 0L, 0L);
    }

    @Test
    void lateBustOfARemovedStrategyHasAnEvent() {
        DayScenario scenario = new DayScenario();
        EngineFixture fixture = scenario.fixture;
        TestOrder order = fixture.openOrder(buy(1, 10, 20));
        fixture.getVenue(1).fillOrder(order, 10, 20);
        scenario.closeDay();
        fixture.applyCommand(new Command.ApplyTopology(new Topology(
                topology.rulesVersion(),
                topology.capacities(),
                topology.sessions(),
                topology.routes(),
                topology.strategies().subList(1, 2),
                topology.sharing())));
        fixture.applyCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + 1));

        List<Event> events = fixture.applyEntry(fixture.getVenue(1)
                .prepareFill(order, 10, 20)
                .type(EventType.BUSTED)
                .tradingDay(EngineFixture.FIRST_DAY));

        assertThat(events).filteredOn(event -> event.type == EventType.BUSTED).hasSize(1);
    }
}
