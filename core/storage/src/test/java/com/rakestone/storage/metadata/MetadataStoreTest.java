package com.rakestone.storage.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.storage.StorageFixture;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.memory.SimulatedCrashException;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MetadataStoreTest {
    @Test
    void epochUpdateIsOneSyncedWriteByTheWriterAgent() {
        MemoryDisk disk = new MemoryDisk();
        StorageFixture fixture = new StorageFixture(disk);
        MetadataStore store = fixture.getStorage().getMetadata();
        long operationCount = disk.getOperationCount();

        store.update(store.get().withPromisedEpoch(5));
        assertThat(store.isSynced()).isFalse();
        assertThat(disk.getOperationCount()).isEqualTo(operationCount);
        fixture.runWriter();

        assertThat(store.isSynced()).isTrue();
        assertThat(disk.getOperationCount()).isEqualTo(operationCount + 2);
    }

    @Test
    void powerLossDuringUpdateKeepsTheOldOrTheNewEpoch() {
        Set<Long> epochs = new HashSet<>();
        for (int seed = 0; seed < 20; seed++) {
            MemoryDisk disk = new MemoryDisk();
            StorageFixture fixture = new StorageFixture(disk);
            MetadataStore store = fixture.getStorage().getMetadata();
            store.update(store.get().withPromisedEpoch(5));
            fixture.runWriter();
            store.update(store.get().withPromisedEpoch(8));
            disk.crashAtOperation(2);
            assertThatThrownBy(fixture::runWriter).isInstanceOf(SimulatedCrashException.class);
            disk.losePower(new SplittableRandom(seed));
            fixture.reopen();
            epochs.add(fixture.getStorage().getMetadata().get().promisedEpoch());
        }

        assertThat(epochs).containsExactlyInAnyOrder(5L, 8L);
    }

    @Test
    void rebuildingMarkSurvivesDamageToEitherSlot() {
        for (long slot = 0; slot < 2; slot++) {
            MemoryDisk disk = new MemoryDisk();
            StorageFixture fixture = new StorageFixture(disk);
            fixture.getStorage().getMetadata().update(ReplicaMetadata.FORMATTED.withRebuilding(true));
            fixture.runWriter();
            disk.flipBit(MetadataFile.NAME, slot * disk.getSectorLength() + 9, 0);
            fixture.reopen();

            assertThat(fixture.isRebuilding()).isTrue();
        }
    }
}
