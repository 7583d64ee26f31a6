package com.rakestone.engine.fix;

import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.SmallTable;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.sbe.SequenceResetPolicy;

/** The session layer of each FIX session, by session ID. Times are journal times. */
public final class SequencedSessionTable extends SmallTable {
    private static final Phase[] PHASES = Phase.values();
    private static final RowLayout LAYOUT = new RowLayout();
    private static final Column PHASE = LAYOUT.addBits("phase", Byte.SIZE);

    // The primary's settings.
    public static final Column RESET_POLICY = LAYOUT.addBits("reset_policy", Byte.SIZE);
    public static final Column HEARTBEAT_INTERVAL_MS = LAYOUT.addBits("heartbeat_interval_ms", Integer.SIZE);
    public static final Column REPORT_TIMEOUT_MS = LAYOUT.addBits("report_timeout_ms", Integer.SIZE);
    static final Column SENDS_ORDER_IDS = LAYOUT.addFlag("sends_order_ids");

    /** The connection sends OrderIDs or mass cancels, for which a cancel or a replace may have to wait. */
    static final Column DELAYS_AMENDMENTS = LAYOUT.addFlag("delays_amendments");

    /** The connection has copies of other sessions' reports. */
    static final Column IS_DROP_COPY = LAYOUT.addFlag("is_drop_copy");

    /** The latest or an earlier connection has had that flag, so copies may await the session's timer. */
    static final Column HAS_COPIES = LAYOUT.addFlag("has_copies");

    // The numbering.
    public static final Column NEXT_SLOT = LAYOUT.addLong("next_slot");
    public static final Column CONFIRMED_SLOT = LAYOUT.addLong("confirmed_slot");
    public static final Column NEXT_INBOUND_NUMBER = LAYOUT.addLong("next_inbound_number");
    /** A slot below this one may have been written twice. */
    public static final Column RESEND_END_SLOT = LAYOUT.addLong("resend_end_slot");
    /** The trading day of the last Logon with ResetSeqNumFlag. */
    public static final Column NUMBERING_DAY = LAYOUT.addBits("numbering_day", Integer.SIZE);
    /** The next Logon has ResetSeqNumFlag. Its reply ends this. */
    public static final Column IS_RESET_PENDING = LAYOUT.addFlag("is_reset_pending");
    /** The two sides' numbers contradict each other, so no Logon is sent until a resync. */
    public static final Column HAS_NUMBERING_BREAK = LAYOUT.addFlag("has_numbering_break");

    /** Until then, an earlier connection may still deliver a Logon with ResetSeqNumFlag. */
    public static final Column DELAYED_RESET_DEADLINE_NS = LAYOUT.addLong("delayed_reset_deadline_ns");

    /** No operator has requested the current resync, so it does not end the break. */
    public static final Column IS_RESYNC_AUTOMATIC = LAYOUT.addFlag("is_resync_automatic");

    /** The journal generation whose restore has restarted NEXT_INBOUND_NUMBER. */
    public static final Column REPLAY_GENERATION = LAYOUT.addLong("replay_generation");
    /** In that replay, the backup has the reports below this number that are of REPLAY_DAY or earlier. */
    public static final Column REPLAY_END_NUMBER = LAYOUT.addLong("replay_end_number");

    public static final Column REPLAY_DAY = LAYOUT.addBits("replay_day", Integer.SIZE);

    /** Of the inbound numbering's first report; -1 if it has none yet, and 0 if it started under an earlier version. */
    public static final Column FIRST_REPORT_HASH = LAYOUT.addLong("first_report_hash");

    /** NEXT_INBOUND_NUMBER before a connection's unanswered Logon with ResetSeqNumFlag; 0 if there is none. */
    public static final Column PRE_RESET_INBOUND_NUMBER = LAYOUT.addLong("pre_reset_inbound_number");
    /** FIRST_REPORT_HASH at that time. */
    public static final Column PRE_RESET_REPORT_HASH = LAYOUT.addLong("pre_reset_report_hash");

