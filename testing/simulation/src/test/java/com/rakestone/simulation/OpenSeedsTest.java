package com.rakestone.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that have shown a fault. A change to the code can change a seed's run, so a pass alone proves no fix. */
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

    @Test
    @ExpectedToFail(value = "NOTIONAL_MISMATCH", withExceptions = AssertionError.class)
    void restoreOverACorrectedDateAndARollHasTheDaysNotional() {
        assertSeedPasses(Layout.SHARED, 301_421);
    }

    @Test
    @ExpectedToFail(value = "NO_PROGRESS until a resync", withExceptions = AssertionError.class)
    void detachedOrderThatTheVenueCallsUnknownCausesNoBreak() {
        assertSeedPasses(Layout.SHARED, 302_179);
    }

    @Test
    @ExpectedToFail(value = "NO_PROGRESS during a replay", withExceptions = AssertionError.class)
    void replayAfterABulkCancelEndsWithinFifteenSeconds() {
        assertSeedPasses(Layout.SHARED, 304_277);
    }

    @Test
    @ExpectedToFail(value = "EXPOSURE_MISMATCH", withExceptions = AssertionError.class)
    void executionThatNoLoadIncludesIsNotReserved() {
        assertSeedPasses(Layout.PER_ACCOUNT, 305_497);
    }

    private static void assertSeedPasses(Layout layout, long seed) {
        assertThat(new Simulator(layout, VenueProtocolName.FIX, 1, 1)
                        .runSeeds(seed, 1)
                        .getFailuresBySeed())
                .isEmpty();
    }
}
