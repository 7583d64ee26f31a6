package com.rakestone.storage.memory;

import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.disk.StorageException;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;

/** A handle to a file of a {@link MemoryDisk}. It enforces the alignment rules of direct I/O. */
final class MemoryFile implements DiskFile {
    private final MemoryDisk disk;
    private final String name;
    private final Inode inode;
    private final OpenMode mode;
    private final int processNumber;
    private boolean isClosed;

    MemoryFile(MemoryDisk disk, String name, Inode inode, OpenMode mode) {
        this.disk = disk;
        this.name = name;
        this.inode = inode;
        this.mode = mode;
        processNumber = disk.getProcessNumber();
    }

    @Override
    public int read(long fileOffset, ByteBuffer target) {
        requireOpen();
        requireAligned(fileOffset, target);
        return inode.read(fileOffset, target);
    }

    @Override
    public void write(long fileOffset, ByteBuffer source) {
        requireAligned(fileOffset, source);
        beginModification();
        long growth = fileOffset + source.remaining() - inode.getLength();
        if (growth > 0 && growth > disk.getFreeBytes()) {
            throw new StorageException("Cannot write " + name + ": No space left on device");
        }
        inode.write(Math.toIntExact(fileOffset), source);
        if (mode == OpenMode.WRITE_DIRECT_SYNC) {
            // A separate operation, so that a crash can leave this write for a power loss to tear.
            sync();
        }
    }

    @Override
    public void sync() {
        requireOpen();
        disk.beginOperation(name);
        inode.sync(disk.getSyncObserver(name));
    }

    @Override
    public void truncate(long length) {
        beginModification();
        inode.truncate(Math.toIntExact(length));
    }

    @Override
    public long getLength() {
        requireOpen();
        return inode.getLength();
    }

    @Override
    public Mapping map(long fileOffset, int length) {
        requireOpen();
        DirectBuffer view = inode.getView(Math.toIntExact(fileOffset), length);
        return new Mapping(view, () -> view.wrap(new byte[0]));
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void beginModification() {
        requireOpen();
        if (!mode.isWritable()) {
            throw new IllegalStateException(name + " is open in mode " + mode);
        }
        disk.beginOperation(name);
        inode.writeOperation = disk.getOperationCount();
        inode.changeOperation = inode.writeOperation;
    }

    private void requireOpen() {
        if (processNumber != disk.getProcessNumber()) {
            throw new SimulatedCrashException();
        }
        if (isClosed) {
            throw new IllegalStateException(name + " is closed");
        }
    }

    private void requireAligned(long fileOffset, ByteBuffer buffer) {
        if (mode.isDirect() && (fileOffset | buffer.position() | buffer.remaining()) % disk.getSectorLength() != 0) {
            throw new IllegalArgumentException("Unaligned direct I/O on %s: fileOffset=%d, position=%d, length=%d"
                    .formatted(name, fileOffset, buffer.position(), buffer.remaining()));
        }
    }
}
