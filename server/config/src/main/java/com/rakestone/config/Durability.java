package com.rakestone.config;

import java.util.Locale;

/** What a quorum must have done with an entry before it is committed. */
public enum Durability {
    /** Synced it to disk. */
    DISK,

    /**
     * Received it; they sync in the background. This removes the disk write from an order's latency. It is off by
     * default because two overlapping crashes can lose acknowledged orders. Use it only where replicas have independent
     * power and that loss is acceptable. See journal/durability.md.
     */
    MEMORY;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
