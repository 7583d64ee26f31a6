package com.rakestone.eventstore;

import com.rakestone.storage.disk.Checksum;
import com.rakestone.storage.disk.ChunkVerifier;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.snapshot.DerivedFile;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Checks the files of an {@link EventStore}, offline or while they are sent to a peer. Never writes. */
public final class EventStoreVerifier {
    private static final int READ_PAGE_COUNT = 64;

    private final Disk disk;
    private final EventStoreOptions options;
    private final ByteBuffer chunk;

    public EventStoreVerifier(Disk disk, EventStoreOptions options) {
        this.disk = disk;
        this.options = options;
        chunk = disk.allocateBuffer(options.pageLength() * READ_PAGE_COUNT);
    }

    /** Returns a verifier of whole pages of one file. It throws {@link EventStoreCorruptedException}. */
    public static ChunkVerifier createChunkVerifier(String fileName, EventStoreOptions options) {
        int pageLength = options.pageLength();
        RunLayout layout = RunLayout.parseName(fileName, pageLength);
        long filterLength = layout == null ? 0 : (long) layout.getFilterPageCount() * pageLength;
        Checksum checksum = new Checksum();
        FilterBlock emptyProbe = new FilterBlock();
        return (fileOffset, bytes) -> {
            int offset = 0;
            for (; offset < Math.min(bytes.capacity(), filterLength - fileOffset); offset += FilterBlock.LENGTH) {
                emptyProbe.findFirstEntry(bytes, offset, (int) ((fileOffset + offset) / FilterBlock.LENGTH), fileName);
            }
            for (; offset < bytes.capacity(); offset += pageLength) {
                PageChunk.verifyPage(checksum, new UnsafeBuffer(bytes, offset, pageLength), fileName, (int)
                        ((fileOffset + offset) / pageLength));
            }
        };
    }

    /**
     * Checks every listed byte of one of a snapshot's derived files.
     *
     * @throws EventStoreCorruptedException with the file name and the offset of the first damage
     */
    public void verifyFile(DerivedFile file) {
        ChunkVerifier verifier = createChunkVerifier(file.name(), options);
        try (PageFile pages = PageFile.openExisting(disk, file, OpenMode.READ_DIRECT)) {
            for (long offset = 0; offset < file.length(); offset += chunk.capacity()) {
                pages.handle().read(offset, chunk.clear());
                verifier.verifyChunk(offset, new UnsafeBuffer(chunk, 0, (int)
                        Math.min(chunk.capacity(), file.length() - offset)));
            }
        }
    }
}
