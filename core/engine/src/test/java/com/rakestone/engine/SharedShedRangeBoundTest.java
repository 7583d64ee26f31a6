package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.state.ShedRangeTable.MAX_RANGES_PER_STRATEGY;
import static com.rakestone.engine.state.ShedRangeTable.MAX_SHARED_RANGE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SendWindowDecoder;
import com.rakestone.protocol.sbe.ShedRunEntryEncoder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Other strategies use up the group's ranges while strategy 1 is logged on. */
class SharedShedRangeBoundTest {
    @Test
    void laterLogonMayNotShed() {
        EngineFixture fixture = exhaustRanges();
        assertThat(fixture.output.noticeTypes).doesNotContain(SendWindowDecoder.TEMPLATE_ID);

        fixture.applyEntry(fixture.prepareLogon(1));

        assertThat(fixture.output.noticeTypes).contains(SendWindowDecoder.TEMPLATE_ID);
    }

    @Test
    void earlierLogonGetsOneRangeAndFurtherOnesAreMerged() {
        EngineFixture fixture = exhaustRanges();

        shedRun(fixture, 1, 10);
        assertAcked(fixture.submitOrder(buy(5, 10, 20)));
        shedRun(fixture, 1, 20);

        assertDenied(fixture.submitOrder(buy(15, 10, 20)), Reason.ORDER_TOO_OLD);
    }

    private static EngineFixture exhaustRanges() {
        List<Topology.Strategy> strategies = IntStream.range(0, MAX_SHARED_RANGE_COUNT / MAX_RANGES_PER_STRATEGY)
                .mapToObj(index -> new Topology.Strategy(3 + index, List.of("MAIN")))
                .toList();
        EngineFixture fixture = new EngineFixture(
                EngineFixture.extendTopology(EngineFixture.createTopology(Capacities.DEFAULTS), List.of(), strategies));
        for (Topology.Strategy strategy : strategies) {
            fixture.applyEntry(fixture.prepareLogon(strategy.strategyId()));
            for (long rangeNumber = 1; rangeNumber <= MAX_RANGES_PER_STRATEGY; rangeNumber++) {
                shedRun(fixture, strategy.strategyId(), 10 * rangeNumber);
            }
        }
        return fixture;
    }

    private static void shedRun(EngineFixture fixture, int strategyId, long firstId) {
        fixture.applyEntry(new ShedRunEntryEncoder()
                .wrap(fixture.body, 0)
                .clientOrderId(firstId + 1)
                .strategyId(strategyId)
                .logonNumber(fixture.getLogonNumber(strategyId))
                .firstClientOrderId(firstId)
                .endsWithOrder((short) 1));
    }
}
