package com.rakestone.peer.floor;

/** The points at which a sampled message gets a timestamp, in order. A stage lasts from the previous point to its own. */
public enum Stage {
    /** Before the client's socket write. It starts at the intended send time. */
    CLIENT_SEND,
    PRIMARY_READ,
    STANDBY_READ,
    SYNC_START,
    SYNC_END,
    COMMIT,
    VENUE_READ
}
