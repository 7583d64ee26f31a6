package com.rakestone.storage.journal;

import com.rakestone.protocol.sbe.ArchiveOwnerDecoder;
import com.rakestone.protocol.sbe.ArchiveOwnerEncoder;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.disk.Checksum;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The group whose entries an archive holds. */
record ArchiveOwner(long clusterId, int groupId) {
    private static final int SKIPPABLE_FRAME_MAGIC = 0x184D2A50;
    private static final int LENGTH = ArchiveOwnerEncoder.BLOCK_LENGTH;
    private static final int CONTENT_OFFSET = ArchiveOwnerEncoder.checksumEncodingOffset();

    static ArchiveOwner fromIdentity(ReplicaIdentity identity) {
        return new ArchiveOwner(identity.clusterId(), identity.groupId());
    }

    /** Returns null if the directory has no segment. */
    static @Nullable ArchiveOwner findInSegments(SegmentListing listing) {
        if (listing.started().isEmpty()) {
            return null;
        }
        SegmentHeader header = listing.started().get(0).getHeader();
        return new ArchiveOwner(header.clusterId(), header.groupId());
    }

    /** Returns null if the archive names no owner, as those of releases before 0.4.0, or if that part is damaged. */
    static @Nullable ArchiveOwner findInArchive(Disk disk, String name) {
        int sectorLength = disk.getSectorLength();
        ByteBuffer sectors = disk.allocateBuffer(2 * sectorLength);
        int offset;
        try (DiskFile file = disk.open(name, OpenMode.READ)) {
            offset = file.read(Math.max(0, file.getLength() - LENGTH) & -sectorLength, sectors) - LENGTH;
        }
        UnsafeBuffer buffer = new UnsafeBuffer(sectors);
        if (offset < 0 || !new Checksum().isIntact(buffer, offset + CONTENT_OFFSET, LENGTH - CONTENT_OFFSET)) {
            return null;
        }
        ArchiveOwnerDecoder decoder = new ArchiveOwnerDecoder().wrap(buffer, offset, LENGTH, 0);
        return decoder.frameMagic() == SKIPPABLE_FRAME_MAGIC
                ? new ArchiveOwner(decoder.clusterId(), decoder.groupId())
                : null;
    }

    byte[] encodeFrame() {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[LENGTH]);
        new ArchiveOwnerEncoder()
                .wrap(buffer, 0)
                .frameMagic(SKIPPABLE_FRAME_MAGIC)
                .contentLength(LENGTH - CONTENT_OFFSET)
                .clusterId(clusterId)
                .groupId(groupId);
        new Checksum().seal(buffer, CONTENT_OFFSET, LENGTH - CONTENT_OFFSET);
        return buffer.byteArray();
    }

    @Override
    public String toString() {
        return "cluster %016x, group %d".formatted(clusterId, groupId);
    }
}
