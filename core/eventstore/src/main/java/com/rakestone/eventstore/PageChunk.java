package com.rakestone.eventstore;

import com.rakestone.storage.disk.Checksum;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Consecutive pages on their way to or from a file. Seals and verifies their checksums. Not thread-safe. */
final class PageChunk {
    private static final byte FORMAT_VERSION = 2;
    private static final byte MIN_FORMAT_VERSION = 1;

    private final int pageLength;
    private final int maxPageCount;
    private final short ownerTag;
    private final ByteBuffer ioBuffer;
    private final UnsafeBuffer buffer;
    private final UnsafeBuffer readView = new UnsafeBuffer();
    private final Checksum checksum = new Checksum();
    private int firstPageIndex;
    private int pageCount;

    PageChunk(StoreResources resources, int maxPageCount) {
        pageLength = resources.options.pageLength();
        ownerTag = resources.ownerTag;
        this.maxPageCount = maxPageCount;
        ioBuffer = resources.disk.allocateBuffer(pageLength * maxPageCount);
        buffer = new UnsafeBuffer(ioBuffer);
    }

    /** Empties the chunk. The next added page gets {@code pageIndex}. */
    void reset(int pageIndex) {
        firstPageIndex = pageIndex;
        pageCount = 0;
    }

    boolean isFull() {
        return pageCount == maxPageCount;
    }

    void addPage(Page page) {
        int offset = pageCount * pageLength;
        int usedLength = page.getUsedLength();
        buffer.putBytes(offset, page.bytes, 0, usedLength);
        // The unused bytes depend on when the replica last started. Zeroing them makes all replicas' files identical.
        buffer.setMemory(offset + usedLength, pageLength - usedLength, (byte) 0);
        buffer.putInt(offset + Page.PAGE_INDEX_OFFSET, firstPageIndex + pageCount, ByteOrder.LITTLE_ENDIAN);
        buffer.putByte(offset + Page.VERSION_OFFSET, FORMAT_VERSION);
        buffer.putShort(offset + Page.OWNER_TAG_OFFSET, ownerTag, ByteOrder.LITTLE_ENDIAN);
        checksum.seal(buffer, offset, pageLength);
        pageCount++;
    }

    /** Writes the added pages. The next added page follows them. */
    void writeTo(PageFile file) {
        file.handle().write((long) firstPageIndex * pageLength, ioBuffer.clear().limit(pageCount * pageLength));
        reset(firstPageIndex + pageCount);
    }

    /** Reads one page into {@code target}. */
    void readPage(PageFile file, int pageIndex, Page target) {
        reset(pageIndex);
        readSequentialPage(file, pageIndex, pageIndex + 1, target);
    }

    /** Reads the next page of an ascending scan into {@code target}, reading ahead up to {@code endPageIndex}. */
    void readSequentialPage(PageFile file, int pageIndex, int endPageIndex, Page target) {
        long fileOffset = (long) pageIndex * pageLength;
        if (pageIndex >= firstPageIndex + pageCount) {
            firstPageIndex = pageIndex;
            pageCount = Math.min(maxPageCount, endPageIndex - pageIndex);
            int length = file.handle().read(fileOffset, ioBuffer.clear().limit(pageCount * pageLength));
            if (ioBuffer.hasRemaining()) {
                throw new EventStoreCorruptedException(file.name(), fileOffset + length, "unexpected end of file");
            }
        }
        readView.wrap(buffer, (pageIndex - firstPageIndex) * pageLength, pageLength);
        verifyPage(checksum, readView, file.name(), pageIndex);
        OwnerTags.requireOwnTag(
                readView.getShort(Page.OWNER_TAG_OFFSET, ByteOrder.LITTLE_ENDIAN), ownerTag, file.name(), fileOffset);
        readView.getBytes(0, target.bytes);
    }

    /** Throws unless {@code page} is intact and is the page at {@code pageIndex} of its file. */
    static void verifyPage(Checksum checksum, DirectBuffer page, String fileName, int pageIndex) {
        long fileOffset = (long) pageIndex * page.capacity();
        if (!checksum.isIntact(page, 0, page.capacity())) {
            throw new EventStoreCorruptedException(fileName, fileOffset, "page checksum mismatch");
        }
        int storedIndex = page.getInt(Page.PAGE_INDEX_OFFSET, ByteOrder.LITTLE_ENDIAN);
        byte version = page.getByte(Page.VERSION_OFFSET);
        if (storedIndex != pageIndex || version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
            throw new EventStoreCorruptedException(
                    fileName,
                    fileOffset,
                    "found page %d of version %d, expected page %d of version %d"
                            .formatted(storedIndex, version, pageIndex, FORMAT_VERSION));
        }
    }
}
