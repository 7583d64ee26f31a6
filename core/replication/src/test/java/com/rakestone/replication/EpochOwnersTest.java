package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.JournalGenerations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochOwnersTest {
    @ParameterizedTest
    @CsvSource({"1,1,1", "0,1,3", "2,6,8", "3,1,500003", "4,500005,500009", "2,499998,500002", "0,500004,500005"})
    void replicaGetsItsNextEpoch(int replicaId, long minimumEpoch, long expectedEpoch) {
        assertThat(EpochOwners.computeOwnedEpoch(replicaId, minimumEpoch)).isEqualTo(expectedEpoch);
    }

    @Test
    void restoredGroupKeepsTheReleasedOwnersAndItsJournalGeneration() {
        long firstEpoch = JournalGenerations.toFirstEpoch(1_800_000_001);

        assertThat(EpochOwners.getOwner(firstEpoch + 7)).isEqualTo((int) ((firstEpoch + 7) % 3));
        assertThat(EpochOwners.computeOwnedEpoch(4, firstEpoch) - firstEpoch).isBetween(500_000L, 500_004L);
    }
}
