package com.rakestone.eventstore;

import com.rakestone.protocol.LittleEndian;

/**
 * A fixed-length page: the unit of checksumming, caching and disk reads. Integers are little-endian.
 *
 * <pre>
 * 0   CRC32C of the rest of the page   (set by PageChunk)
 * 4   index of the page in its file    (set by PageChunk)
 * 8   used length, header included
 * 12  format version                   (set by PageChunk)
 * 13  level in a strategy's tree; 0 for events and for the entries of an index run
 * 14  the group's {@link OwnerTags tag}  (set by PageChunk)
 * 16  body
 * </pre>
 */
final class Page {
    static final int PAGE_INDEX_OFFSET = 4;
    static final int VERSION_OFFSET = 12;
    static final int OWNER_TAG_OFFSET = 14;
    static final int BODY_OFFSET = 16;
    static final int USED_LENGTH_OFFSET = 8;
    private static final int LEVEL_OFFSET = 13;

    final byte[] bytes;

    Page(int pageLength) {
        bytes = new byte[pageLength];

        clear(0);
    }

    void clear(int level) {
        bytes[LEVEL_OFFSET] = (byte) level;
        setUsedLength(BODY_OFFSET);
    }

    int getLevel() {
        return bytes[LEVEL_OFFSET];
    }

    int getUsedLength() {
        return getInt(USED_LENGTH_OFFSET);
    }

    void setUsedLength(int usedLength) {
        LittleEndian.putInt(bytes, USED_LENGTH_OFFSET, usedLength);
    }

    int getFreeLength() {
        return bytes.length - getUsedLength();
    }

    int getInt(int offset) {
        return LittleEndian.getInt(bytes, offset);
    }

    long getLong(int offset) {
        return LittleEndian.getLong(bytes, offset);
    }

    void putLong(int offset, long value) {
        LittleEndian.putLong(bytes, offset, value);
    }

    void appendInt(int value) {
        LittleEndian.putInt(bytes, getUsedLength(), value);
        setUsedLength(getUsedLength() + Integer.BYTES);
    }

    void appendLong(long value) {
        putLong(getUsedLength(), value);
        setUsedLength(getUsedLength() + Long.BYTES);
    }

    void copyFrom(byte[] source, int sourceOffset) {
        System.arraycopy(source, sourceOffset, bytes, 0, bytes.length);
    }
}
