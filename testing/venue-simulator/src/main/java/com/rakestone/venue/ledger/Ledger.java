package com.rakestone.venue.ledger;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Appends to a venue's ledger. Rows collect in a block, which {@link #commit} writes to the page cache in one call, so a
 * block survives a process crash whole or not at all. Only the venue's thread uses it.
 */
public final class Ledger implements AutoCloseable {
    static final String FILE_NAME = "ledger.bin";

    private final String path;
    private final DiskFile file;
    private final int readBufferLength;
    private final LedgerNames names = new LedgerNames();
    private final BlockEncoder block = new BlockEncoder();
    private final LedgerHeader expectedHeader;
    private long blockOffset;

    /** Opens the ledger, creating it if it is missing. {@link #recover} must precede the first append. */
    public Ledger(Disk disk, LedgerHeader header, int readBufferLength) {
        if (!disk.exists(FILE_NAME)) {
            createFile(disk, header);
        }
        this.readBufferLength = readBufferLength;
        expectedHeader = header;
        path = disk + "/" + FILE_NAME;
        file = disk.open(FILE_NAME, OpenMode.WRITE);
    }

    /** Passes every stored row to {@code handler}, then truncates an incomplete last block, which was never reported. */
    public void recover(Consumer<LedgerRow> handler) {
        LedgerReader reader = createReader();
        if (!reader.getHeader().equals(expectedHeader)) {
            throw new InvalidLedgerException(
                    path, "the file has " + reader.getHeader() + "; expected " + expectedHeader);
        }
        for (LedgerRow row = reader.readRow(); row != null; row = reader.readRow()) {
            blockOffset = reader.getBlockOffset();
            handler.accept(row);
        }
        blockOffset = reader.getBlockOffset();
        file.truncate(blockOffset);
    }

    /** As {@link #createReader(long)}, from the first block. */
    public LedgerReader createReader() {
        return createReader(LedgerHeader.LENGTH);
    }

    /** Returns a reader from the block at {@code fileOffset}. It shares this ledger's file, so it is not closed. */
    public LedgerReader createReader(long fileOffset) {
        LedgerReader reader = new LedgerReader(path, file, names, readBufferLength);
        reader.seekBlock(fileOffset);
        return reader;
    }

    public LedgerNames getNames() {
        return names;
    }

    /** Returns the file offset of the block that holds the row being appended or recovered. */
    public long getBlockOffset() {
        return blockOffset;
    }

    public int internAccount(DirectBuffer buffer, int offset) {
        return defineAccountIfNew(names.accounts().size(), names.accounts().intern(buffer, offset));
    }

    public int internAccount(String account) {
        return defineAccountIfNew(names.accounts().size(), names.accounts().intern(account));
    }

    public int internSymbol(DirectBuffer buffer, int offset) {
        return defineSymbolIfNew(names.symbols().size(), names.symbols().intern(buffer, offset));
    }

    public int internSymbol(String symbol) {
        return defineSymbolIfNew(names.symbols().size(), names.symbols().intern(symbol));
    }

    public void appendRow(LedgerRow row) {
        block.appendRow(row);
    }

    /** Stores the remaining bytes of {@code message}, for a protocol that replays messages which the rows do not determine. */
    public void appendMessage(int sessionId, ByteBuffer message) {
        block.appendMessage(sessionId, message);
    }

    /**
     * Writes the appended rows and returns whether there were any. It is called only between requests, so that no request is stored without its answer.
     */
    public boolean commit() {
        if (block.isEmpty()) {
            return false;
        }
        ByteBuffer bytes = block.sealBlock();
        int length = bytes.remaining();
        file.write(blockOffset, bytes);
        blockOffset += length;
        return true;
    }

    @Override
    public void close() {
        file.close();
    }

    private static void createFile(Disk disk, LedgerHeader header) {
        String temporaryName = FILE_NAME + ".tmp";
        try (DiskFile newFile = disk.open(temporaryName, OpenMode.WRITE)) {
            newFile.write(0, header.encode());
            newFile.sync();
        }
        disk.rename(temporaryName, FILE_NAME);
        disk.syncDirectory();
    }

    private int defineAccountIfNew(int previousCount, int accountId) {
        if (accountId == previousCount) {
            block.appendName(BlockFormat.ACCOUNT_NAME_TAG, names.accounts(), accountId);
        }
        return accountId;
    }

    private int defineSymbolIfNew(int previousCount, int symbolId) {
        if (symbolId == previousCount) {
            block.appendName(BlockFormat.SYMBOL_NAME_TAG, names.symbols(), symbolId);
        }
        return symbolId;
    }
}
