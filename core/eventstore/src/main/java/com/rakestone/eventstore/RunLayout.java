package com.rakestone.eventstore;

import com.rakestone.storage.snapshot.DerivedFile;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name and geometry of an index run's file: whole pages of {@link FilterBlock}s, then {@link Page}s of entries in
 * ascending order of hash. An entry is a 56-bit hash and a 40-bit sequence.
 */
record RunLayout(long runNumber, int entryCount, int pageLength) {
    static final String NAME_PREFIX = "ids-";
    static final int ENTRY_LENGTH = Long.BYTES + Integer.BYTES;

    /** Keeps the filter below the 2 GiB limit of one mapping. */
    static final int MAX_ENTRY_COUNT = 500_000_000;

    private static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "(\\p{XDigit}{10})-(\\d{1,9})\\.run");

    /** Returns the layout of the file {@code name}, or null if it is not a run. */
    static @Nullable RunLayout parseName(String name, int pageLength) {
        Matcher matcher = NAME_PATTERN.matcher(name);
        return matcher.matches()
                ? new RunLayout(Long.parseLong(matcher.group(1), 16), Integer.parseInt(matcher.group(2)), pageLength)
                : null;
    }

    static String formatNamePrefix(long runNumber) {
        return NAME_PREFIX + HexFormat.of().toHexDigits(runNumber, 10);
    }

    static void appendEntry(Page page, long hash, long sequence) {
        page.appendLong(hash | (sequence >>> Integer.SIZE << IdHash.BIT_COUNT));
        page.appendInt((int) sequence);
    }

    static long getHash(Page page, int entryOffset) {
        return page.getLong(entryOffset) & IdHash.MAX_VALUE;
    }

    static long getSequence(Page page, int entryOffset) {
        long highBits = page.getLong(entryOffset) >>> IdHash.BIT_COUNT << Integer.SIZE;
        return highBits | Integer.toUnsignedLong(page.getInt(entryOffset + Long.BYTES));
    }

    DerivedFile getFile() {
        return new DerivedFile(
                formatNamePrefix(runNumber) + "-" + entryCount + ".run", (long) getPageCount() * pageLength);
    }

    int getEntriesPerPage() {
        return (pageLength - Page.BODY_OFFSET) / ENTRY_LENGTH;
    }

    int getFilterPageCount() {
        return (entryCount - 1) / (pageLength / FilterBlock.LENGTH * FilterBlock.MEAN_ENTRY_COUNT) + 1;
    }

    int getFilterBlockCount() {
        return getFilterPageCount() * (pageLength / FilterBlock.LENGTH);
    }

    int getPageCount() {
        return getFilterPageCount() + (entryCount - 1) / getEntriesPerPage() + 1;
    }
}
