package com.rakestone.peer.floor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FloorPrimaryTest {
    @ParameterizedTest
    @CsvSource({"1,2,3", "1,3,2", "2,1,3", "2,3,1", "3,1,2", "3,2,1"})
    void commitPositionIsTheHighestThatAnyTwoReplicasHold(long first, long second, long third) {
        assertThat(FloorPrimary.getMedian(first, second, third)).isEqualTo(2);
    }
}
