package com.rakestone.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.StorageFixture;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.memory.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JournalBackupTest {
    private final MemoryDisk disk = new MemoryDisk();
    private final StorageFixture replica = new StorageFixture(disk, new MemoryDisk(), StorageOptions.small());

    @ParameterizedTest
    @CsvSource({"1, 5300", "3, 1100", "1, 40"})
    void damagedSegmentIsReported(long segmentNumber, long fileOffset) {
        replica.appendSynced(1, 70);
        assertThat(archiveSegments()).isTrue();

        disk.flipBit(SegmentNames.getName(segmentNumber), fileOffset, 0);

        assertThat(archiveSegments()).isFalse();
    }

    @Test
    void entriesThatAnInstallationSkippedAreNoDamage() {
        replica.appendSynced(1, 10);
        replica.getJournal().reset(new LogPosition(2, 500), 500_000, 20);
        replica.appendSynced(2, 10);

        assertThat(archiveSegments()).isTrue();
    }

    private boolean archiveSegments() {
        return JournalBackup.archiveSegments(
                disk, new MemoryDisk(), replica.getJournal().getLastIndex(), new MemoryDisk());
    }
}
