package com.rakestone.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.storage.StorageFixture;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.TestBatch;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.memory.MemoryDisk;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StalledArchiveTest {
    @Test
    void startDoesNotQueryTheArchiveVolume() {
        MemoryDisk archiveDisk = new MemoryDisk();
        List<String> calls = new ArrayList<>();
        Disk recordingDisk = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (proxy, method, arguments) -> {
                    calls.add(method.getName());
                    return method.invoke(archiveDisk, arguments);
                });

        new StorageFixture(new MemoryDisk(), recordingDisk, StorageOptions.small()).close();

        assertThat(calls).isSubsetOf("allocateBuffer", "getChunkLength", "getSectorLength");
    }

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
