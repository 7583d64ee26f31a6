package com.rakestone.engine.state;

import com.rakestone.engine.api.Topology;
import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.Names;
import java.util.List;

/** Venue sessions, by session ID. */
public final class SessionTable extends TopologyTable {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final Column IS_CONFIGURED = LAYOUT.addFlag("is_configured");

    public static final Column VENUE_ID = LAYOUT.addBits("venue_id", Short.SIZE);
    public static final Column IS_DOWN = LAYOUT.addFlag("is_down");
    public static final Column HAS_BREAK = LAYOUT.addFlag("has_break");

    /** VenueEndOfDay is queued and unanswered. */
    public static final Column IS_CLOSING = LAYOUT.addFlag("is_closing");

    /** 0 for no throttle. */
    public static final Column MAX_REQUESTS_PER_SECOND = LAYOUT.addBits("max_requests_per_second", Integer.SIZE);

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

    /** The cancels among UNANSWERED_COUNT. */
    public static final Column UNANSWERED_CANCEL_COUNT = LAYOUT.addBits("unanswered_cancel_count", Integer.SIZE);

    SessionTable() {
        super(LAYOUT, IS_CONFIGURED, 0);
    }

    public boolean isAnyClosing() {
        return streamIds().anyMatch(sessionId -> isSet(sessionId, IS_CLOSING));
    }

    private Topology.Session getSession(int sessionId) {
        return new Topology.Session(sessionId, getInt(sessionId, VENUE_ID), getText(sessionId, VENUE_NAME));
    }

    public List<Topology.Session> listSessions() {
        return streamIds().mapToObj(this::getSession).toList();
    }

    public String describeSession(int sessionId) {
        return "session " + sessionId + " (" + getText(sessionId, VENUE_NAME) + ")";
    }
}
