package com.rakestone.engine.state;

import com.rakestone.engine.api.Topology;
import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.Names;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Venue sessions, by session ID. */
public final class SessionTable extends TopologyTable {
    private static final RowLayout LAYOUT = createTopologyLayout();

    public static final Column VENUE_ID = LAYOUT.addBits("venue_id", Short.SIZE);
    public static final Column IS_DOWN = LAYOUT.addFlag("is_down");
    public static final Column HAS_BREAK = LAYOUT.addFlag("has_break");

    /** The session's layer cannot express every valid order; see {@link SessionLayer#findInexpressibleTerm}. */
    public static final Column HAS_TERM_LIMITS = LAYOUT.addFlag("has_term_limits");

    /** VenueEndOfDay is queued and unanswered. */
    public static final Column IS_CLOSING = LAYOUT.addFlag("is_closing");

    /** 0 for no throttle. */
    public static final Column MAX_REQUESTS_PER_SECOND = LAYOUT.addBits("max_requests_per_second", Integer.SIZE);

    /** The session's requests in the {@link SessionBacklogs}, which UNANSWERED_COUNT omits. */
    public static final Column BACKLOG_COUNT = LAYOUT.addBits("backlog_count", Integer.SIZE);

    public static final Column LAST_REQUEST_NUMBER = LAYOUT.addLong("last_request_number");
    public static final Column LAST_ANSWERED_NUMBER = LAYOUT.addLong("last_answered_number");
    public static final Column LAST_REPORT_SEQUENCE = LAYOUT.addLong("last_report_sequence");
    public static final Column UNANSWERED_COUNT = LAYOUT.addLong("unanswered_count");

    /** The lowest and the highest number of an unanswered request; meaningless while there is none. */
    static final Column FIRST_UNANSWERED_NUMBER = LAYOUT.addLong("first_unanswered_number");

    static final Column LAST_UNANSWERED_NUMBER = LAYOUT.addLong("last_unanswered_number");
    public static final Column RECONCILED_EPOCH = LAYOUT.addLong("reconciled_epoch");
    public static final Column RECONCILED_LOGON_NUMBER = LAYOUT.addLong("reconciled_logon_number");
    public static final BytesColumn VENUE_NAME = LAYOUT.addBytes("venue_name", Names.LENGTH);

    /** The cancels among UNANSWERED_COUNT and BACKLOG_COUNT. */
    public static final Column UNANSWERED_CANCEL_COUNT = LAYOUT.addBits("unanswered_cancel_count", Integer.SIZE);

    /** Identifies the venue's start from which the last reports came; 0 before the first logon. */
    public static final Column INCARNATION = LAYOUT.addLong("incarnation");

    /** The next reset ends the break. */
    public static final Column IS_RESYNC_REQUESTED = LAYOUT.addFlag("is_resync_requested");

    /** A day closed without the venue. The session has no order, and its exposure is in {@link CarriedExposureTable}. */
    public static final Column IS_DETACHED = LAYOUT.addFlag("is_detached");

    /** A detached session still has orders or requests, which later steps delete. */
    public static final Column IS_DETACHING = LAYOUT.addFlag("is_detaching");

    public static final Column DIRECT_CANCEL_COUNT = LAYOUT.addLong("direct_cancel_count");

    /** The first request number that the journal lacked at a cold start; 0 once the venue has answered. */
    public static final Column FIRST_UNKNOWN_NUMBER = LAYOUT.addLong("first_unknown_number");

    /** The trading day after whose close the topology omitted the session; 0 unless it is retired. */
    public static final Column RETIREMENT_DAY = LAYOUT.addBits("retirement_day", Integer.SIZE);

    /** The journal generation whose restore has reset the session. */
    public static final Column JOURNAL_GENERATION = LAYOUT.addLong("journal_generation");

    /** Selects the {@link SessionLayer}, from that layer's first entry on. The stored name is that of version 4's flag. */
    public static final Column LAYER_ID = LAYOUT.addBits("is_sequenced", 2);

    /** In each member of a {@link SessionPools pool}: the member that the routes name. 0 in a session without a pool. */
    public static final Column POOL_ID = LAYOUT.addBits("pool_id", Short.SIZE);

    /** The member takes orders only while no active member can. */
    public static final Column IS_STANDBY = LAYOUT.addFlag("is_standby");

    /** The member takes no new order. */
    public static final Column IS_DRAINING = LAYOUT.addFlag("is_draining");

    public static final Column OPEN_ORDER_COUNT = LAYOUT.addBits("open_order_count", Integer.SIZE);

    /** The latest of SESSION_DOWN and SESSION_UP that strategies got. Neither is set until the first under version 4. */
    public static final Column IS_ANNOUNCED_DOWN = LAYOUT.addFlag("is_announced_down");

