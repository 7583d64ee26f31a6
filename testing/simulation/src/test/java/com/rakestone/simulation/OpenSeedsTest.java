package com.rakestone.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Seeds that failed in an earlier build. Their runs have changed since, so a pass proves no fix:
 * journal/bugs/failing-fix-seeds.md names the test of each fault.
 */
class OpenSeedsTest {
    @ParameterizedTest
    @CsvSource({
        "SHARED, 53198",
        "PER_ACCOUNT, 53117",
        "SHARED, 301421",
        "SHARED, 302179",
        "SHARED, 304277",
        "PER_ACCOUNT, 305497"
    })
    void seedPassesEveryCheck(Layout layout, long seed) {
        assertThat(new Simulator(layout, VenueProtocolName.FIX, 1, 1)
                        .runSeeds(seed, 1)
                        .getFailuresBySeed())
                .isEmpty();
    }
}
