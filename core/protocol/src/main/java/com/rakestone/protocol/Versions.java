package com.rakestone.protocol;

/** The versions of the state machine's rules and of the formats that a group writes. */
public final class Versions {
    /** In force until a journal's first VersionEntry. */
    public static final int V1 = 1;

    public static final int V3 = 3;
    public static final int V4 = 4;

    public static final int V5 = 5;

    /** Every primary activates this version before it journals any input. Earlier versions are only replayed, by the frozen engine. */
    public static final int MIN_ACTIVE = V5;

    /** A new group starts with the highest version. An existing one gets it when an operator activates it. */
    public static final VersionRange SUPPORTED = new VersionRange(MIN_ACTIVE, V5);

    private Versions() {}
}
