package com.rakestone.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MemoryDiskTest {
    @Test
    void powerLossKeepsAnySubsetOfUnsyncedSectors() {
        Set<List<Byte>> outcomes = new HashSet<>();
        for (int seed = 0; seed < 100; seed++) {
            MemoryDisk disk = createDiskWithUnsyncedWrite();
            disk.losePower(new SplittableRandom(seed));
            outcomes.add(readSectorValues(disk));
        }

        assertThat(outcomes).map(List::toString).containsExactlyInAnyOrder("[1, 1]", "[1, 2]", "[2, 1]", "[2, 2]");
    }

    @Test
    void processCrashKeepsUnsyncedWritesAndInvalidatesHandles() {
        MemoryDisk disk = createDiskWithUnsyncedWrite();
        DiskFile file = disk.open("a", OpenMode.WRITE);
        disk.crashAtOperation(1);

        assertThatThrownBy(() -> fillSectors(file, 3)).isInstanceOf(SimulatedCrashException.class);
        assertThatThrownBy(file::getLength).isInstanceOf(SimulatedCrashException.class);
        assertThat(readSectorValues(disk)).containsOnly((byte) 2);
    }

    @Test
    void powerLossMayRevertAnUnsyncedRename() {
        Set<String> names = new HashSet<>();
        for (int seed = 0; seed < 20; seed++) {
            MemoryDisk disk = createDiskWithUnsyncedWrite();
            disk.rename("a", "b");
            disk.losePower(new SplittableRandom(seed));
            names.addAll(disk.list(""));
        }

        assertThat(names).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void rollbackRestoresTheCopy() {
        MemoryDisk disk = createDiskWithUnsyncedWrite();
        MemoryDisk backup = disk.copy();
        fillSectors(disk.open("a", OpenMode.WRITE), 3);
        disk.rollBackTo(backup);

        assertThat(readSectorValues(disk)).containsOnly((byte) 2);
    }

    private static MemoryDisk createDiskWithUnsyncedWrite() {
        MemoryDisk disk = new MemoryDisk(64);
        fillSectors(disk.open("a", OpenMode.WRITE_DIRECT_SYNC), 1);
        disk.syncDirectory();
        fillSectors(disk.open("a", OpenMode.WRITE), 2);
        return disk;
    }

    private static void fillSectors(DiskFile file, int value) {
        byte[] bytes = new byte[128];
        Arrays.fill(bytes, (byte) value);
        file.write(0, ByteBuffer.wrap(bytes));
    }

    private static List<Byte> readSectorValues(MemoryDisk disk) {
        ByteBuffer bytes = ByteBuffer.allocate(128);
        disk.open("a", OpenMode.READ).read(0, bytes);
        return List.of(bytes.get(0), bytes.get(64));
    }
}
