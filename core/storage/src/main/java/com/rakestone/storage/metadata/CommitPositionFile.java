package com.rakestone.storage.metadata;

import com.rakestone.protocol.sbe.CommitPositionDecoder;
import com.rakestone.protocol.sbe.CommitPositionEncoder;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.Checksum;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A position that is committed, and synced in the directory's journal. Only offline readers use it, so it is written
 * without a sync, and may be older than the last such position.
 */
public final class CommitPositionFile {
    private static final String NAME = "commit.position";
    private static final int LENGTH = CommitPositionEncoder.BLOCK_LENGTH;

    private final Disk disk;
    private final ByteBuffer sector;
    private final UnsafeBuffer buffer;
    private final Checksum checksum = new Checksum();

    public CommitPositionFile(Disk disk) {
        this.disk = disk;
        sector = disk.allocateBuffer(LENGTH);
        buffer = new UnsafeBuffer(sector);
    }

    /** Returns nothing if the file is damaged, or is missing as in a directory of a release before 0.4.0. */
    public Optional<LogPosition> readPosition() {
        if (!disk.exists(NAME)) {
            return Optional.empty();
        }
        try (DiskFile file = disk.open(NAME, OpenMode.READ)) {
            if (file.read(0, sector.clear()) < LENGTH || !checksum.isIntact(buffer, 0, LENGTH)) {
                return Optional.empty();
            }
        }
        CommitPositionDecoder decoder = new CommitPositionDecoder().wrap(buffer, 0, LENGTH, 0);
        return Optional.of(new LogPosition(decoder.epoch(), decoder.lastIndex()));
    }

    public void writePosition(LogPosition position) {
        new CommitPositionEncoder().wrap(buffer, 0).epoch(position.epoch()).lastIndex(position.index());
        checksum.seal(buffer, 0, LENGTH);
        try (DiskFile file = disk.open(NAME, OpenMode.WRITE_DIRECT)) {
            file.write(0, sector.clear());
        }
    }
}
