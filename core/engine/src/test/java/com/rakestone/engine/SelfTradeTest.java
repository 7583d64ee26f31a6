package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SelfTradeTest {
    private final EngineFixture fixture = new EngineFixture();

    @Test
    void onlyAnOrderOfTheSameAccountSymbolAndVenueIsCrossed() {
        fixture.openOrder(buy(1, 5, 20));
        fixture.setLimit(LimitType.PREVENT_SELF_TRADES, 1);
        fixture.failOver();

        assertThat(fixture.submitOrder(sell(1, 5, 19).withStrategy(2)).describeCause())
                .isEqualTo("price 0.0019 crosses the account's own order at 0.002");
        assertDenied(fixture.submitOrder(sell(2, 5, 20)), Reason.SELF_TRADE, 20, 0, 20);
        assertAcked(fixture.submitOrder(sell(3, 5, 21)));
        assertAcked(fixture.submitOrder(sell(4, 5, 20).withVenue(2)));
        assertAcked(fixture.submitOrder(sell(5, 5, 20).withNames("MAIN", "ABC")));
        assertAcked(fixture.submitOrder(sell(6, 5, 20).withStrategy(2).withNames("OTHER", "XYZ")));

        fixture.setLimit(LimitType.PREVENT_SELF_TRADES, 0);
        assertAcked(fixture.submitOrder(sell(7, 5, 20)));
    }

    @Test
    void orderThatCannotRestIsCheckedButBlocksNothing() {
        fixture.setLimit(LimitType.PREVENT_SELF_TRADES, 1);
        assertAcked(fixture.applyRequest(fixture.prepareOrder(buy(1, 5, 25)).timeInForce(TimeInForce.IOC)));
        assertAcked(fixture.submitOrder(sell(2, 5, 20)));

        assertDenied(
                fixture.applyRequest(fixture.prepareOrder(buy(3, 5, 25)).timeInForce(TimeInForce.IOC)),
                Reason.SELF_TRADE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void everyPendingVersionCountsUntilItsAnswer(int laterReplaceCount) {
        fixture.setLimit(LimitType.PREVENT_SELF_TRADES, 1);
        fixture.openOrder(sell(1, 5, 25));
        LongStream.range(0, laterReplaceCount).forEach(index -> fixture.replaceOrder(sell(10 + index, 5, 26), 1));
        fixture.replaceOrder(sell(40, 5, 15), 1);
        LongStream.range(0, laterReplaceCount).forEach(index -> fixture.replaceOrder(sell(50 + index, 5, 28), 1));
        assertDenied(fixture.submitOrder(buy(100, 5, 15)), Reason.SELF_TRADE);

        fixture.getVenue(1).confirmRequests();

        assertAcked(fixture.submitOrder(buy(101, 5, 27)));
        assertDenied(fixture.replaceOrder(buy(102, 5, 28), 101), Reason.SELF_TRADE, 28, 0, 28);
    }

    @Test
    void bestPriceFollowsRandomOrdersAndCancels() {
        fixture.setLimit(LimitType.PREVENT_SELF_TRADES, 1);
        fixture.applyCommand(new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", 2000, 1, 1, 5000))));
        SplittableRandom random = new SplittableRandom(1);
        List<TestOrder> buys = new ArrayList<>(List.of(fixture.openOrder(buy(1, 1, 1000))));
        for (long id = 2; id < 6000; id += 2) {
            if (buys.size() < 2 || random.nextInt(5) < 3) {
                buys.add(fixture.openOrder(buy(id, 1, random.nextInt(1000, 3000))));
            } else {
                buys.sort(Comparator.comparingLong(TestOrder::price).reversed());
                fixture.cancelOrder(
                        id,
                        buys.remove(random.nextBoolean() ? 0 : random.nextInt(buys.size()))
                                .id());
                fixture.getVenue(1).confirmRequests();
            }
            long expectedPrice = buys.stream().mapToLong(TestOrder::price).max().orElseThrow();
            assertDenied(fixture.submitOrder(sell(id + 1, 1, 1000)), Reason.SELF_TRADE, expectedPrice, 0, 1000);
        }
    }
}