    /** A restore has abandoned the backup's pending reset, and no Logon has been accepted since. */
    public static final Column HAS_ABANDONED_RESET = LAYOUT.addFlag("has_abandoned_reset");

    /** No report has followed the last restart of NEXT_INBOUND_NUMBER. */
    public static final Column AWAITS_FIRST_REPORT = LAYOUT.addFlag("awaits_first_report");

    /** The requests above this number have no slot, so no primary has sent them. */
    public static final Column LAST_ASSIGNED_NUMBER = LAYOUT.addLong("last_assigned_number");
    /** No slot above this one has a row in {@link OutboundSlotTable}. */
    static final Column LAST_STORED_SLOT = LAYOUT.addLong("last_stored_slot");

    /** No request below this number is one of the {@link ImpliedRequests}. */
    static final Column FIRST_IMPLIED_NUMBER = LAYOUT.addLong("first_implied_number");

    /** An implied request's slot minus its number. */
    static final Column IMPLIED_SLOT_OFFSET = LAYOUT.addLong("implied_slot_offset");

    /** The Unix time from which the times of the implied slots count. */
    static final Column IMPLIED_TIME_NS = LAYOUT.addLong("implied_time_ns");

    /** The latest slot of a request in the current numbering. */
    public static final Column LAST_REQUEST_SLOT = LAYOUT.addLong("last_request_slot");

    /** The latest trading day with a slot for a request, or with a report. */
    public static final Column LAST_REQUEST_DAY = LAYOUT.addBits("last_request_day", Integer.SIZE);

    /** A day's first request has had its slot under version 4, so {@link SessionAccountTable} has every order since. */
    public static final Column RECORDS_ACCOUNTS = LAYOUT.addFlag("records_accounts");

    /** In a standby session: the trading day on which it last got an execution. */
    public static final Column LAST_EXECUTION_DAY = LAYOUT.addBits("last_execution_day", Integer.SIZE);

    /** In a standby session: when its last Logon got its slot, and how long that recovery took. */
    public static final Column LOGON_TIME_NS = LAYOUT.addLong("logon_time_ns");

    public static final Column RECOVERY_DURATION_NS = LAYOUT.addLong("recovery_duration_ns");

    /** A standby session that is not needed, and does not connect. */
    public static final Column IS_STANDING_BY = LAYOUT.addFlag("is_standing_by");

    /** An order or replace in a slot below this one is not resent, because the venue may have forgotten consuming it. */
    public static final Column FIRST_RESENDABLE_SLOT = LAYOUT.addLong("first_resendable_slot");

    /** Since the session was last open, the venue has refused a connection or left a Logon unanswered, so it may have crashed. */
    public static final Column MAY_HAVE_CRASHED = LAYOUT.addFlag("may_have_crashed");

    /** The epoch of the primary that has lost the open connection; 0 once the session is open again. */
    public static final Column DISCONNECTION_EPOCH = LAYOUT.addLong("disconnection_epoch");

    /** The restarts of the numbers that followed a request of their trading day. */
    public static final Column INTRADAY_RESET_COUNT = LAYOUT.addLong("intraday_reset_count");

    /** The number of the venue's resets that were answered on an open connection. */
    public static final Column VENUE_RESET_COUNT = LAYOUT.addLong("venue_reset_count");

    /** Since its last Logon, the venue has refused one in a way that suggests that it expects a new numbering. */
    public static final Column MAY_NEED_RESET = LAYOUT.addFlag("may_need_reset");

    /** Since its last Logon, the venue has refused one with a number that only a new numbering explains. */
    public static final Column HAS_RENUMBERED_REFUSAL = LAYOUT.addFlag("has_renumbered_refusal");

    /** The numbering before a scheduled reset, until a Logon of the new one is accepted; otherwise 0. */
    public static final Column PREVIOUS_NEXT_SLOT = LAYOUT.addLong("previous_next_slot");

