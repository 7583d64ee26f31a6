package com.rakestone.storage.disk;

/** How a file is opened. Direct modes bypass the page cache and require sector-aligned offsets and lengths. */
public enum OpenMode {
    READ,
    READ_DIRECT,
    WRITE,
    WRITE_DIRECT,
    /** Each write is durable when it returns. */
    WRITE_DIRECT_SYNC;

    /** Writable files are readable too. */
    public boolean isWritable() {
        return this != READ && this != READ_DIRECT;
    }

    public boolean isDirect() {
        return this != READ && this != WRITE;
    }
}
