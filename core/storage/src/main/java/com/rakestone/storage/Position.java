package com.rakestone.storage;

/** A journal position. Positions are ordered by epoch, then by index. */
public record Position(long epoch, long index) implements Comparable<Position> {
    /** The position of an empty journal. */
    public static final Position NONE = new Position(0, 0);

    @Override
    public int compareTo(Position other) {
        return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(index, other.index);
    }
}