    public static final Column PREVIOUS_CONFIRMED_SLOT = LAYOUT.addLong("previous_confirmed_slot");
    public static final Column PREVIOUS_INBOUND_NUMBER = LAYOUT.addLong("previous_inbound_number");
    public static final Column PREVIOUS_REPORT_HASH = LAYOUT.addLong("previous_report_hash");

    /** A reset or a skipped number may have discarded fills of open orders. The end of a resync or a detach clears it. */
    public static final Column HAS_DISCARDED_REPORTS = LAYOUT.addFlag("has_discarded_reports");

    /** The expected inbound number before an operator lowered it, until the venue's resend has ended; otherwise 0. */
    static final Column REPETITION_END_NUMBER = LAYOUT.addLong("repetition_end_number");

    /** The latest expected inbound number whose message was garbled, and on how many connections. */
    public static final Column GARBLED_NUMBER = LAYOUT.addLong("garbled_number");

    public static final Column GARBLED_COUNT = LAYOUT.addBits("garbled_count", Byte.SIZE);

    /** On how many connections garbled input without that number has arrived, while GARBLED_NUMBER was requested. */
    public static final Column UNNUMBERED_GARBLED_COUNT = LAYOUT.addBits("unnumbered_garbled_count", Byte.SIZE);

    // The latest connection.
    public static final Column CONNECTION_EPOCH = LAYOUT.addLong("connection_epoch");
    public static final Column LOGON_NUMBER = LAYOUT.addLong("logon_number");
    public static final Column LOGON_SLOT = LAYOUT.addLong("logon_slot");
    public static final Column RESEND_COUNT = LAYOUT.addLong("resend_count");
    public static final Column RESEND_BEGIN_SLOT = LAYOUT.addLong("resend_begin_slot");
    /** The adapter gap-fills every order and replace of a resend. */
    public static final Column HAS_NO_RESENDS = LAYOUT.addFlag("has_no_resends");

    /** CONFIRMED_SLOT at the latest resend's start or progress, and the time of that. */
    public static final Column RESEND_PROGRESS_SLOT = LAYOUT.addLong("resend_progress_slot");

    public static final Column RESEND_PROGRESS_TIME_NS = LAYOUT.addLong("resend_progress_time_ns");

    /** The first slot of a resend that waits for the inbound gap to close; 0 without one. */
    public static final Column DEFERRED_RESEND_SLOT = LAYOUT.addLong("deferred_resend_slot");

    /** The inbound number that revealed the open gap; 0 without one. */
    public static final Column GAP_END_NUMBER = LAYOUT.addLong("gap_end_number");

    // The timers.
    /** When the session last stopped being open. */
    public static final Column LAST_OPEN_TIME_NS = LAYOUT.addLong("last_open_time_ns");

    /** Until then, an earlier connection may still deliver a message, whose number a reset would make valid again. */
    public static final Column EARLIEST_RESET_TIME_NS = LAYOUT.addLong("earliest_reset_time_ns");

    /** Until the deadline, an earlier connection may deliver an order in a slot from the first to before the end. */
    public static final Column STALE_FIRST_SLOT = LAYOUT.addLong("stale_first_slot");

    public static final Column STALE_END_SLOT = LAYOUT.addLong("stale_end_slot");
    public static final Column STALE_DEADLINE_NS = LAYOUT.addLong("stale_deadline_ns");

    public static final Column LAST_SLOT_TIME_NS = LAYOUT.addLong("last_slot_time_ns");
    public static final Column RETRY_TIME_NS = LAYOUT.addLong("retry_time_ns");
    /** NEXT_INBOUND_NUMBER at RETRY_TIME_NS. */
    public static final Column RETRY_INBOUND_NUMBER = LAYOUT.addLong("retry_inbound_number");

    public static final Column CHECKPOINT_TIME_NS = LAYOUT.addLong("checkpoint_time_ns");
    /** CONFIRMED_SLOT at CHECKPOINT_TIME_NS. */
    public static final Column CHECKPOINT_SLOT = LAYOUT.addLong("checkpoint_slot");
    /** The slot of the request that the venue has answered last. */
    public static final Column LAST_ANSWERED_SLOT = LAYOUT.addLong("last_answered_slot");
    /** {@link RestorableQuantities} has a status to request. */
    static final Column HAS_RESTORABLE_QUANTITY = LAYOUT.addFlag("has_restorable_quantity");

