package com.rakestone.engine.state;

import static com.rakestone.engine.state.SessionTable.FIRST_UNANSWERED_NUMBER;
import static com.rakestone.engine.state.SessionTable.LAST_UNANSWERED_NUMBER;
import static com.rakestone.engine.state.SessionTable.UNANSWERED_COUNT;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.sbe.VenueCancelOrderEncoder;
import com.rakestone.protocol.sbe.VenueEndOfDayEncoder;
import com.rakestone.protocol.sbe.VenueNewOrderEncoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderEncoder;

/**
 * The unanswered venue requests of all sessions, keyed by (session ID, request number). The sessions share one table
 * because any one of them may have to hold a cancel for every open order.
 */
public final class RequestTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    /** The values of {@link #KIND}. */
    public static final int NEW = VenueNewOrderEncoder.TEMPLATE_ID;

    public static final int CANCEL = VenueCancelOrderEncoder.TEMPLATE_ID;
    public static final int REPLACE = VenueReplaceOrderEncoder.TEMPLATE_ID;
    public static final int END_OF_DAY = VenueEndOfDayEncoder.TEMPLATE_ID;

    public static final Column KIND = LAYOUT.addBits(Byte.SIZE);

    /** {@code NO_ROW} for END_OF_DAY. */
    public static final Column ORDER = LAYOUT.addRowNumber();

    /** NEW: the send deadline. CANCEL: the client order ID. REPLACE: the row in the {@link AliasTable}. */
    public static final Column ARGUMENT = LAYOUT.addLong();

    private final SessionTable sessions;

    RequestTable(int initialCapacity, SessionTable sessions) {
        super(LAYOUT, initialCapacity);
        this.sessions = sessions;
    }

    public static boolean isExpired(long sendDeadlineNs, long wallClockNs) {
        return sendDeadlineNs != 0 && wallClockNs > sendDeadlineNs;
    }

    public void enqueueRequest(int sessionId, int kind, int order, long argument) {
        long number = sessions.add(sessionId, SessionTable.LAST_REQUEST_NUMBER, 1);
        int request = insertRow(sessionId, number);
        editRow(request).set(KIND, kind).set(ORDER, order).set(ARGUMENT, argument);
        sessions.set(sessionId, LAST_UNANSWERED_NUMBER, number);
        if (sessions.add(sessionId, UNANSWERED_COUNT, 1) == 1) {
            sessions.set(sessionId, FIRST_UNANSWERED_NUMBER, number);
        }
    }

    public void removeRequest(int request) {
        int sessionId = getInt(request, OWNER);
        long number = get(request, KEY);
        deleteRow(request);
        if (sessions.get(sessionId, UNANSWERED_COUNT) > 1) {
            if (number == sessions.get(sessionId, FIRST_UNANSWERED_NUMBER)) {
                sessions.set(sessionId, FIRST_UNANSWERED_NUMBER, skipGap(sessionId, number, 1));
            } else if (number == sessions.get(sessionId, LAST_UNANSWERED_NUMBER)) {
                sessions.set(sessionId, LAST_UNANSWERED_NUMBER, skipGap(sessionId, number, -1));
            }
        }
        sessions.add(sessionId, UNANSWERED_COUNT, -1);
    }

    /** Returns the lowest unanswered number above {@code number}, or {@link VenueQueue#NO_REQUEST}. */
    public long findNextNumber(int sessionId, long number) {
        if (!sessions.isSet(sessionId, UNANSWERED_COUNT) || number >= sessions.get(sessionId, LAST_UNANSWERED_NUMBER)) {
            return VenueQueue.NO_REQUEST;
        }
        long first = sessions.get(sessionId, FIRST_UNANSWERED_NUMBER);
        return number < first ? first : skipGap(sessionId, number, 1);
    }

    /** An unanswered request must exist in the direction of {@code step}. */
    private long skipGap(int sessionId, long number, int step) {
        long next = number + step;
        long span = sessions.get(sessionId, LAST_UNANSWERED_NUMBER) - sessions.get(sessionId, FIRST_UNANSWERED_NUMBER);
        boolean hasGap = span >= sessions.get(sessionId, UNANSWERED_COUNT);
        while (hasGap && findRow(sessionId, next) == NO_ROW) {
            next += step;
        }
        return next;
    }
}
