package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.protocol.sbe.Reason;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The band is 10 to 30. XYZ has the multiplier 50 and the exchange rate 2, so a unit at 20 is worth 2,000. */
class ValuationTest {
    private final EngineFixture fixture = new EngineFixture();
    private final FakeVenue venue = fixture.getVenue(1);

    @BeforeEach
    void applyValuation() {
        fixture.applyCommand(createCommand("XYZ", 50, 2));
    }

    @Test
    void everyNotionalLimitCountsTheValue() {
        venue.fillOrder(fixture.openOrder(buy(1, 10, 20)), 4, 19);
        fixture.openOrder(sell(2, 1, 25));
        assertNotionals(6 * 2000 + 3000, 4 * 1900);

        fixture.setLimit(LimitType.MAX_GROSS_NOTIONAL, 23_000);
        assertDenied(fixture.submitOrder(buy(3, 1, 20)), Reason.NOTIONAL_LIMIT, 23_000, 22_600, 2000);
        fixture.setLimit(LimitType.MAX_OPEN_NOTIONAL, 30_000);
        assertDenied(fixture.submitOrder(buy(4, 1, 20)), Reason.OPEN_NOTIONAL_LIMIT, 30_000, 30_000, 3000);
        fixture.setLimit(LimitType.MAX_ORDER_NOTIONAL, 1999);
        assertDenied(fixture.submitOrder(buy(5, 1, 20)), Reason.ORDER_LIMIT, 1999, 0, 2000);
    }

    @Test
    void higherRateRevaluesWorkingOrdersAndPositionsButNoFill() {
        fixture.setLimit(LimitType.MAX_OPEN_NOTIONAL, 40_000);
        TestOrder order = fixture.openOrder(buy(1, 10, 20));
        venue.fillOrder(order, 4, 20);
        fixture.openOrder(sell(2, 1, 25));
        fixture.replaceOrder(buy(3, 10, 22), 1);

        assertThat(setRate(3).affectedCount()).isEqualTo(1);

        assertNotionals(6 * 3300 + 4500, 8000);
        assertThat(fixture.getExposure().openNotional()).contains(new ResultData.OpenNotional(45_000, 40_000));
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.OVER_LIMIT);
        setRate(1);
        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
        venue.confirmRequests();
        assertNotionals(0, 8000);
    }

    @Test
    void bustReleasesNoMoreThanItsFillAdded() {
        TestOrder order = fixture.openOrder(buy(1, 2, 20));
        venue.fillOrder(order, 1, 20);
        setRate(3);
        venue.fillOrder(order, 1, 20);

        venue.bustFill(order, 1, 20);

        assertNotionals(0, 3000);
    }

    @Test
    void rateInAFileAppliesToEverySymbolOfItsCurrencyAndSurvivesAPriceUpdate() {
        fixture.applyCommand(createCommand("ABC", 1, 4));
        fixture.applyCommand(new Command.SetReferencePrices(Map.of("XYZ", 10L)));

        fixture.openOrder(sell(1, 1, 10));
        assertNotionals(15 * 50 * 4, 0);
    }

    @Test
    void rateRisesOnlyAfterTheLastWorkingOrderIsRevalued() {
        LongStream.rangeClosed(1, 9000).forEach(id -> fixture.submitOrder(buy(id, 1, 20)));
        assertThat(fixture.sendCommand(new Command.SetExchangeRate("EUR", 3 * Valuation.UNIT))
                        .status())
                .isNotEqualTo(CommandResult.Status.APPLIED);
        fixture.submitOrder(buy(9001, 1, 20));
        fixture.finishPendingWork();

        setRate(3);
        assertNotionals(9001 * 3000, 0);
    }

    @Test
    void invalidChangesAreRefused() {
        fixture.openOrder(buy(1, Long.MAX_VALUE / 3000, 20));
        assertThat(fixture.sendCommand(new Command.SetExchangeRate("EUR", 4 * Valuation.UNIT))
                        .detail())
                .contains("the new valuation overflows");
        assertThat(fixture.sendCommand(new Command.SetExchangeRate("EUR", 0)).detail())
                .contains("must be positive");
        assertThat(fixture.sendCommand(new Command.SetExchangeRate("JPY", 1)).detail())
                .contains("no symbol has currency 'JPY'");
        assertThat(fixture.sendCommand(createCommand("XYZ", 0, 1)).detail()).contains("must be positive");
        assertThat(fixture.sendCommand(
                                new Command.ApplySymbols(List.of(createSymbol("XYZ", 1, 1), createSymbol("ABC", 1, 2))))
                        .detail())
                .contains("another exchange_rate");
    }

    @Test
    void conversionIsExactAndRoundsUp() {
        SplittableRandom random = new SplittableRandom(1);
        for (int count = 0; count < 100_000; count++) {
            long price = random.nextLong() >>> random.nextInt(1, Long.SIZE);
            long factor = random.nextLong() >>> random.nextInt(1, Long.SIZE);
            BigDecimal expected = BigDecimal.valueOf(price)
                    .multiply(BigDecimal.valueOf(factor, Valuation.RATE_DECIMAL_PLACES))
                    .setScale(0, RoundingMode.CEILING)
                    .min(BigDecimal.valueOf(Long.MAX_VALUE));
            assertThat(Valuation.convertPrice(price, factor)).isEqualTo(expected.longValueExact());
        }
    }

    private CommandResult setRate(long rate) {
        return fixture.applyCommand(new Command.SetExchangeRate("EUR", rate * Valuation.UNIT));
    }

    private void assertNotionals(long expectedWorking, long expectedFilled) {
        assertThat(fixture.getExposure())
                .extracting(ResultData.AccountExposure::workingNotional, ResultData.AccountExposure::filledNotional)
                .containsExactly(expectedWorking, expectedFilled);
    }

    private static Command createCommand(String symbol, long multiplier, long rate) {
        return new Command.ApplySymbols(List.of(createSymbol(symbol, multiplier, rate)));
    }

    private static SymbolDefinition createSymbol(String symbol, long multiplier, long rate) {
        return new SymbolDefinition(symbol, 20, 1, 1, 5000)
                .withValuation(new Valuation(multiplier * Prices.SCALE, "EUR", rate * Valuation.UNIT));
    }
}
