package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.Valuation;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The band's top is 30 at first, and one and a half times the reference price. */
class SellBandTopTest {
    private EngineFixture fixture = new DayScenario().fixture;

    @Test
    void sellCountsAtItsOwnHighestBandTop() {
        applySymbol(12, 2);
        fixture.openOrder(sell(1, 1, 15));

        setRates(1, 2);

        assertThat(fixture.getExposure().workingNotional()).isEqualTo(2 * 18);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void eachSellFollowsARiseFromItsOwnTop(long firstRate) {
        applySymbol(20, firstRate);
        fixture.openOrder(sell(1, 100, 20));
        applySymbol(12, firstRate);
        fixture.openOrder(sell(2, 1, 15));

        setRates(3, 1, 2, 1, 4);

        assertThat(fixture.getExposure().workingNotional()).isEqualTo(4 * (100 * 30 + 18));
    }

    @Test
    void topCountsEvenIfItsValueDidNotRise() {
        applySymbol(20, 4);
        fixture.openOrder(sell(1, 1, 20));
        applySymbol(40, 1);
        applySymbol(20, 1);

        setRates(4);

        assertThat(fixture.getExposure().workingNotional()).isEqualTo(4 * 60);
    }

    @Test
    void nextOrderInTheSameRowHasItsOwnTop() {
        applySymbol(20, 2);
        fixture.getVenue(1).fillOrder(fixture.openOrder(sell(1, 1, 20)), 1, 20);
        applySymbol(12, 1);
        fixture.getVenue(1).fillOrder(fixture.openOrder(sell(2, 2, 15)), 1, 15);

        setRates(2);

        assertThat(fixture.getExposure().workingNotional()).isEqualTo(2 * 18);
    }

    @Test
    void topBeyondItsColumnFollowsARise() {
        long price = 1L << 45;
        applySymbol(price, 2);
        fixture.openOrder(sell(1, 1, price));
        applySymbol(20, 2);

        setRates(3);

        assertThat(fixture.getExposure().workingNotional()).isEqualTo(3 * (price + price / 2));
    }

    private void applySymbol(long referencePrice, long rate) {
        fixture.applyCommand(new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", referencePrice, 1, 1, 5000)
                .withValuation(new Valuation(Valuation.IDENTITY.multiplier(), "EUR", rate * Valuation.UNIT)))));
    }

    private void setRates(long... rates) {
        LongStream.of(rates)
                .forEach(rate -> fixture.applyCommand(new Command.SetExchangeRate("EUR", rate * Valuation.UNIT)));
    }
}
