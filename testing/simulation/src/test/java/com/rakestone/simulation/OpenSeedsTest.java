package com.rakestone.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that have shown a fault. A change to the code can change a seed's run, so each fault also has its own test. */
class OpenSeedsTest {
    @Test
    void noOrderIsDeniedWithAnUnexpectedBreak() {
        assertSeedPasses(Layout.SHARED, 53_198);
    }

    @Test
    @ExpectedToFail(value = "the lost replace of LostReplaceTest", withExceptions = AssertionError.class)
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
