package com.rakestone.engine.state;

import static com.rakestone.engine.state.SessionTable.FIRST_UNANSWERED_NUMBER;
import static com.rakestone.engine.state.SessionTable.LAST_UNANSWERED_NUMBER;
import static com.rakestone.engine.state.SessionTable.UNANSWERED_COUNT;
import static com.rakestone.engine.state.Strides.REQUESTS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.PagedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.RequestRecord;
import org.agrona.collections.IntArrayList;

/**
 * The unanswered venue requests of all sessions. The sessions share one table because any one of them may have to hold
 * a cancel for every open order. A row is addressed by its session ID and request number.
 */
public final class RequestTable extends PagedTable {

    /** The first and the last page of a session may be partly used. */
    private static final int PARTIAL_PAGE_COUNT = 2 * State.PREALLOCATED_SESSION_COUNT;

    private static final RowLayout LAYOUT = new RowLayout();

    /** The values of {@link #KIND}, which is 0 in an empty row. */
    public static final int NEW = RequestRecord.NEW;

    public static final int CANCEL = RequestRecord.CANCEL;
    public static final int REPLACE = RequestRecord.REPLACE;
    public static final int END_OF_DAY = RequestRecord.END_OF_DAY;

    public static final Column KIND = LAYOUT.addBits("kind", Byte.SIZE);

    /** {@code NO_ROW} for END_OF_DAY. */
    public static final Column ORDER = LAYOUT.addRowNumber("order");

    /** NEW: the send deadline. CANCEL: the client order ID. REPLACE: the row in the {@link ReplaceChainTable}. */
    public static final Column ARGUMENT = LAYOUT.addLong("argument");

    /** Belongs to the session's layer, and is 0 until that has sent the request. */
    public static final Column LAYER_DATA = LAYOUT.addBits("layer_data", 30);

    private final SessionTable sessions;
    private final RequestPageOrder pageOrder;
    private final IntArrayList enqueuedSessions = new IntArrayList();

    RequestTable(int initialCapacity, SessionTable sessions) {
        super(LAYOUT, countPages(initialCapacity));
        this.sessions = sessions;

        pageOrder = new RequestPageOrder(pages, countPages(initialCapacity) + 1);
    }

    /** Returns {@code NO_ROW} unless the request is unanswered. */
    public int findRow(int sessionId, long number) {
        int request = locateRow(sessionId, number);
        return KIND.isSet(getWords(), REQUESTS.getOffset(request)) ? request : NO_ROW;
    }

    public void enqueueRequest(int sessionId, int kind, int order, long argument) {
        long[] sessionWords = sessions.getWords();
        long session = sessions.getOffset(sessionId);
        long number = SessionTable.LAST_REQUEST_NUMBER.get(sessionWords, session) + 1;
        int request = claimRow(sessionId, number);
        SessionTable.LAST_REQUEST_NUMBER.set(sessionWords, session, number);
        sessions.markAdvanced(sessionId);
        LAST_UNANSWERED_NUMBER.set(sessionWords, session, number);
        if (!UNANSWERED_COUNT.isSet(sessionWords, session)) {
            FIRST_UNANSWERED_NUMBER.set(sessionWords, session, number);
        }
        UNANSWERED_COUNT.add(sessionWords, session, 1);
        preserveRow(request);
        long[] words = getWords();
        long offset = REQUESTS.getOffset(request);
        KIND.setWord(words, offset, KIND.toBits(kind) | ORDER.toBits(order));
        ARGUMENT.setWord(words, offset, argument);
        endWrite(request, sumDigestTerms(words, offset));
        if (SessionTable.LAYER_ID.isSet(sessionWords, session)) {
            enqueuedSessions.addInt(sessionId);
        }
    }

    /** Returns the session of each request of the current entry, if it has a layer. The caller empties it before the next. */
    public IntArrayList getEnqueuedSessions() {
        return enqueuedSessions;
    }

    public void setLayerData(int request, long data) {
        preserveRow(request);
        endWrite(request, LAYER_DATA.set(getWords(), REQUESTS.getOffset(request), data));
    }

    public int getSessionId(int request) {
        return pages.getInt(request >>> PAGE_SHIFT, KeyedTable.OWNER);
    }

    /** Returns the first request of {@code order} from {@code firstNumber} to {@code lastNumber}, or {@code NO_ROW}. */
    public int findOrderRequest(int sessionId, int order, long firstNumber, long lastNumber) {
        long[] words = getWords();
        for (long number = firstNumber; number <= lastNumber; number = (number | ROW_MASK) + 1) {
            int firstRequest = locateRow(sessionId, number);
            int lastRequest = firstRequest + (int) (Math.min(number | ROW_MASK, lastNumber) - number);
            for (int request = firstRequest; request <= lastRequest; request++) {
                if (ORDER.getInt(words, REQUESTS.getOffset(request)) == order) {
                    return request;
                }
            }
        }
        return NO_ROW;
    }

