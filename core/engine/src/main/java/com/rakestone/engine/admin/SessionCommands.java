package com.rakestone.engine.admin;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.SessionLayer;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.ColdStartCheck;
import com.rakestone.engine.venue.SessionResets;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Resynchronizes or detaches the sessions of one venue, and ends the wait for the venues after a cold start. */
final class SessionCommands {
    private static final Pattern NUMBER_PAIR = Pattern.compile("([0-7][0-9a-f]{7}){2}");

    private final State state;
    private final SessionResets resets;
    private final SessionRetirement retirement;
    private final ColdStartCheck coldStartCheck;

    SessionCommands(EngineServices services) {
        coldStartCheck = new ColdStartCheck(
                services.state().group, services.state().sessions, services.state().shared, services.context());
        state = services.state();
        resets = new SessionResets(services);
        retirement = new SessionRetirement(services);
    }

    long acceptJournal() {
        if (state.group.isSet(GroupTable.IS_HISTORY_LOST)) {
            throw new CommandRefusal(
                    "a venue has proven the journal incomplete; resync, close the day and open a later one");
        }
        if (state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED) && state.group.isSet(GroupTable.HAS_SHARED_ACCOUNTS)) {
            throw new CommandRefusal("the group shares limits, so it needs the fills of every venue");
        }
        return coldStartCheck.acceptJournal();
    }

    long resyncSessions(int venueId) {
        return resets.requestResync(requireVenue(venueId));
    }

    long detachSessions(int venueId) {
        int removedCount = retirement.removeFailedSessions(venueId);
        if (removedCount > 0) {
            return removedCount;
        }
        if (state.group.isSet(GroupTable.IS_DAY_OPEN)) {
            throw new CommandRefusal(
                    "trading day " + state.group.getTradingDay() + " is open; close it before detaching a venue");
        }
        return resets.detachSessions(requireVenue(venueId));
    }

    /** {@code numbers} has the outbound and then the inbound number, each in 8 hexadecimal digits. */
    long setSequenceNumbers(int sessionId, String numbers) {
        if (!NUMBER_PAIR.matcher(numbers).matches()) {
            throw new CommandRefusal("'" + numbers + "' is not a pair of sequence numbers");
        }
        if (!state.sessions.isConfigured(sessionId)
                || state.layers.getSessionLayer(sessionId).getNextOutboundNumber(sessionId) == 0) {
            throw new CommandRefusal("session " + sessionId + " has no sequence numbers");
        }
        SessionLayer layer = state.layers.getSessionLayer(sessionId);
        if (layer.isOpen(sessionId) && !state.sessions.isSet(sessionId, SessionTable.HAS_BREAK)) {
            throw new CommandRefusal(
                    state.sessions.describeSession(sessionId) + " is logged on, so the venue agrees with its numbers");
        }
        if (state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)) {
            throw new CommandRefusal("the unconfirmed restore finds the sequence numbers itself");
        }
        long pair = HexFormat.fromHexDigitsToLong(numbers);
        layer.setSequenceNumbers(sessionId, pair >>> Integer.SIZE, pair & Integer.MAX_VALUE);
        return 1;
    }

    void closeDetachedSessions() {
        resets.closeDetachedSessions();
    }

    void continueDetaches() {
        resets.continueDetaches();
    }

    void releaseUnreconciledExposure() {
        resets.releaseUnreconciledExposure();
    }

    private int requireVenue(int venueId) {
        if (state.sessions.listSessions().stream().noneMatch(session -> session.venueId() == venueId)) {
            throw new CommandRefusal("unknown venue " + venueId);
        }
        return venueId;
    }
}
