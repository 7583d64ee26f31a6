package com.rakestone.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that fail for an unknown cause. A change to the code can change a seed's run, so a pass proves no fix. */
class OpenSeedsTest {
    @Test
    @ExpectedToFail(value = "FALSE_DENIAL with VENUE_BREAK", withExceptions = AssertionError.class)
    void noOrderIsDeniedWithAnUnexpectedBreak() {
        assertSeedPasses(Layout.SHARED, 53_198);
    }

    @Test
    @ExpectedToFail(value = "WAIT of a replace", withExceptions = AssertionError.class)
    void replaceWaitsUnderOneSecond() {
        assertSeedPasses(Layout.PER_ACCOUNT, 53_117);
    }

    private static void assertSeedPasses(Layout layout, long seed) {
        assertThat(new Simulator(layout, VenueProtocolName.FIX, 1, 1)
                        .runSeeds(seed, 1)
                        .getFailuresBySeed())
                .isEmpty();
    }
}
