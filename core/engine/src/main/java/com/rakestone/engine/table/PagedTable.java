package com.rakestone.engine.table;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import java.util.Arrays;

/**
 * One ring of rows for each owner, addressed by a number that mostly increases. Sixteen consecutive numbers share a
 * page, so only a page is allocated and indexed, and a row that stays in use keeps only its own page. Page 0 is never
 * allocated, so a number in an absent page reads as an empty row.
 */
public class PagedTable extends RowTable {
    protected static final int PAGE_SHIFT = 4;
    protected static final int ROW_MASK = (1 << PAGE_SHIFT) - 1;

    /** Each of 512 owners has entries of its own for its latest eight pages. */
    private static final int CACHED_PAGE_COUNT = 4096;

    private static final int OWNER_CACHE_SHIFT = 3;

    /** Keyed by (owner, number without its row bits). It must be in the same {@link TableSet}. */
    public final KeyedTable pages;

    /** A direct-mapped cache of pages: each has its key, and then its owner above its row. */
    private final long[] cachedPages = new long[2 * CACHED_PAGE_COUNT];

    protected PagedTable(RowLayout layout, int initialPageCount) {
        super(layout, (initialPageCount + 1) << PAGE_SHIFT);
        pages = new KeyedTable(KeyedTable.createKeyedLayout(), initialPageCount);
        ensureRow(toRow(NO_ROW, ROW_MASK));
    }

    public final boolean isEmpty() {
        return pages.size() == 0;
    }

    @Override
    public final long getBytesPerRow() {
        return super.getBytesPerRow() + (pages.getBytesPerRow() >>> PAGE_SHIFT) + 1;
    }

    /** Reads no row: the result is an empty row unless the number is in use. */
    public final int locateRow(int owner, long number) {
        return toRow(findPage(owner, number), number);
    }

    /** The row's page must be in use. */
    public final long getNumber(int row) {
        return (pages.get(row >>> PAGE_SHIFT, KeyedTable.KEY) << PAGE_SHIFT) | (row & ROW_MASK);
    }

    /** Returns the row of {@code number}, and adds its page if that is absent. */
    public final int claimRow(int owner, long number) {
        int page = findPage(owner, number);
        return toRow(page == NO_ROW ? addPage(owner, number) : page, number);
    }

    @Override
    protected final void rebuildIndexes() {
        Arrays.fill(cachedPages, 0);
    }

    protected final int findPage(int owner, long number) {
        int index = getCacheIndex(owner, number);
        long ownerAndPage = cachedPages[index + 1];
        return cachedPages[index] == number >>> PAGE_SHIFT && ownerAndPage >>> Integer.SIZE == owner
                ? (int) ownerAndPage
                : cachePage(owner, number, pages.findRow(owner, number >>> PAGE_SHIFT));
    }

    protected int addPage(int owner, long number) {
        int page = pages.insertRow(owner, number >>> PAGE_SHIFT);
        ensureRow(toRow(page, ROW_MASK));
        return cachePage(owner, number, page);
    }

    /** The rows of {@code page}, which is that of {@code number}, must be empty. */
    protected final void deletePage(int owner, long number, int page) {
        pages.deleteRow(page);
        cachePage(owner, number, NO_ROW);
    }

    protected static int toRow(int page, long number) {
        return (page << PAGE_SHIFT) | ((int) number & ROW_MASK);
    }

    private int cachePage(int owner, long number, int page) {
        int index = getCacheIndex(owner, number);
        cachedPages[index] = number >>> PAGE_SHIFT;
        cachedPages[index + 1] = (long) owner << Integer.SIZE | page;
        return page;
    }

    private static int getCacheIndex(int owner, long number) {
        int pageIndex = (int) (number >>> PAGE_SHIFT) & ((1 << OWNER_CACHE_SHIFT) - 1);
        return 2 * (((owner << OWNER_CACHE_SHIFT) | pageIndex) & (CACHED_PAGE_COUNT - 1));
    }
}
