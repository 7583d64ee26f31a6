package com.rakestone.venue;

/**
 * The sizes of a venue's tables and buffers. None of them limits what the venue can hold or replay.
 *
 * @param expectedOrderCount the number of open orders up to which a lookup takes constant time
 * @param historyCapacity the reports and requests of each session that are kept in memory
 * @param bufferCapacity bytes in each buffer of a connection; it must hold the longest status query
 */
public record VenueSizes(int expectedOrderCount, int historyCapacity, int bufferCapacity) {
    public static final VenueSizes DEFAULTS = new VenueSizes(1 << 22, 1 << 16, 256 * 1024);

    /** For tests and simulation: quick to allocate, and most replays come from the ledger. */
    public static final VenueSizes MINIMAL = new VenueSizes(16, 8, 20 * 1024);
}
