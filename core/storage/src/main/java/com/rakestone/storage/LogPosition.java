package com.rakestone.storage;

/** A journal position. Positions are ordered by epoch, then by index. */
public record LogPosition(long epoch, long index) implements Comparable<LogPosition> {
    /** The position of an empty journal. */
    public static final LogPosition NONE = new LogPosition(0, 0);

    @Override
    public int compareTo(LogPosition other) {
        return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(index, other.index);
    }
}
