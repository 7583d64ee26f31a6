package com.rakestone.storage.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.storage.Position;
import com.rakestone.storage.StorageFixture;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessTest {
    private static final UUID BOOT_ID = new UUID(1, 2);

    @TempDir
    Path directory;

    @BeforeEach
    void updateWitness() {
        Witness witness = openWitness(BOOT_ID);
        assertThat(witness.isValid()).isFalse();
        witness.update(4, 4, 10);
        witness.update(7, 5, 20);
    }

    @Test
    void restartOnTheSameBootSeesTheLastUpdate() {
        Witness witness = openWitness(BOOT_ID);

        assertThat(witness.getPromisedEpoch()).isEqualTo(7);
        assertThat(witness.getSyncedPosition()).isEqualTo(new Position(5, 20));
    }

    @Test
    void witnessOfAnEarlierBootIsInvalid() {
        assertThat(openWitness(new UUID(1, 3)).isValid()).isFalse();
    }

    @Test
    void deletedWitnessIsInvalidAfterRestart() {
        openWitness(BOOT_ID).delete();

        assertThat(openWitness(BOOT_ID).isValid()).isFalse();
    }

    private Witness openWitness(UUID bootId) {
        // The mapping outlives the lock.
        try (Witness witness = Witness.open(directory, StorageFixture.IDENTITY, bootId)) {
            return witness;
        }
    }
}