    /** The session has carried exposure without being detached, as for orders that work after their end. */
    public static final Column HAS_REOPENED_ORDERS = LAYOUT.addFlag("has_reopened_orders");

    /** The session's rows in {@link HeldExecutionTable}. */
    public static final Column HELD_EXECUTION_COUNT = LAYOUT.addBits("held_execution_count", Integer.SIZE);

    /** Those rows pause the input, or have just done so. The session is down meanwhile. */
    public static final Column HAS_SEARCH_BACKLOG = LAYOUT.addFlag("has_search_backlog");

    /** When the session is down unless a recovery has opened it; 0 before this epoch's first Logon reply of an outage. */
    public static final Column RECOVERY_DEADLINE_NS = LAYOUT.addLong("recovery_deadline_ns");

    /** The refusals of logons that have continued the numbers from NEXT_INBOUND_NUMBER on. */
    public static final Column REFUSAL_COUNT = LAYOUT.addLong("refusal_count");

    /** The TestRequest after the latest status request of an open order. */
    public static final Column STATUS_END_SLOT = LAYOUT.addLong("status_end_slot");

    /** This connection has requested the statuses that the replaces up to this request number need. */
    public static final Column LAST_STATUS_NUMBER = LAYOUT.addLong("last_status_number");

    /** The latest trading day on which a connection has ended before that slot's confirmation. */
    public static final Column STATUS_FAILURE_DAY = LAYOUT.addBits("status_failure_day", Integer.SIZE);

    /** The connections in a row that have ended with a detached order's status request unanswered. */
    public static final Column STATUS_FAILURE_COUNT = LAYOUT.addBits("status_failure_count", Byte.SIZE);

    /** The slot of the latest mass cancel in the current numbering, or 0. */
    static final Column MASS_CANCEL_SLOT = LAYOUT.addLong("mass_cancel_slot");

    /** The messages of the latest burst that an adapter has reported, and the time until which they count. */
    static final Column BURST_COUNT = LAYOUT.addLong("burst_count");

    static final Column BURST_END_TIME_NS = LAYOUT.addLong("burst_end_time_ns");

    SequencedSessionTable() {
        super(LAYOUT, 0);
    }

    Phase getPhase(int sessionId) {
        return PHASES[getInt(sessionId, PHASE)];
    }

    @SuppressWarnings("EnumOrdinal") // The enum states that its order is stored.
    void setPhase(int sessionId, Phase phase) {
        set(sessionId, PHASE, phase.ordinal());
    }

    /** Returns the client order ID of the gateway's own cancel in {@code slot}. */
    long computeCancelId(int sessionId, long slot) {
        return FixOrderId.computeGatewayCancelId(sessionId, slot, get(sessionId, INTRADAY_RESET_COUNT));
    }

    boolean isReplayingBackup(int sessionId) {
        return get(sessionId, NEXT_INBOUND_NUMBER) < get(sessionId, REPLAY_END_NUMBER);
    }

    /** Records that reports of the session may be lost for good. */
    void recordDiscardedReports(int sessionId) {
        setFlag(sessionId, HAS_DISCARDED_REPORTS, true);
    }

    public boolean isLoggedOn(int sessionId) {
        return isLoggedOn(getWords(), getOffset(sessionId));
    }

    static boolean isLoggedOn(long[] words, long offset) {
        return hasPhase(words, offset, Phase.OPEN) || hasPhase(words, offset, Phase.RECOVERING);
    }

    @SuppressWarnings("EnumOrdinal") // The enum states that its order is stored.
    static boolean hasPhase(long[] words, long offset, Phase phase) {
        return PHASE.get(words, offset) == phase.ordinal();
    }

    boolean hasResetPolicy(int sessionId, SequenceResetPolicy policy) {
        return get(sessionId, RESET_POLICY) == policy.value();
    }
}
