package com.rakestone.eventstore;

import com.rakestone.protocol.LittleEndian;

/**
 * The two keys of a strategy's tree. Neither decreases from one page to the next, so one tree serves both.
 *
 * <p>An inner page is an array of (first sequence, high-water mark, child page number). An event page starts with its
 * own two keys, so the first 16 bytes of the body are the keys of a page at any level.
 */
enum TreeKey {
    /** The sequence of the first event under the page. */
    FIRST_SEQUENCE(0),

    /** The highest client order ID among the outcomes before the page. */
    HIGH_WATER_MARK(Long.BYTES);

    static final int KEYS_LENGTH = 2 * Long.BYTES;
    static final int ENTRY_LENGTH = KEYS_LENGTH + Long.BYTES;

    private final int offset;

    TreeKey(int offset) {
        this.offset = offset;
    }

    long getFirstKey(Page page) {
        return page.getLong(Page.BODY_OFFSET + offset);
    }

    /**
     * Returns the page number of an inner page's last child whose key is at most {@code maxKey}. If another thread
     * overwrites the page meanwhile, the result is undefined, but no byte outside the page is read.
     */
    long findChild(byte[] bytes, int pageOffset, int pageLength, long maxKey) {
        int usedLength = Math.min(LittleEndian.getInt(bytes, pageOffset + Page.USED_LENGTH_OFFSET), pageLength);
        int bodyOffset = pageOffset + Page.BODY_OFFSET;
        int low = 0;
        int high = (usedLength - Page.BODY_OFFSET) / ENTRY_LENGTH - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (LittleEndian.getLong(bytes, bodyOffset + middle * ENTRY_LENGTH + offset) <= maxKey) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return LittleEndian.getLong(bytes, bodyOffset + low * ENTRY_LENGTH + KEYS_LENGTH);
    }
}
