package com.rakestone.config;

import java.util.Locale;

/** How sessions and accounts are divided among groups. It is derived from the routes, never configured. */
public enum Layout {
    /** One group serves every session. */
    SHARED,

    /** At least one account trades through several groups, which divide its limits into allocations. */
    PER_VENUE,

    /** Several groups, each with its own accounts. */
    PER_ACCOUNT;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
