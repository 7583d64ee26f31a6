package com.rakestone.engine.ouch;

import com.rakestone.engine.api.LoginState.Phase;
import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.RowStride;
import com.rakestone.engine.table.SmallTable;
import com.rakestone.protocol.sbe.OuchControlEntryDecoder;

/** The OUCH sessions, by session ID. A number is a request number, which is its UserRefNum plus {@link #NUMBER_BASE}. */
final class OuchSessionTable extends SmallTable {
    private static final int FORMER_DAY_COUNT = 8;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final Phase[] PHASES = Phase.values();

    private static final Column PHASE = LAYOUT.addBits("phase", 2);

    /** A report may be lost, so the lack of an answer proves nothing until the session's reset. */
    static final Column HAS_DISCARDED_REPORTS = LAYOUT.addFlag("has_discarded_reports");

    /** Whether {@link #VENUE_SESSION} is that of a login, and has not ended. */
    static final Column HAS_VENUE_SESSION = LAYOUT.addFlag("has_venue_session");

    /** The venue has ended {@link #VENUE_SESSION}, and every report of it is applied. */
    static final Column IS_VENUE_SESSION_ENDED = LAYOUT.addFlag("is_venue_session_ended");

    /** The next login asks only for the venue's current session and its latest sequence. */
    static final Column IS_PROBE_DUE = LAYOUT.addFlag("is_probe_due");

    /** Whether a probe of this epoch has set {@link #REPLAY_END_SEQUENCE}. */
    static final Column IS_REPLAY_END_KNOWN = LAYOUT.addFlag("is_replay_end_known");

    /** The logins that may still be rejected without another probe, because the venue may hold that of the last probe. */
    static final Column REMAINING_REJECTION_COUNT = LAYOUT.addBits("remaining_rejection_count", 2);

    static final Column HELD_BUST_COUNT = LAYOUT.addBits("held_bust_count", Integer.SIZE);
    static final Column NUMBER_BASE = LAYOUT.addLong("number_base");

    /** No primary has sent a request above it. Those up to it have their final content. */
    static final Column LAST_ASSIGNED_NUMBER = LAYOUT.addLong("last_assigned_number");

    /** The venue discards each new order and replace up to it. */
    static final Column CONSUMED_NUMBER = LAYOUT.addLong("consumed_number");

    /** The latest cancel that the venue has answered. */
    static final Column ANSWERED_CANCEL_NUMBER = LAYOUT.addLong("answered_cancel_number");

    static final Column NEXT_SEQUENCE = LAYOUT.addLong("next_sequence");

    // The latest connection.
    static final Column EPOCH = LAYOUT.addLong("epoch");
    static final Column LOGON_NUMBER = LAYOUT.addLong("logon_number");
    static final Column REQUESTED_SEQUENCE = LAYOUT.addLong("requested_sequence");

    /** An earlier response to an Account Query does not end the replay. */
    static final Column REPLAY_END_SEQUENCE = LAYOUT.addLong("replay_end_sequence");

    /** The report that the last connection could not decode; 0 for none. */
    static final Column GARBLED_SEQUENCE = LAYOUT.addLong("garbled_sequence");

    /** The void order behind the cancels of a reset; 0 if those are due. */
    static final Column BARRIER_NUMBER = LAYOUT.addLong("barrier_number");

    /** The latest earlier trading days with a request, newest first: each day above the last UserRefNum that it has used. */
    private static final BytesColumn FORMER_DAYS = LAYOUT.addBytes("former_days", FORMER_DAY_COUNT * Long.BYTES);

    static final BytesColumn VENUE_SESSION =
            LAYOUT.addBytes("venue_session", OuchControlEntryDecoder.venueSessionLength());

    /** Checks no bounds, so it is only for an OUCH session. */
    static final RowStride STRIDE = new OuchSessionTable().getStride();

    OuchSessionTable() {
        super(LAYOUT, 0);
    }

    Phase getPhase(int sessionId) {
        return PHASES[PHASE.getInt(getWords(), STRIDE.getOffset(sessionId))];
    }

    @SuppressWarnings("EnumOrdinal") // The order is part of the snapshot format.
    void setPhase(int sessionId, Phase phase) {
        set(sessionId, PHASE, phase.ordinal());
    }

    boolean isOpen(int sessionId) {
        return getPhase(sessionId) == Phase.OPEN;
    }

    boolean isLoggedIn(int sessionId) {
        return isOpen(sessionId) || getPhase(sessionId) == Phase.RECOVERING;
    }

    /** Returns whether the venue has had a new order in its current session. */
    boolean hasConsumedNumber(int sessionId) {
        return get(sessionId, CONSUMED_NUMBER) > get(sessionId, NUMBER_BASE);
    }

    long toNumber(int sessionId, long userRefNum) {
        return NUMBER_BASE.get(getWords(), STRIDE.getOffset(sessionId)) + userRefNum;
    }

    /** The venue's session may outlast {@code tradingDay}, and report a broken trade of it. */
    void recordEndedDay(int sessionId, int tradingDay, boolean mayHaveOrders) {
        long baseNumber = get(sessionId, NUMBER_BASE);
        if (mayHaveOrders || get(sessionId, CONSUMED_NUMBER) - baseNumber > getLastUserRefNum(sessionId, 0)) {
            for (int index = FORMER_DAY_COUNT - 1; index > 0; index--) {
                setElement(sessionId, FORMER_DAYS, index, getElement(sessionId, FORMER_DAYS, index - 1));
            }
            long lastNumber = Math.max(get(sessionId, LAST_ASSIGNED_NUMBER), get(sessionId, CONSUMED_NUMBER));
            setElement(sessionId, FORMER_DAYS, 0, (long) tradingDay << Integer.SIZE | (lastNumber - baseNumber));
        }
    }

    /** Returns the trading day in which {@code userRefNum} was used, as far as the former days tell. */
    int findTradingDay(int sessionId, long userRefNum, int currentDay) {
        int tradingDay = currentDay;
        for (int index = 0; index < FORMER_DAY_COUNT && userRefNum <= getLastUserRefNum(sessionId, index); index++) {
            tradingDay = (int) (getElement(sessionId, FORMER_DAYS, index) >>> Integer.SIZE);
        }
        return tradingDay;
    }

    /** Starts the numbering of the venue's next session. */
    void restartNumbers(int sessionId) {
        long lastNumber = get(sessionId, LAST_ASSIGNED_NUMBER);
        set(sessionId, NUMBER_BASE, lastNumber);
        set(sessionId, CONSUMED_NUMBER, lastNumber);
        set(sessionId, NEXT_SEQUENCE, 1);
        set(sessionId, REPLAY_END_SEQUENCE, 0);
        set(sessionId, GARBLED_SEQUENCE, 0);
        for (int index = 0; index < FORMER_DAY_COUNT; index++) {
            setElement(sessionId, FORMER_DAYS, index, 0);
        }
    }

    private long getLastUserRefNum(int sessionId, int index) {
        return Integer.toUnsignedLong((int) getElement(sessionId, FORMER_DAYS, index));
    }

    void raiseValue(int sessionId, Column column, long value) {
        long offset = STRIDE.getOffset(sessionId);
        column.set(getWords(), offset, Math.max(value, column.get(getWords(), offset)));
    }
}
