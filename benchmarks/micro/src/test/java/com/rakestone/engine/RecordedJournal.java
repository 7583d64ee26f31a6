package com.rakestone.engine;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.OfflineJournalReader;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.agrona.concurrent.UnsafeBuffer;

/** The first batches of a replica's journal. */
public final class RecordedJournal {
    private static final int MAX_LENGTH = 256 << 20;

    private RecordedJournal() {}

    /** The journal or the archives in {@code dataDirectory} must start at index 1. */
    public static UnsafeBuffer loadBatches(Path dataDirectory) {
        Disk disk = new FileSystemDisk(dataDirectory);
        ByteBuffer bytes = ByteBuffer.allocateDirect(MAX_LENGTH);
        OfflineJournalReader.read(disk, disk, 1, batch -> {
            batch.getBuffer().getBytes(batch.getOffset(), bytes, batch.getLength());
            return bytes.remaining() >= Batch.MAX_LENGTH;
        });
        return new UnsafeBuffer(bytes, 0, bytes.position());
    }
}
