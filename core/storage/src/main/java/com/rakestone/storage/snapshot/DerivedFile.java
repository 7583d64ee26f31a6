package com.rakestone.storage.snapshot;

import java.util.regex.Pattern;

/**
 * An append-only or immutable file, of which a snapshot includes the first {@code length} bytes.
 *
 * @param digest covers a prefix of those bytes; the snapshot store computes it
 */
public record DerivedFile(String name, long length, FileDigest digest) {
    private static final Pattern NAME_PATTERN = Pattern.compile("[\\w.-]{1,200}");

    public DerivedFile {
        if (!NAME_PATTERN.matcher(name).matches() || length < 0) {
            throw new IllegalArgumentException("Invalid derived file: name '%s', length %d".formatted(name, length));
        }
    }

    public DerivedFile(String name, long length) {
        this(name, length, FileDigest.EMPTY);
    }

    DerivedFile withDigest(FileDigest newDigest) {
        return new DerivedFile(name, length, newDigest);
    }

    boolean hasCompleteDigest() {
        return length > 0 && digest.length() == length;
    }
}
