package com.rakestone.protocol;

/**
 * The changes to the state machine's behaviour, each with the version that activates it. The earlier behaviour stays in
 * the code, for replays and for rolling upgrades.
 */
public enum Rule {
    /** An order's replaces are counted and linked, so that superseded IDs can be evicted. */
    LINKED_REPLACE_CHAINS(Versions.V2),
    ;

    private final int version;

    Rule(int version) {
        this.version = version;
    }

    public int getVersion() {
        return version;
    }
}
