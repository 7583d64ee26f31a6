package com.rakestone.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** A file of a {@link FileSystemDisk}. Reads and writes use no lambda, because they must not allocate. */
final class FileSystemFile implements DiskFile {
    private final Path path;
    private final FileChannel channel;

    FileSystemFile(Path path, FileChannel channel) {
        this.path = path;
        this.channel = channel;
    }

    @Override
    public int read(long fileOffset, ByteBuffer target) {
        try {
            int length = 0;
            do {
                length += Math.max(0, channel.read(target, fileOffset + length));
                // A further direct read at an unaligned end of file would fail instead of returning -1.
            } while (target.hasRemaining() && fileOffset + length < channel.size());
            return length;
        } catch (IOException e) {
            throw IoCalls.createFailure("read offset " + fileOffset + " of", path, e);
        }
    }

    @Override
    public void write(long fileOffset, ByteBuffer source) {
        try {
            long offset = fileOffset;
            while (source.hasRemaining()) {
                offset += channel.write(source, offset);
            }
        } catch (IOException e) {
            throw IoCalls.createFailure("write offset " + fileOffset + " of", path, e);
        }
    }

    @Override
    public void sync() {
        IoCalls.run("sync", path, () -> channel.force(false));
    }

    @Override
    public void truncate(long length) {
        IoCalls.run("truncate", path, () -> channel.truncate(length));
    }

    @Override
    public long getLength() {
        return IoCalls.call("read the length of", path, channel::size);
    }

    @Override
    public Mapping map(long fileOffset, int length) {
        MappedByteBuffer mapped =
                IoCalls.call("map", path, () -> channel.map(FileChannel.MapMode.READ_ONLY, fileOffset, length));
        return new Mapping(new UnsafeBuffer(mapped), () -> BufferUtil.free(mapped));
    }

    @Override
    public void close() {
        IoCalls.run("close", path, channel::close);
    }
}
