package com.rakestone.storage.snapshot;

import com.rakestone.storage.disk.Checksum;
import com.rakestone.storage.disk.ChunkVerifier;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.util.function.Function;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** Computes the {@link FileDigest}s of one generation's derived files. Owned by the background agent. */
final class DigestReader {
    private final Disk disk;
    private final Function<String, ChunkVerifier> verifierFactory;
    private final int sectorLength;
    private final ByteBuffer chunk;
    private final UnsafeBuffer bytes = new UnsafeBuffer();
    private final ByteBuffer hashInput;
    private final Checksum checksum = new Checksum();
    private final MessageDigest sha256;

    DigestReader(Disk dataDisk, long generation, Function<String, ChunkVerifier> verifierFactory) {
        this.verifierFactory = verifierFactory;
        disk = new PrefixedDisk(dataDisk, SnapshotFiles.getDerivedPrefix(generation));
        sectorLength = disk.getSectorLength();
        chunk = disk.allocateBuffer(disk.getChunkLength());
        hashInput = ByteBuffer.allocate(Long.BYTES + sectorLength);
        sha256 = FileDigest.createHashFunction();
    }

    /** Reads and verifies the chunk of {@code file} that follows {@code prefix}, and returns the longer digest. */
    FileDigest extendDigest(DerivedFile file, FileDigest prefix) {
        // The chain cannot continue from a partial sector.
        FileDigest start = prefix.length() % sectorLength == 0 ? prefix : FileDigest.EMPTY;
        int length = (int) Math.min(chunk.capacity(), file.length() - start.length());
        if (!tryReadRange(file.name(), start.length(), length)) {
            throw new DerivedFileCorruptedException(
                    "%s is shorter than %d bytes".formatted(file.name(), file.length()));
        }
        verifierFactory.apply(file.name()).verifyChunk(start.length(), bytes);
        return new FileDigest(start.length() + length, hashSectors(start.hash()), computeLastSectorChecksum());
    }

    /** Returns whether {@code file} exists and has the last sector that its digest describes. The digest must not be empty. */
    boolean hasMatchingLastSector(DerivedFile file) {
        long digestedLength = file.digest().length();
        long offset = (digestedLength - 1) & -sectorLength;
        return disk.exists(file.name())
                && tryReadRange(file.name(), offset, (int) (digestedLength - offset))
                && computeLastSectorChecksum() == file.digest().lastSectorChecksum();
    }

    private boolean tryReadRange(String name, long offset, int length) {
        bytes.wrap(chunk, 0, length);
        try (DiskFile file = disk.open(name, OpenMode.READ_DIRECT)) {
            return file.read(offset, chunk.clear().limit(BitUtil.align(length, sectorLength))) >= length;
        }
    }

    /** Each result overwrites the start of {@link #hashInput}, where the next sector's hash reads it. */
    private long hashSectors(long initialHash) {
        byte[] input = hashInput.putLong(0, initialHash).array();
        for (int offset = 0; offset < bytes.capacity(); offset += sectorLength) {
            int length = Math.min(sectorLength, bytes.capacity() - offset);
            bytes.getBytes(offset, input, Long.BYTES, length);
            sha256.update(input, 0, Long.BYTES + length);
            try {
                sha256.digest(input, 0, input.length);
            } catch (DigestException e) {
                throw new IllegalStateException(e);
            }
        }
        return hashInput.getLong(0);
    }

    private int computeLastSectorChecksum() {
        int offset = (bytes.capacity() - 1) & -sectorLength;
        return checksum.compute(bytes, offset, bytes.capacity() - offset);
    }
}
