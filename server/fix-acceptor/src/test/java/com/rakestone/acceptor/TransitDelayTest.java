package com.rakestone.acceptor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransitDelayTest {
    private static final long SECOND_NS = 1_000_000_000;

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 2"})
    void lastingDelayIsAClockChangeOnlyIfTheInputDrains(boolean isDrained, long expectedAgeSeconds) {
        TransitDelay transit = new TransitDelay(0, 0);
        for (long second = 2; second <= 60; second++) {
            if (isDrained) {
                transit.onDrained();
            }
            transit.recordMessage((second - 2) * SECOND_NS, second * SECOND_NS);
        }

        assertThat(transit.toLocalTime(58 * SECOND_NS, 60 * SECOND_NS))
                .isEqualTo((60 - expectedAgeSeconds) * SECOND_NS);
    }
}
