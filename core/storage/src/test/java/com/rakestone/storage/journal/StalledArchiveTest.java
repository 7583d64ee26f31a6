package com.rakestone.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.storage.StorageFixture;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.TestBatch;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StalledArchiveTest {
    @Test
    void journalContinuesWithoutTheArchiveVolumeAndLosesNoEntry() {
        MemoryDisk archiveDisk = new MemoryDisk();
        StorageFixture replica = new StorageFixture(new MemoryDisk(), archiveDisk, StorageOptions.small());
        replica.setArchiveStalled(true);
        long operationCount = archiveDisk.getOperationCount();
        List<TestBatch> batches = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            batches.addAll(replica.appendSynced(1, 100));
            replica.takeSnapshot();
        }
        assertThat(replica.readFrom(1)).isEqualTo(batches);

        assertThat(archiveDisk.getOperationCount()).isEqualTo(operationCount);
        replica.setArchiveStalled(false);
        replica.runUntilIdle();
        assertThat(replica.getJournal().getFirstIndex()).isGreaterThan(500);
        List<TestBatch> storedBatches = new ArrayList<>();
        replica.readOffline(storedBatches);
        assertThat(storedBatches).isEqualTo(batches);
    }
}
