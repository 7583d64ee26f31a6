package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.OrderKeys;
import org.junit.jupiter.api.Test;

class NamedExecutionTest {
    @Test
    void fillHasItsOrderKey() {
        EngineFixture fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        TestOrder order = buy(1, 10, 20);
        fixture.openOrder(order);

        Event fill = fixture.getVenue(1).fillOrder(order, 4, 20).get(0);

        assertThat(fill.getOrderKey() != OrderKeys.NONE).isTrue();
    }
}