    public static final Column IS_ANNOUNCED_UP = LAYOUT.addFlag("is_announced_up");

    /** The session is down because its venue is outside its trading hours, which is no fault. */
    public static final Column IS_VENUE_CLOSED = LAYOUT.addFlag("is_venue_closed");

    public final SessionAddressTable addresses = new SessionAddressTable();

    private static final int WORD_SHIFT = 6;

    /** It is no part of the state. */
    private final long[] advancedIdBits = new long[1 << (Short.SIZE - WORD_SHIFT)];

    SessionTable() {
        super(LAYOUT, 0);
    }

    /** A retired session has left the topology. It stays logged on to receive busts, and gets no request. */
    public boolean isRetired(int sessionId) {
        return isSet(sessionId, RETIREMENT_DAY);
    }

    /** Returns the session that the routes name for the orders of {@code sessionId}. */
    public int getRoutedSessionId(int sessionId) {
        return isSet(sessionId, POOL_ID) ? getInt(sessionId, POOL_ID) : sessionId;
    }

    public Topology.PoolMember getPoolMember(int sessionId) {
        return new Topology.PoolMember(
                sessionId, getRoutedSessionId(sessionId), isSet(sessionId, IS_STANDBY), isSet(sessionId, IS_DRAINING));
    }

    /** Returns whether the session has another layer than {@link SessionLayer#FENCED}. */
    public boolean hasLayer(int sessionId) {
        return isConfigured(sessionId) && isSet(sessionId, LAYER_ID);
    }

    /** A session that has logged on with another protocol may have sent requests that have no slot. */
    public boolean mayGetLayer(int sessionId) {
        return isConfigured(sessionId) && !isSet(sessionId, RECONCILED_EPOCH) && !isSet(sessionId, LAYER_ID);
    }

    public IntStream streamRetiredIds() {
        return streamIds().filter(this::isRetired);
    }

    /** Omits the retired sessions. */
    public IntStream streamTopologyIds() {
        return streamIds().filter(sessionId -> !isRetired(sessionId));
    }

    public IntStream streamUncheckedIds() {
        return streamIds().filter(sessionId -> isSet(sessionId, FIRST_UNKNOWN_NUMBER));
    }

    /** Returns 0 if no session has {@link #IS_DETACHING}. */
    public int findDetachingId() {
        for (int sessionId = 1; sessionId < getRowLimit(); sessionId++) {
            if (isSet(sessionId, IS_DETACHING)) {
                return sessionId;
            }
        }
        return 0;
    }

    public boolean isAnyClosing() {
        return streamIds().anyMatch(sessionId -> isSet(sessionId, IS_CLOSING));
    }

    /** As {@link #markChanged}, after a write that only adds a request, gives it a slot or answers it. */
    public void markAdvanced(int sessionId) {
        advancedIdBits[sessionId >>> WORD_SHIFT] |= 1L << sessionId;
    }

    public void drainAdvancedIds(IntConsumer consumer) {
        for (int word = 0; word << WORD_SHIFT < getRowLimit(); word++) {
            for (long bits = advancedIdBits[word]; bits != 0; bits &= bits - 1) {
                consumer.accept((word << WORD_SHIFT) + Long.numberOfTrailingZeros(bits));
            }
            advancedIdBits[word] = 0;
        }
    }

    /** Returns whether the session waits for a SessionResetEntry. A break keeps carried exposure until a resync. */
    public boolean isResetDue(int sessionId) {
        return isSet(sessionId, HAS_BREAK)
                ? isSet(sessionId, IS_RESYNC_REQUESTED) || isSet(sessionId, IS_CLOSING)
                : isSet(sessionId, IS_DETACHED);
    }

    public void addSession(Topology.Session session, boolean isInitialTopology) {
        addId(session.sessionId());
        set(session.sessionId(), RETIREMENT_DAY, 0);
        set(session.sessionId(), VENUE_ID, session.venueId());
        setText(session.sessionId(), VENUE_NAME, session.venue());
        addresses.storeAddress(session, isInitialTopology);
    }

    public Topology.Session getSession(int sessionId) {
        return new Topology.Session(
                sessionId,
                getInt(sessionId, VENUE_ID),
                getText(sessionId, VENUE_NAME),
                addresses.getAddress(sessionId),
                addresses.getKeyGeneration(sessionId));
    }

    public List<Topology.PoolMember> listPoolMembers() {
        return streamTopologyIds().mapToObj(this::getPoolMember).toList();
    }

    public List<Topology.Session> listSessions() {
        return streamIds().mapToObj(this::getSession).toList();
    }

    public String describeSession(int sessionId) {
        return "session " + sessionId + " (" + getText(sessionId, VENUE_NAME) + ")";
    }
}
