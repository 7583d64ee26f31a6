package com.rakestone.legacy.v4.protocol;

/** The {@link Versions} under which a build can trade. It can also replay every earlier one. */
public record VersionRange(int min, int max) {
    @Override
    public String toString() {
        return min + ".." + max;
    }
}
