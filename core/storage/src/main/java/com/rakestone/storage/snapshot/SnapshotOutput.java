package com.rakestone.storage.snapshot;

import com.rakestone.storage.disk.BytePipe;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskOutputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Writes a new snapshot's files, one at a time. Owned by the background agent. */
final class SnapshotOutput {
    private static final String TEMPORARY_MANIFEST_NAME = SnapshotFiles.PREFIX + "manifest.tmp";

    private final Disk disk;
    private final Manifest.Owner owner;
    private final CRC32C checksum = new CRC32C();
    private final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer();
    private @Nullable ByteBuffer chunk;
    private @Nullable DiskOutputStream file;

    SnapshotOutput(SnapshotContext context) {
        disk = context.disk();
        owner = context.owner();
    }

    /** Appends up to one chunk and {@code maxLength} bytes to the file, which the first call creates. Returns the count. */
    int append(String name, BytePipe source, long maxLength) {
        if (file == null) {
            file = createFile(name);
            checksum.reset();
        }
        int length = source.read(bytes, 0, (int) Math.min(maxLength, disk.getChunkLength()));
        checksum.update(bytes.byteArray(), 0, length);
        file.write(bytes.byteArray(), 0, length);
        return length;
    }

    /** Syncs and closes the current file, and returns its checksum. */
    int finishFile() {
        Objects.requireNonNull(file).close();
        file = null;
        return (int) checksum.getValue();
    }

    /** Makes a snapshot whose files are synced exist. The rename is the commit point. */
    void commitManifest(Snapshot snapshot) {
        byte[] manifest = ManifestCodec.encode(snapshot, owner);
        try (DiskOutputStream manifestFile = createFile(TEMPORARY_MANIFEST_NAME)) {
            manifestFile.write(manifest, 0, manifest.length);
        }
        // The names of the listed files must be durable before the manifest's name is.
        disk.syncDirectory();
        disk.rename(TEMPORARY_MANIFEST_NAME, SnapshotFiles.getManifestName(snapshot.number()));
        disk.syncDirectory();
    }

    void abortFile() {
        if (file != null) {
            file.abort();
        }
    }

    private DiskOutputStream createFile(String name) {
        if (chunk == null) {
            // Not in the constructor, which runs on the order path's threads.
            chunk = disk.allocateBuffer(disk.getChunkLength());
        }
        if (SnapshotFiles.isStateName(name) && disk.exists(SnapshotFiles.SPARE_STATE_NAME)) {
            disk.rename(SnapshotFiles.SPARE_STATE_NAME, name);
        }
        return new DiskOutputStream(disk, name, chunk);
    }
}
