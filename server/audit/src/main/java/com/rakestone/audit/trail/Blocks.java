package com.rakestone.audit.trail;

import com.rakestone.config.InvalidInputException;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** The unit of an index file: its stored length and its own length (4 bytes each), then a zlib stream, which has a checksum. */
final class Blocks {
    private static final int HEADER_LENGTH = 2 * Integer.BYTES;

    /** The most that deflate expands a byte to. */
    private static final int MAX_COMPRESSION_RATIO = 1032;

    private Blocks() {}

    static void appendBlock(byte[] contents, Deflater deflater, ByteArrayOutputStream file) {
        // This exceeds zlib's deflateBound.
        byte[] block = new byte[HEADER_LENGTH + contents.length + contents.length / Byte.SIZE + Long.SIZE];
        deflater.reset();
        deflater.setInput(contents);
        deflater.finish();
        int length = HEADER_LENGTH + deflater.deflate(block, HEADER_LENGTH, block.length - HEADER_LENGTH);
        ByteBuffer.wrap(block).putInt(length).putInt(contents.length);
        file.write(block, 0, length);
    }

    /** Reads the blocks of one file. */
    static final class Reader implements AutoCloseable {
        private final String path;
        private final DiskFile file;
        private final long fileLength;
        private final Inflater inflater = new Inflater();
        private int nextOffset;

        Reader(Disk disk, String name) {
            path = disk + "/" + name;
            file = disk.open(name, OpenMode.READ);
            fileLength = file.getLength();
        }

        byte[] readBlock(int fileOffset) {
            ByteBuffer header = ByteBuffer.allocate(HEADER_LENGTH);
            file.read(fileOffset, header);
            int storedLength = header.getInt(0);
            int length = header.getInt(Integer.BYTES);
            if (storedLength < HEADER_LENGTH
                    || storedLength > fileLength - fileOffset
                    || length < 0
                    || length / MAX_COMPRESSION_RATIO > storedLength) {
                throw createDamageError(fileOffset);
            }
            byte[] stored = new byte[storedLength - HEADER_LENGTH];
            file.read(fileOffset + (long) HEADER_LENGTH, ByteBuffer.wrap(stored));
            byte[] contents = new byte[length];
            inflater.reset();
            inflater.setInput(stored);
            try {
                if (inflater.inflate(contents) != length || !inflater.finished() || inflater.getRemaining() != 0) {
                    throw createDamageError(fileOffset);
                }
            } catch (DataFormatException cause) {
                throw createDamageError(fileOffset);
            }
            nextOffset = fileOffset + storedLength;
            return contents;
        }

        /** Returns the offset after the last block that was read. */
        int getNextOffset() {
            return nextOffset;
        }

        @Override
        public void close() {
            inflater.end();
            file.close();
        }

        private InvalidInputException createDamageError(int fileOffset) {
            return new InvalidInputException(path + " is damaged at offset " + fileOffset
                    + "; delete the index's directory, and build it again");
        }
    }
}
