package com.rakestone.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.storage.memory.MemoryDisk;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behaviour that the real and the in-memory disk share. */
class DiskContractTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void filesAreWrittenTruncatedMappedRenamedAndDeleted(boolean real) {
        Disk disk = createDisk(real);
        try (DiskFile file = disk.open("a", OpenMode.WRITE)) {
            file.write(2, ByteBuffer.wrap(new byte[] {1, 2, 3}));
            file.truncate(4);
            ByteBuffer target = ByteBuffer.allocate(5);
            assertThat(file.read(0, target)).isEqualTo(4);
            assertThat(target.array()).containsExactly(0, 0, 1, 2, 0);
            try (DiskFile.Mapping mapping = file.map(3, 1)) {
                assertThat(mapping.buffer().getByte(0)).isEqualTo((byte) 2);
            }
        }
        disk.rename("a", "b");
        assertThat(disk.list("")).containsExactly("b");
        disk.delete("b");
        assertThatThrownBy(() -> disk.open("b", OpenMode.READ)).isInstanceOf(StorageException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void directStreamsKeepAnUnalignedLength(boolean real) throws IOException {
        Disk disk = createDisk(real);
        ByteBuffer chunk = disk.allocateBuffer(disk.getChunkLength());
        byte[] bytes = new byte[2 * disk.getChunkLength() + 77];
        new Random(1).nextBytes(bytes);
        try (OutputStream output = new DiskOutputStream(disk, "a", chunk)) {
            output.write(bytes);
        }

        try (InputStream input = new DiskInputStream(disk, "a", disk.getFileLength("a"), chunk)) {
            assertThat(input.readAllBytes()).isEqualTo(bytes);
        }
        try (InputStream input = new DiskInputStream(disk, "a", bytes.length + 1, chunk)) {
            assertThatThrownBy(input::readAllBytes).hasMessageContaining("a has length " + bytes.length);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lockedDirectoryIsInUseUntilReleased(boolean real) {
        Disk disk = createDisk(real);
        try (Disk.Lock lock = disk.lock()) {
            assertThatThrownBy(disk::lock).hasMessageContaining("is in use");
        }
        disk.lock().close();
    }

    private Disk createDisk(boolean real) {
        return real ? new FileSystemDisk(directory) : new MemoryDisk();
    }
}
