package com.rakestone.venue.ledger;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.Varints;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.disk.OpenMode;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Streams the rows of a ledger without allocating per row. It never writes, and is safe while the venue runs: it stops
 * before an incomplete block, and a later {@link #readRow} continues there. An instance belongs to one thread.
 */
public final class LedgerReader implements AutoCloseable {
    private static final int FILE_BUFFER_LENGTH = 64 * 1024;

    private final String path;
    private final DiskFile file;
    private final LedgerHeader header;
    private final LedgerNames names;
    private final LedgerRow row = new LedgerRow();
    private final CRC32C checksum = new CRC32C();

    /** Holds the file's bytes from {@link #bufferFileOffset}. Its position is the next byte to decode. */
    private ByteBuffer buffer;

    private long bufferFileOffset;
    private long blockFileOffset;
    private int blockEnd;
    private int messageSessionId;
    private int messageLength;

    LedgerReader(String path, DiskFile file, LedgerNames names, int bufferLength) {
        this.names = names;
        this.path = path;
        this.file = file;
        ByteBuffer headerBytes = ByteBuffer.allocate(LedgerHeader.LENGTH);
        file.read(0, headerBytes);
        header = LedgerHeader.decode(headerBytes.flip(), path);
        buffer = ByteBuffer.allocate(bufferLength).order(LITTLE_ENDIAN);
        seekBlock(LedgerHeader.LENGTH);
    }

    /** Returns the path of the ledger in a venue's data directory. */
    public static Path getLedgerPath(Path dataDirectory) {
        return dataDirectory.resolve(Ledger.FILE_NAME);
    }

    public static LedgerReader open(Path path) {
        Path directory = Objects.requireNonNullElse(path.toAbsolutePath().getParent(), path);
        return open(new FileSystemDisk(directory), String.valueOf(path.getFileName()));
    }

    /** Opens the ledger in a venue's data directory. */
    public static LedgerReader open(Disk disk) {
        return open(disk, Ledger.FILE_NAME);
    }

    private static LedgerReader open(Disk disk, String fileName) {
        DiskFile file = disk.open(fileName, OpenMode.READ);
        try {
            return new LedgerReader(disk + "/" + fileName, file, new LedgerNames(), FILE_BUFFER_LENGTH);
        } catch (RuntimeException error) {
            file.close();
            throw error;
        }
    }

    public LedgerHeader getHeader() {
        return header;
    }

    /** Returns the names that the rows read so far refer to. */
    public LedgerNames getNames() {
        return names;
    }

    /**
     * Returns the next row, or null at the current end of the ledger. The next call overwrites the row, and the caller
     * must not modify it.
     *
     * @throws InvalidLedgerException if a block is corrupt
     */
    public @Nullable LedgerRow readRow() {
        row.setInstructions(OrderInstructions.NONE);
        return readUntilRecord(false) ? row : null;
    }

    /**
     * Skips rows, and returns the next message of {@link Ledger#appendMessage}, or null at the current end of the ledger. The
     * result is valid until the next read.
     */
    public @Nullable ByteBuffer readMessage() {
        return readUntilRecord(true) ? buffer.slice(buffer.position() - messageLength, messageLength) : null;
    }

    public int getMessageSessionId() {
        return messageSessionId;
    }

    /** Decodes up to the next message or row, and returns whether there was one. */
    private boolean readUntilRecord(boolean isMessageExpected) {
        while (buffer.position() < blockEnd || loadBlock()) {
            int tag = (int) decodeVarint();
            switch (tag) {
                case BlockFormat.ACCOUNT_NAME_TAG -> decodeName(names.accounts());
                case BlockFormat.SYMBOL_NAME_TAG -> decodeName(names.symbols());
                case BlockFormat.INSTRUCTIONS_TAG -> decodeInstructions();
                case BlockFormat.EXTRA_FIELDS_TAG -> decodeExtraFields();
                case BlockFormat.MESSAGE_TAG -> {
                    decodeMessage();
                    if (isMessageExpected) {
                        return true;
                    }
                }
                default -> {
                    decodeRow(tag);
                    if (!isMessageExpected) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    @Override
    public void close() {
        CloseHelper.close(file);
    }

    void seekBlock(long fileOffset) {
        bufferFileOffset = fileOffset;
        buffer.limit(0);
        blockEnd = 0;
    }

    /** Returns the file offset of the last row's block or, at the end of the ledger, of the next block. */
    public long getBlockOffset() {
        return blockFileOffset;
    }

    private boolean loadBlock() {
        blockFileOffset = bufferFileOffset + buffer.position();
        blockEnd = 0;
        if (!fillBuffer(BlockFormat.HEADER_LENGTH)) {
            return false;
        }
        int bodyLength = buffer.getInt(buffer.position());
        if (bodyLength <= 0
                || bodyLength > Integer.MAX_VALUE - BlockFormat.HEADER_LENGTH
                || ~bodyLength != buffer.getInt(buffer.position() + BlockFormat.LENGTH_COMPLEMENT_OFFSET)) {
            throw createCorruptionError("has an invalid length");
        }
        if (!fillBuffer(BlockFormat.HEADER_LENGTH + bodyLength)) {
            return false;
        }
        int bodyOffset = buffer.position() + BlockFormat.HEADER_LENGTH;
        checksum.reset();
        checksum.update(buffer.array(), buffer.arrayOffset() + bodyOffset, bodyLength);
        if ((int) checksum.getValue() != buffer.getInt(buffer.position() + BlockFormat.CHECKSUM_OFFSET)) {
            throw createCorruptionError("fails its checksum");
        }
        buffer.position(bodyOffset);
        blockEnd = bodyOffset + bodyLength;
        Arrays.fill(row.fields, 0);
        return true;
    }

    /** Returns whether {@code length} undecoded bytes are available, after reading more if necessary. */
    private boolean fillBuffer(int length) {
        while (buffer.remaining() < length) {
            bufferFileOffset += buffer.position();
            buffer.compact();
            if (!buffer.hasRemaining()) {
                buffer = ByteBuffer.allocate(buffer.capacity() * 2)
                        .order(LITTLE_ENDIAN)
                        .put(buffer.flip());
            }
            int byteCount = file.read(bufferFileOffset + buffer.position(), buffer);
            buffer.flip();
            if (byteCount <= 0) {
                return false;
            }
        }
        return true;
    }

    private void decodeRow(int fieldMask) {
        if (fieldMask >>> LedgerField.COUNT != 0) {
            throw createCorruptionError("has the unknown tag " + fieldMask);
        }
        for (int mask = fieldMask; mask != 0; mask &= mask - 1) {
            row.fields[Integer.numberOfTrailingZeros(mask)] += Varints.decodeZigzag(decodeVarint());
        }
        if (!row.hasValidCodes(names)) {
            throw createCorruptionError("has a row with an invalid type, session ID or name ID");
        }
    }

    private void decodeMessage() {
        messageSessionId = (char) decodeVarint();
        messageLength = (int) decodeVarint() & Integer.MAX_VALUE;
        requireBlockBytes(messageLength);
        buffer.position(buffer.position() + messageLength);
    }

    private void decodeInstructions() {
        requireBlockBytes(OrderInstructions.LENGTH);
        row.setInstructions(OrderInstructions.copyOf(buffer.array(), buffer.arrayOffset() + buffer.position()));
        buffer.position(buffer.position() + OrderInstructions.LENGTH);
    }

    private void decodeExtraFields() {
        requireBlockBytes(ExtraFields.MAX_LENGTH);
        byte[] bytes = new byte[ExtraFields.MAX_LENGTH];
        buffer.get(bytes);
        ExtraFields fields = new ExtraFields();
        fields.setPaddedBytes(bytes);
        row.addExtraFields(fields);
    }

    private void decodeName(NameTable table) {
        requireBlockBytes(Names.LENGTH);
        table.intern(new UnsafeBuffer(buffer), buffer.position());
        buffer.position(buffer.position() + Names.LENGTH);
    }

    /** Unlike {@code VarintReader}, checks every byte against the end of the block, since a ledger is user input. */
    private long decodeVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            requireBlockBytes(1);
            byte next = buffer.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    private void requireBlockBytes(int length) {
        if (blockEnd - buffer.position() < length) {
            throw createCorruptionError("ends inside a record");
        }
    }

    private InvalidLedgerException createCorruptionError(String problem) {
        return new InvalidLedgerException(path, "the block at offset " + blockFileOffset + " " + problem);
    }
}
