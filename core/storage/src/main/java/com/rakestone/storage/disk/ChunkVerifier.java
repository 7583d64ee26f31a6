package com.rakestone.storage.disk;

import org.agrona.DirectBuffer;

/** Checks the contents of a file whose format only its owner knows. */
@FunctionalInterface
public interface ChunkVerifier {
    ChunkVerifier NONE = (fileOffset, chunk) -> {};

    /** Throws if {@code chunk} is corrupted. {@code fileOffset} is a multiple of {@link Disk#getChunkLength} after 0 or after a length that a snapshot listed. */
    void verifyChunk(long fileOffset, DirectBuffer chunk);
}
