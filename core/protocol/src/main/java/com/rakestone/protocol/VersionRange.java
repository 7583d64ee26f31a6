package com.rakestone.protocol;

/** The {@link Versions} under which a build can trade. It can also replay every earlier one. */
public record VersionRange(int min, int max) {
    public boolean overlaps(VersionRange other) {
        return min <= other.max && other.min <= max;
    }

    @Override
    public String toString() {
        return min + ".." + max;
    }
}
