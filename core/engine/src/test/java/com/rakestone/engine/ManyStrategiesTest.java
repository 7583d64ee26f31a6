package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.sbe.LimitsNoticeDecoder;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyStrategiesTest {
    private static final int LAST_STRATEGY_ID = 102;
    private static final int ORDERS_PER_STRATEGY = 60;

    private final EngineFixture fixture = new EngineFixture(createTopology(List.of("MAIN")));

    @Test
    void oneTickCancelsTheOrdersOfManyDisconnectedStrategies() {
        for (int strategyId = 3; strategyId <= LAST_STRATEGY_ID; strategyId++) {
            LogonEntryEncoder logon = fixture.prepareLogon(strategyId);
            logon.flags().cancelOnDisconnect(true);
            fixture.applyEntry(logon);
            for (int id = 1; id <= ORDERS_PER_STRATEGY; id++) {
                fixture.openOrder(buy(id, 1, 20).withStrategy(strategyId));
            }
        }
        fixture.journalTimeNs++;
        fixture.startEpoch();
        fixture.getVenue(1).confirmRequests();

        fixture.advanceTime(1);

        fixture.getVenue(1).confirmRequests();
        assertThat(fixture.engine.getSummary().openOrderCount()).isZero();
    }

    @Test
    void cacheGetsTheLimitsOfItsCurrentAccounts() {
        assertThat(countLimitsAtLogon(50)).isOne();

        fixture.applyCommand(new Command.ApplyTopology(createTopology(List.of("MAIN", "OTHER"))));

        assertThat(countLimitsAtLogon(50)).isEqualTo(2);
        assertThat(countLimitsAtLogon(1)).isOne();
    }

    private long countLimitsAtLogon(int strategyId) {
        LogonEntryEncoder logon = fixture.prepareLogon(strategyId);
        logon.flags().cache(true);
        fixture.output.noticeTypes.clear();
        fixture.applyEntry(logon);
        return fixture.output.noticeTypes.stream()
                .filter(type -> type == LimitsNoticeDecoder.TEMPLATE_ID)
                .count();
    }

    private static Topology createTopology(List<String> accounts) {
        return EngineFixture.extendTopology(
                EngineFixture.createTopology(Capacities.DEFAULTS),
                List.of(),
                IntStream.rangeClosed(3, LAST_STRATEGY_ID)
                        .mapToObj(strategyId -> new Topology.Strategy(strategyId, accounts))
                        .toList());
    }
}
