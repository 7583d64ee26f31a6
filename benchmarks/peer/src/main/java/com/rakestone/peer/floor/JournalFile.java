package com.rakestone.peer.floor;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;

/** A pre-zeroed file that is overwritten cyclically with direct, synced, block-aligned writes. */
final class JournalFile {
    static final int MAX_WRITE_LENGTH = 1 << 20;
    private static final int BLOCK_LENGTH = 4096;
    private static final long FILE_LENGTH = 64 << 20;

    private final FileChannel channel;
    private final ByteBuffer block = BufferUtil.allocateDirectAligned(MAX_WRITE_LENGTH, BLOCK_LENGTH);
    private long fileOffset;

    JournalFile(Path file) throws IOException {
        channel = FileChannel.open(
                file,
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.WRITE,
                StandardOpenOption.DSYNC,
                ExtendedOpenOption.DIRECT);
        while (fileOffset < FILE_LENGTH) {
            writeBlock(MAX_WRITE_LENGTH);
        }
    }

    /** Returns when the bytes are durable. */
    void appendBytes(DirectBuffer source, int offset, int length) throws IOException {
        source.getBytes(offset, block.clear(), length);
        writeBlock(BitUtil.align(length, BLOCK_LENGTH));
    }

    private void writeBlock(int length) throws IOException {
        if (fileOffset + length > FILE_LENGTH) {
            fileOffset = 0;
        }
        block.clear().limit(length);
        while (block.hasRemaining()) {
            fileOffset += channel.write(block, fileOffset);
        }
    }
}
