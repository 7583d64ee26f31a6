package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.reference.TickRange;
import com.rakestone.protocol.reference.TradingRules;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** XYZ is a spread with the band -30 to 10. */
class SignedPriceTest {
    private static final SymbolTerms SPREAD_TERMS = new SymbolTerms(Scale.DEFAULT, true, 20, List.of());

    private final EngineFixture fixture = new EngineFixture();

    @BeforeEach
    void defineSpread() {
        fixture.applyCommand(defineSymbol(-10, 1000, SPREAD_TERMS));
    }

    @ParameterizedTest
    @ValueSource(longs = {-30, -1, 0, 10})
    void eachSideReservesTheHighestMagnitudeOfTheBand(long price) {
        fixture.openOrder(buy(1, 10, price));
        assertThat(getWorkingNotional()).isEqualTo(300);
        fixture.openOrder(sell(2, 1, price).withVenue(2));
        assertThat(getWorkingNotional()).isEqualTo(330);

        fixture.replaceOrder(buy(3, 20, 0), 1);
        fixture.getVenue(1).confirmRequests();
        fixture.getVenue(1).fillOrder(buy(1, 20, 0), 20, -30);
        assertThat(getWorkingNotional()).isEqualTo(30);
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(600);
    }

    @Test
    void denialNamesABandEdgeOfZero() {
        fixture.applyCommand(new Command.SetReferencePrices(Map.of("XYZ", -20L)));

        assertThat(fixture.submitOrder(buy(1, 1, 1)).describeCause())
                .isEqualTo("price 0.0001 is above the band's top 0");
        assertThat(fixture.submitOrder(buy(2, 1, -41)).describeCause())
                .isEqualTo("price -0.0041 is below the band's bottom -0.004");
    }

    @Test
    void fallOfTheBandRaisesTheReservationOfABuyAndARiseKeepsIt() {
        fixture.openOrder(buy(1, 10, 5));

        fixture.applyCommand(new Command.SetReferencePrices(Map.of("XYZ", -50L)));
        assertThat(getWorkingNotional()).isEqualTo(700);
        fixture.applyCommand(new Command.SetReferencePrices(Map.of("XYZ", 0L)));
        assertThat(getWorkingNotional()).isEqualTo(700);
        fixture.applyCommand(new Command.SetReferencePrices(Map.of("XYZ", 1L)));

        fixture.cancelOrder(2, 1);
        fixture.getVenue(1).confirmRequests();
        assertThat(getWorkingNotional()).isZero();
    }

    @Test
    void selfTradesAreFoundAtAndBelowZero() {
        fixture.setLimit(LimitType.PREVENT_SELF_TRADES, 1);
        fixture.openOrder(sell(1, 1, 0));
        fixture.openOrder(buy(2, 1, -9));
        fixture.replaceOrder(buy(3, 1, -5), 2);

        assertThat(fixture.submitOrder(buy(4, 1, 0)).describeCause())
                .isEqualTo("price 0 crosses the account's own order at 0");
        assertThat(fixture.submitOrder(sell(5, 1, -6)).describeCause())
                .isEqualTo("price -0.0006 crosses the account's own order at -0.0005");
        assertThat(fixture.submitOrder(sell(6, 1, -4)).type).isEqualTo(EventType.ACKED);
    }

    @Test
    void permissionCannotChangeWhileAnOrderWorks() {
        Command change =
                new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", 20, 1, 1, 1000).withExplicitTerms()));
        fixture.openOrder(buy(1, 1, -5));
        assertThat(fixture.sendCommand(change).detail()).contains("allow_negative_prices cannot change");

        fixture.cancelOrder(2, 1);
        fixture.getVenue(1).confirmRequests();
        fixture.applyCommand(change);
        assertThat(fixture.submitOrder(buy(3, 1, -5)).reason).isEqualTo(Reason.INVALID_ORDER);
    }

    @Test
    void bandAbove100PercentEndsAtTheLowestPositivePrice() {
        fixture.applyCommand(new Command.ApplySymbols(List.of(new SymbolDefinition("ABC", 10, 1, 1, 30_000))));

        assertThat(LongStream.of(0, 1, 40, 41)
                        .mapToObj(price ->
                                fixture.submitOrder(buy(price + 1, 1, price).withNames("MAIN", "ABC")).type))
                .containsExactly(EventType.DENIED, EventType.ACKED, EventType.ACKED, EventType.DENIED);
    }

    @Test
    void tickTableAppliesToThePricesMagnitudeAndIsRebuiltFromItsRows() {
        List<TickRange> tickTable = List.of(new TickRange(10, 5), new TickRange(20, 10));
        fixture.applyCommand(defineSymbol(0, 0, new SymbolTerms(Scale.DEFAULT, true, 30, tickTable)));

        assertThat(LongStream.rangeClosed(-30, 30)
                        .filter(price -> fixture.submitOrder(buy(price + 31, 1, price)).type == EventType.ACKED)
                        .filter(price -> Math.abs(price) > 8))
                .containsExactly(-30L, -20L, -15L, -10L, -9L, 9L, 10L, 15L, 20L, 30L);
        fixture.getState().tables.rebuildIndexes();
        assertThat(fixture.getState().copyReferenceData().catalog().findRules(0))
                .contains(new TradingRules(Scale.DEFAULT, 1, 1, tickTable));
    }

    private long getWorkingNotional() {
        return fixture.getExposure().workingNotional();
    }

    private static Command defineSymbol(long referencePrice, int basisPoints, SymbolTerms terms) {
        return new Command.ApplySymbols(
                List.of(new SymbolDefinition("XYZ", referencePrice, 1, 1, basisPoints).withTerms(terms)));
    }
}
