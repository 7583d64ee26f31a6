package com.rakestone.legacy.v4.engine.state;

import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.table.KeyedTable;
import java.util.Arrays;
import java.util.Comparator;

/**
 * Links each session's pages of a {@link RequestTable} in the order of their keys, so that a gap in the request numbers
 * is skipped in one step. The links are derived from the pages, and are in no snapshot or digest.
 */
final class RequestPageOrder {
    private final KeyedTable pages;
    private int[] previousPages;
    private int[] nextPages;

    RequestPageOrder(KeyedTable pages, int initialCapacity) {
        this.pages = pages;
        previousPages = new int[initialCapacity];
        nextPages = new int[initialCapacity];
    }

    void rebuildLinks() {
        int pageCapacity = Math.max(nextPages.length, pages.getRowLimit());
        previousPages = new int[pageCapacity];
        nextPages = new int[pageCapacity];
        int[] sortedPages = pages.streamRows()
                .boxed()
                .sorted(Comparator.comparingInt(this::getSessionId).thenComparingLong(this::getKey))
                .mapToInt(Integer::intValue)
                .toArray();
        for (int index = 1; index < sortedPages.length; index++) {
            if (getSessionId(sortedPages[index - 1]) == getSessionId(sortedPages[index])) {
                linkPages(sortedPages[index - 1], sortedPages[index]);
            }
        }
    }

    /** {@code lastPage} is {@code NO_ROW} if the session has no other page. */
    void appendPage(int lastPage, int page) {
        if (page >= nextPages.length) {
            previousPages = Arrays.copyOf(previousPages, 2 * page);
            nextPages = Arrays.copyOf(nextPages, 2 * page);
        }
        linkPages(lastPage, page);
        nextPages[page] = NO_ROW;
    }

    void removePage(int page) {
        linkPages(previousPages[page], nextPages[page]);
    }

    int getAdjacentPage(int page, int step) {
        return step > 0 ? nextPages[page] : previousPages[page];
    }

    /**
     * Returns the first page above {@code key}, which has no page and is below the key of {@code lastPage}. The search
     * runs forward through the keys and backward through the pages, so it costs the smaller of the two distances.
     */
    int findPageAbove(long key, int lastPage) {
        int laterPage = lastPage;
        for (long nextKey = key + 1;
                previousPages[laterPage] != NO_ROW && getKey(previousPages[laterPage]) > key;
                nextKey++) {
            int page = pages.findRow(getSessionId(lastPage), nextKey);
            if (page != NO_ROW) {
                return page;
            }
            laterPage = previousPages[laterPage];
        }
        return laterPage;
    }

    private void linkPages(int previousPage, int nextPage) {
        nextPages[previousPage] = nextPage;
        previousPages[nextPage] = previousPage;
    }

    private int getSessionId(int page) {
        return pages.getInt(page, KeyedTable.OWNER);
    }

    private long getKey(int page) {
        return pages.get(page, KeyedTable.KEY);
    }
}
