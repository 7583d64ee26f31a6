package com.rakestone.legacy.v4.engine.api;

/**
 * Who made a change, why, and where it is in the journal.
 *
 * @param author free text from the client
 * @param key the authenticated {@link KeyIdentity}; empty for a change by a gateway, or one of version 1
 */
public record Attribution(long journalIndex, long wallClockNs, String author, String reason, String key) {
    public static final int MAX_AUTHOR_BYTES = 64;
    public static final int MAX_REASON_BYTES = 256;
    public static final int MAX_KEY_BYTES = 64;
}
