package com.rakestone.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.storage.Storage;
import com.rakestone.storage.StorageContext;
import com.rakestone.storage.StorageFixture;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.ForwardingDisk;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.disk.StorageException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;

class UnreadableSnapshotTest {
    private final SnapshotFixture replica = new SnapshotFixture();
    private final Snapshot previous = replica.advanceAndSnapshot();
    private final String stateName =
            SnapshotFiles.getStateName(replica.advanceAndSnapshot().number());

    @Test
    void readErrorFallsBackToThePreviousSnapshot() {
        assertThat(reopenWithFailure(new IOException("Input/output error"))
                        .getSnapshots()
                        .getLatest())
                .isEqualTo(previous);
    }

    @Test
    void missingPermissionStopsTheStartAndDeletesNothing() {
        assertThatThrownBy(() -> reopenWithFailure(new AccessDeniedException(stateName)))
                .isInstanceOf(StorageException.class);
        assertThat(replica.disk.exists(stateName)).isTrue();
    }

    private Storage reopenWithFailure(IOException failure) {
        replica.storage.close();
        Disk disk = new ForwardingDisk(replica.disk) {
            @Override
            public DiskFile open(String name, OpenMode mode) {
                if (name.equals(stateName)) {
                    throw new StorageException("Cannot read " + name, failure);
                }
                return super.open(name, mode);
            }
        };
        return Storage.open(
                StorageContext.of(disk, new CachedNanoClock()), StorageFixture.IDENTITY, StorageOptions.small());
    }
}
