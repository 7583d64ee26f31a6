package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The top of every band is 30. */
class OpenNotionalTest {
    private static final Command SET_LIMIT = new Command.SetLimits(LimitValues.of(
            "MAIN", LimitValues.ALL_SYMBOLS, type -> type == LimitType.MAX_OPEN_NOTIONAL ? 3000 : LimitType.UNSET));

    private final EngineFixture fixture = new EngineFixture();
    private final FakeVenue venue = fixture.getVenue(1);

    @Test
    void positionCanBeTradedRepeatedlyWithinTheLimit() {
        fixture.applyCommand(SET_LIMIT);
        for (long id = 1; id < 10; id += 2) {
            venue.fillOrder(fixture.openOrder(buy(id, 100, 20)), 100, 20);
            venue.fillOrder(fixture.openOrder(sell(id + 1, 100, 20)), 100, 20);
        }
        fixture.openOrder(buy(11, 100, 20));
        fixture.openOrder(sell(12, 100, 20));

        assertDenied(
                fixture.submitOrder(buy(13, 1, 20).withNames("MAIN", "ABC")),
                Reason.OPEN_NOTIONAL_LIMIT,
                3000,
                3000,
                30);
        assertThat(fixture.submitOrder(sell(14, 2, 20)).describeCause())
                .isEqualTo("open notional 0.3 plus 0.006 exceeds max_open_notional 0.3");
    }

    @Test
    void positionCountsOnTheNextDay() {
        fixture.applyCommand(SET_LIMIT);
        venue.fillOrder(fixture.openOrder(buy(1, 100, 20)), 100, 20);
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(1, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        fixture.applyCommand(new Command.OpenConfirmedDay(EngineFixture.FIRST_DAY + 3));
        fixture.logOnStrategies();

        assertDenied(fixture.submitOrder(buy(1, 1, 20)), Reason.OPEN_NOTIONAL_LIMIT, 3000, 3000, 30);
    }

    @Test
    void onlyReducingOrdersPassOverTheLimit() {
        fixture.applyCommand(SET_LIMIT);
        loadPositions(200, 0);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.OVER_LIMIT);

        assertDenied(fixture.submitOrder(sell(1, 201, 20)), Reason.OPEN_NOTIONAL_LIMIT, 3000, 6000, 0);
        TestOrder order = fixture.openOrder(sell(2, 200, 20));
        assertDenied(fixture.submitOrder(sell(3, 1, 20)), Reason.OPEN_NOTIONAL_LIMIT);
        venue.fillOrder(order, 100, 20);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    /** With many position rows, the engine looks the symbol up instead of scanning them. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void priceUpdateRevaluesThePositions(int otherPositionCount) {
        for (int index = 0; index < otherPositionCount; index++) {
            fixture.applyCommand(new Command.ApplySymbols(List.of(new SymbolDefinition("S" + index, 20, 1, 1, 5000))));
            fixture.applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("OTHER", "S" + index, 1))));
        }
        loadPositions(-50, 10);
        fixture.applyCommand(SET_LIMIT);

        fixture.applyCommand(new Command.SetReferencePrices(Map.of("XYZ", 40L)));

        assertThat(fixture.getExposure().openNotional()).contains(new ResultData.OpenNotional(3300, 3000));
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.OVER_LIMIT);
    }

    @Test
    void sumIsExactAgainAfterAnOverflow() {
        fixture.applyCommand(SET_LIMIT);
        loadPositions(Long.MAX_VALUE / 4, -Long.MAX_VALUE / 4);
        assertDenied(fixture.submitOrder(buy(1, 1, 20)), Reason.OPEN_NOTIONAL_LIMIT, 3000, Long.MAX_VALUE, 0);

        loadPositions(1, -2);
        assertThat(fixture.getExposure().openNotional()).contains(new ResultData.OpenNotional(90, 3000));
    }

    @Test
    void limitsFileWithoutTheColumnRemovesTheLimit() {
        fixture.applyCommand(SET_LIMIT);
        fixture.applyCommand(new Command.ApplyLimits(
                new LimitTable(List.of(EngineFixture.createUnboundedLimits("MAIN")), List.of()), false));
        assertAcked(fixture.submitOrder(buy(1, 500, 20)));

        fixture.applyCommand(SET_LIMIT);
        assertThat(fixture.getExposure().openNotional()).contains(new ResultData.OpenNotional(15_000, 3000));
    }

    @Test
    void bandsOfManyPositionsRiseAfterTheirRevaluationAndFallBeforeIt() {
        List<String> symbols =
                IntStream.range(0, 20_000).mapToObj(index -> "S" + index).toList();
        fixture.applyCommand(new Command.ApplySymbols(symbols.stream()
                .map(symbol -> new SymbolDefinition(symbol, 20, 1, 1, 5000))
                .toList()));
        fixture.applyCommand(new Command.LoadPositions(symbols.stream()
                .map(symbol -> new OpeningPosition("MAIN", symbol, 1))
                .toList()));
        fixture.applyCommand(SET_LIMIT);
        LongFunction<Command> priceUpdates = price -> new Command.SetReferencePrices(
                symbols.stream().collect(Collectors.toMap(symbol -> symbol, symbol -> price)));

        assertThat(fixture.sendCommand(priceUpdates.apply(40)).status()).isEqualTo(CommandResult.Status.INCOMPLETE);
        fixture.advanceTime(1);
        fixture.applyCommand(priceUpdates.apply(40));
        assertThat(getOpenNotional()).isEqualTo(60 * 20_000);

        fixture.applyCommand(priceUpdates.apply(10));
        assertThat(getOpenNotional()).isStrictlyBetween(15 * 20_000L, 60 * 20_000L);
        fixture.advanceTime(1);
        assertThat(getOpenNotional()).isEqualTo(15 * 20_000);
    }

    private long getOpenNotional() {
        return fixture.engine.getExposure("MAIN").openNotional().orElseThrow().amount();
    }

    private void loadPositions(long xyzQuantity, long abcQuantity) {
        fixture.applyCommand(new Command.LoadPositions(List.of(
                new OpeningPosition("MAIN", "XYZ", xyzQuantity), new OpeningPosition("MAIN", "ABC", abcQuantity))));
    }
}
