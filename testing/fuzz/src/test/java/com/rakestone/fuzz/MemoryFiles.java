package com.rakestone.fuzz;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.memory.MemoryDisk;
import java.nio.ByteBuffer;

final class MemoryFiles {
    private MemoryFiles() {}

    static MemoryDisk createDisk(String fileName, byte[] contents) {
        MemoryDisk disk = new MemoryDisk();
        disk.open(fileName, OpenMode.WRITE).write(0, ByteBuffer.wrap(contents));
        return disk;
    }

    static byte[] readFile(Disk disk, String name) {
        ByteBuffer contents = ByteBuffer.allocate((int) disk.getFileLength(name));
        disk.open(name, OpenMode.READ).read(0, contents);
        return contents.array();
    }
}
