package com.rakestone.storage.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.StorageFixture;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.memory.MemoryDisk;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncMarkerTest {
    private static final UUID BOOT_ID = new UUID(1, 2);

    @TempDir
    Path directory;

    @BeforeEach
    void updateSyncMarker() {
        SyncMarker syncMarker = openSyncMarker(BOOT_ID);
        assertThat(syncMarker.isValid()).isFalse();
        syncMarker.update(4, 4, 10);
        syncMarker.update(7, 5, 20);
    }

    @Test
    void restartOnTheSameBootSeesTheLastUpdate() {
        SyncMarker syncMarker = openSyncMarker(BOOT_ID);

        assertThat(syncMarker.getPromisedEpoch()).isEqualTo(7);
        assertThat(syncMarker.getSyncedPosition()).isEqualTo(new LogPosition(5, 20));
    }

    @Test
    void syncMarkerOfAnEarlierBootIsInvalid() {
        assertThat(openSyncMarker(new UUID(1, 3)).isValid()).isFalse();
    }

    @Test
    void deletedSyncMarkerIsInvalidAfterRestart() {
        openSyncMarker(BOOT_ID).delete();

        assertThat(openSyncMarker(BOOT_ID).isValid()).isFalse();
    }

    @Test
    void startFailsWhileThePreviousProcessHoldsTheDataDirectory() {
        MemoryDisk disk = new MemoryDisk();
        try (Disk.Lock lock = disk.lock()) {
            assertThatThrownBy(() -> SyncMarker.openForDisk(disk, directory, StorageFixture.IDENTITY))
                    .hasMessageContaining("is in use");
        }
    }

    private SyncMarker openSyncMarker(UUID bootId) {
        // The mapping outlives the lock.
        try (SyncMarker syncMarker = SyncMarker.open(directory, StorageFixture.IDENTITY, bootId)) {
            return syncMarker;
        }
    }
}