    public void removeRequest(int sessionId, long number, int request) {

        long[] sessionWords = sessions.getWords();
        long session = sessions.getOffset(sessionId);
        preserveRow(request);
        long[] words = getWords();
        long offset = REQUESTS.getOffset(request);
        endWrite(request, -sumDigestTerms(words, offset));
        KIND.setWord(words, offset, 0);
        ARGUMENT.setWord(words, offset, 0);
        // Answers come in order, so the request is usually the first, and its successor is in the same page.
        if (number == FIRST_UNANSWERED_NUMBER.get(sessionWords, session)
                && (request & ROW_MASK) != ROW_MASK
                && KIND.isSet(words, REQUESTS.getOffset(request + 1))) {
            FIRST_UNANSWERED_NUMBER.add(sessionWords, session, 1);
        } else {
            trimQueue(sessionId, request >>> PAGE_SHIFT, number);
        }
        UNANSWERED_COUNT.add(sessionWords, session, -1);
    }

    /** Returns the lowest unanswered number above {@code number}, or {@link VenueQueue#NO_REQUEST}. */
    public long findNextNumber(int sessionId, long number) {
        long[] sessionWords = sessions.getWords();
        long session = sessions.getOffset(sessionId);
        long unansweredCount = UNANSWERED_COUNT.get(sessionWords, session);
        long last = LAST_UNANSWERED_NUMBER.get(sessionWords, session);
        if (unansweredCount == 0 || number >= last) {
            return VenueQueue.NO_REQUEST;
        }
        long first = FIRST_UNANSWERED_NUMBER.get(sessionWords, session);
        if (number < first) {
            return first;
        }
        if (last - first < unansweredCount) {
            return number + 1;
        }
        int page = findPage(sessionId, number);
        return page == NO_ROW
                ? findUnansweredNumber(pageOrder.findPageAbove(number >>> PAGE_SHIFT, findLastPage(sessionId)), 0, 1)
                : skipGap(page, number, 1);
    }

    /** Must follow the loading of a snapshot. */
    void rebuildPageOrder() {
        pageOrder.rebuildLinks();
    }

    private int findLastPage(int sessionId) {
        return sessions.isSet(sessionId, UNANSWERED_COUNT)
                ? findPage(sessionId, sessions.get(sessionId, LAST_UNANSWERED_NUMBER))
                : NO_ROW;
    }

    @Override
    protected int addPage(int sessionId, long number) {
        int page = super.addPage(sessionId, number);
        pageOrder.appendPage(findLastPage(sessionId), page);
        return page;
    }

    /** Deletes the page of a removed request if it is empty, and moves the end of the queue that was at the request. */
    private void trimQueue(int sessionId, int page, long number) {
        long[] words = sessions.getWords();
        long session = sessions.getOffset(sessionId);
        boolean isOnlyRequest = UNANSWERED_COUNT.get(words, session) == 1;
        boolean isFirst = number == FIRST_UNANSWERED_NUMBER.get(words, session);
        if (!isOnlyRequest && isFirst) {
            FIRST_UNANSWERED_NUMBER.set(words, session, skipGap(page, number, 1));
        } else if (!isOnlyRequest && number == LAST_UNANSWERED_NUMBER.get(words, session)) {
            LAST_UNANSWERED_NUMBER.set(words, session, skipGap(page, number, -1));
        }
        if (isOnlyRequest || (isFirst && (number & ROW_MASK) == ROW_MASK) || isPageEmpty(page)) {
            pageOrder.removePage(page);
            deletePage(sessionId, number, page);
        }
    }

    /** Must have a term for every column. All but the argument share one word. */
    private static long sumDigestTerms(long[] words, long offset) {
        return KIND.getDigestTerm(words, offset)
                + ORDER.getDigestTerm(words, offset)
                + LAYER_DATA.getDigestTerm(words, offset)
                + ARGUMENT.getDigestTerm(words, offset);
    }

    private boolean isPageEmpty(int page) {
        return findUnansweredNumber(page, 0, 1) == VenueQueue.NO_REQUEST;
    }

    private static int countPages(int requestCount) {
        return (requestCount >>> PAGE_SHIFT) + PARTIAL_PAGE_COUNT;
    }

    /** An unanswered request must exist in the direction of {@code step}. */
    private long skipGap(int page, long number, int step) {
        long next = findUnansweredNumber(page, ((int) number & ROW_MASK) + step, step);
        return next != VenueQueue.NO_REQUEST
                ? next
                : findUnansweredNumber(pageOrder.getAdjacentPage(page, step), step > 0 ? 0 : ROW_MASK, step);
    }

    private long findUnansweredNumber(int page, int firstSlot, int step) {
        for (int slot = firstSlot; slot >= 0 && slot <= ROW_MASK; slot += step) {
            if (isSet(toRow(page, slot), KIND)) {
                return getNumber(toRow(page, slot));
            }
        }
        return VenueQueue.NO_REQUEST;
    }
}
