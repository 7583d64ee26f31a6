package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.rakestone.protocol.sbe.Reason;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RiskPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("engine.seedCount", 100);

    @Test
    void outcomesAndExposureEqualThoseOfNaiveModel() {
        Set<Reason> reasons = EnumSet.noneOf(Reason.class);
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            RandomTrading trading = new RandomTrading(seed);
            assertThatCode(() -> trading.runSteps(400)).as("seed %d", seed).doesNotThrowAnyException();
            reasons.addAll(trading.fixture
                    .engine
                    .getSummary()
                    .counters()
                    .deniedCounts()
                    .keySet());
        }
        assertThat(reasons)
                .contains(
                        Reason.NOTIONAL_LIMIT,
                        Reason.OPEN_NOTIONAL_LIMIT,
                        Reason.REDUCE_ONLY,
                        Reason.SELF_TRADE,
                        Reason.POSITION_LIMIT,
                        Reason.RATE_LIMIT,
                        Reason.ORDER_LIMIT,
                        Reason.INVALID_ORDER,
                        Reason.UNKNOWN_ORDER,
                        Reason.CANCEL_PENDING);
    }
}
