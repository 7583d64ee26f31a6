package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InvalidOrderCauseTest {
    @Test
    void amountsIdentifyTheCause() {
        assertThat(submitInvalidOrders())
                .map(Event::describeCause)
                .containsExactly(
                        "the account is unknown",
                        "the symbol is unknown",
                        "the account has no route to the venue",
                        "quantity 15 is not a multiple of the lot size 10",
                        "price 0.1001 is not a multiple of the tick size 0.0005",
                        "price 0.2 is above the band's top 0.11",
                        "price 0 is below the band's bottom 0.09");
    }

    private static List<Event> submitInvalidOrders() {
        EngineFixture fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        fixture.applyCommand(new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", 1000, 5, 10, 1000))));
        return Stream.of(
                        buy(1, 10, 1000).withNames("NONE", "XYZ"),
                        buy(2, 10, 1000).withNames("MAIN", "NONE"),
                        buy(3, 10, 1000).withVenue(5),
                        buy(4, 15, 1000),
                        buy(5, 10, 1001),
                        buy(6, 10, 2000),
                        buy(7, 10, 0))
                .map(fixture::submitOrder)
                .toList();
    }
}
