package com.rakestone.engine.venue;

import static com.rakestone.engine.state.GroupTable.IS_AWAITING_VENUES;
import static com.rakestone.engine.state.GroupTable.IS_HISTORY_LOST;
import static com.rakestone.engine.state.GroupTable.LAST_DAY_IN_DOUBT;
import static com.rakestone.engine.state.SessionTable.FIRST_UNKNOWN_NUMBER;

import com.rakestone.engine.state.AllocationState;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.PeerTable;
import com.rakestone.engine.state.SessionTable;
import java.util.Optional;

/**
 * Compares the journal with the venues after a cold start, when the group's disks may be old copies. A venue that has
 * processed later requests has seen client order IDs that the journal lacks. {@link JournalRestore} then takes over.
 * See journal/backup.md.
 */
public final class ColdStartCheck {
    private final AllocationState shared;
    private final EntryContext context;
    private final GroupTable group;
    private final SessionTable sessions;

    public ColdStartCheck(GroupTable group, SessionTable sessions, AllocationState shared, EntryContext context) {
        this.shared = shared;
        this.context = context;
        this.group = group;
        this.sessions = sessions;
    }

    /** The limit is fixed now, since a later request, such as a kill's cancel, would take the number of a lost one. */
    void applyColdStart() {
        group.set(GroupTable.HISTORY_CHECK_EPOCH, context.epoch);
        sessions.streamTopologyIds().forEach(this::markUnchecked);
        group.setFlag(IS_AWAITING_VENUES, hasUncheckedSession());
    }

    /**
     * Returns whether the venue has requests that the journal lacks. Nothing is sent to a venue before its first answer is
     * journaled, so that answer counts only earlier requests.
     */
    boolean checkSession(int sessionId, long venueRequestNumber) {
        if (!sessions.isConfigured(sessionId) || !sessions.isSet(sessionId, FIRST_UNKNOWN_NUMBER)) {
            return false;
        }
        boolean isVenueAhead = venueRequestNumber >= sessions.get(sessionId, FIRST_UNKNOWN_NUMBER);
        sessions.set(sessionId, FIRST_UNKNOWN_NUMBER, 0);
        if (!hasUncheckedSession()) {
            group.setFlag(IS_AWAITING_VENUES, false);
        }
        return isVenueAhead;
    }

    /** A group that confirms an unknown message may have received allocation that this journal still holds. */
    boolean checkConfirmation(int groupId, long messageNumber) {
        PeerTable peers = shared.peers;
        return group.isSet(GroupTable.HISTORY_CHECK_EPOCH)
                && peers.isConfigured(groupId)
                && messageNumber > peers.get(groupId, PeerTable.LAST_NUMBER);
    }

    /** The lost history may extend over later trading days, which only the venues' reports show. */
    void recordReportedDay(int tradingDay) {
        if (group.isSet(IS_HISTORY_LOST) || group.isSet(IS_AWAITING_VENUES)) {
            group.set(LAST_DAY_IN_DOUBT, Math.max(tradingDay, group.getInt(LAST_DAY_IN_DOUBT)));
        }
    }

    /** Ends the wait for the venues that have not answered. Each is still checked when it does. Returns their number. */
    public long acceptJournal() {
        if (group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)) {
            // These include the sessions that were added after the restore.
            sessions.streamIds()
                    .filter(sessionId -> sessions.isSet(sessionId, SessionTable.IS_RESYNC_REQUESTED))
                    .forEach(this::markUnchecked);
        }
        group.setFlag(GroupTable.IS_RESTORING, false);
        group.setFlag(IS_AWAITING_VENUES, false);
        return sessions.streamUncheckedIds().count();
    }

    /** Returns why {@code tradingDay} must not open. A resync has replayed every report, and so shown every lost day. */
    public Optional<String> findOpeningProblem(int tradingDay) {
        if (!group.isSet(IS_HISTORY_LOST)) {
            return Optional.empty();
        }
        if (group.isSet(GroupTable.HAS_SHARED_ACCOUNTS)) {
            return Optional.of(
                    "the journal has lost allocations of shared limits, so the cluster must be created anew");
        }
        if (tradingDay <= group.getInt(LAST_DAY_IN_DOUBT)) {
            return Optional.of("tradingDay " + tradingDay + " must be after " + group.getInt(LAST_DAY_IN_DOUBT)
                    + ", whose client order IDs the journal has lost");
        }
        return sessions.streamIds()
                .filter(sessionId -> sessions.isSet(sessionId, SessionTable.HAS_BREAK)
                        && !sessions.isSet(sessionId, SessionTable.IS_DETACHED))
                .mapToObj(sessionId -> sessions.describeSession(sessionId) + " needs 'session resync' first")
                .findFirst();
    }

    private void markUnchecked(int sessionId) {
        if (!sessions.isSet(sessionId, FIRST_UNKNOWN_NUMBER)) {
            sessions.set(
                    sessionId, FIRST_UNKNOWN_NUMBER, sessions.get(sessionId, SessionTable.LAST_REQUEST_NUMBER) + 1);
        }
    }

    private boolean hasUncheckedSession() {
        return sessions.streamUncheckedIds().findAny().isPresent();
    }
}
