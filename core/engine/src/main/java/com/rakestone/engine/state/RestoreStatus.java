package com.rakestone.engine.state;

import com.rakestone.engine.api.Alarm;
import com.rakestone.protocol.TradingDays;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Words what a restored group waits for, and what its operator must confirm. */
public final class RestoreStatus {
    public static final String STALE_KEYS = "waits for the current keys; run 'config apply'";

    private RestoreStatus() {}

    /** Returns why the restore cannot be confirmed yet. */
    public static Optional<String> findObstacle(State state) {
        return findUnopenedDate(state)
                .or(
                        () -> describeVenues(state, sessionId -> awaitsCancels(state, sessionId))
                                .map(
                                        venues -> "may have working orders at " + venues
                                                + "; cancel all of this group's orders at the venue, then run 'session confirm-cancels'"))
                .or(() -> findUnfinishedReplay(state, sessionId -> true))
                .or(() -> describeVenues(state, sessionId -> awaitsStatement(state, sessionId))
                        .map(venues -> "waits for the statement of " + venues + "; run 'executions import --as-of'"))
                .or(() -> findMissingInput(state))
                .or(() -> findUndefinedSymbol(state))
                .or(() -> findDoubtfulPosition(state));
    }

    /** Returns whether the venue may still have an order of the lost history, which no session can cancel. */
    public static boolean awaitsCancels(State state, int sessionId) {
        return isRestoredSession(state, sessionId)
                && (state.sessions.hasLayer(sessionId) || isExcusedSession(state, sessionId))
                && state.restoredSessions.getValue(sessionId, RestoredSessionTable.CANCEL_TIME_NS) == 0;
    }

    /** A FIX venue's sequence reset discards reports without a trace, and an OUCH execution does not describe its order. */
    public static boolean awaitsStatement(State state, int sessionId) {
        return isRestoredSession(state, sessionId)
                && state.sessions.hasLayer(sessionId)
                && state.restoredSessions.getValue(sessionId, RestoredSessionTable.IS_RECONCILED) == 0;
    }

    public static boolean awaitsVenueStatement(State state, int venueId) {
        return state.sessions
                .streamIds()
                .anyMatch(id -> state.sessions.get(id, SessionTable.VENUE_ID) == venueId && awaitsStatement(state, id));
    }

    /** Returns whether 'accept-journal' has ended the restore's wait for the session, whose venue has not answered since. */
    public static boolean isExcusedSession(State state, int sessionId) {
        return !state.group.isSet(GroupTable.IS_RESTORING)
                && state.sessions.isSet(sessionId, SessionTable.JOURNAL_GENERATION)
                && state.sessions.isSet(sessionId, SessionTable.IS_RESYNC_REQUESTED)
                && state.sessions.isSet(sessionId, SessionTable.FIRST_UNKNOWN_NUMBER);
    }

    /** Returns whether the unconfirmed restore has reset the session. It omits those that the backup had retired. */
    public static boolean isRestoredSession(State state, int sessionId) {
        return state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                && state.sessions.get(sessionId, SessionTable.JOURNAL_GENERATION)
                        == state.group.get(GroupTable.JOURNAL_GENERATION);
    }

    /** Returns the date that an operator must open before the paused session can continue, or 0. */
    public static int findAwaitedDay(State state, int sessionId) {
        int tradingDay = (int) state.restoredSessions.getValue(sessionId, RestoredSessionTable.PAUSE_DAY);
        return tradingDay == state.group.getTradingDay() || state.usedDays.containsId(tradingDay) ? 0 : tradingDay;
    }

    public static Optional<String> findUnfinishedReplay(State state, IntPredicate sessionFilter) {
        SessionTable sessions = state.sessions;
        List<String> sessionNames = sessions.streamIds()
                .filter(sessionFilter)
                .filter(sessionId -> state.restoredSessions.isPaused(sessionId)
                        || (!sessions.isRetired(sessionId)
                                && sessions.isSet(sessionId, SessionTable.IS_RESYNC_REQUESTED)
                                && !isExcusedSession(state, sessionId)))
                .mapToObj(sessions::describeSession)
                .toList();
        if (!sessionNames.isEmpty()) {
            return Optional.of("waits for the fills of " + String.join(", ", sessionNames));
        }
        return sessions.streamIds()
                        .anyMatch(id -> state.layers.getSessionLayer(id).getHeldExecutionCount(id) > 0)
                ? Optional.of("has executions that await a search of the event history")
                : Optional.empty();
    }

    private static Optional<String> findUnopenedDate(State state) {
        List<LocalDate> dates = state.sessions
                .streamIds()
                .map(sessionId -> findAwaitedDay(state, sessionId))
                .filter(tradingDay -> tradingDay != 0)
                .distinct()
                .sorted()
                .mapToObj(TradingDays::toDate)
                .toList();
        return dates.isEmpty()
                ? Optional.empty()
                : Optional.of(Alarm.UNOPENED_DATES + " " + dates
                        + "; repeat each lost 'day open', in its order, with --restored");
    }

    private static Optional<String> describeVenues(State state, IntPredicate sessionFilter) {
        String names = state.sessions
                .streamIds()
                .filter(sessionFilter)
                .mapToObj(sessionId -> state.sessions.getText(sessionId, SessionTable.VENUE_NAME))
                .distinct()
                .collect(Collectors.joining(", "));
        return names.isEmpty() ? Optional.empty() : Optional.of(names);
    }

    private static Optional<String> findMissingInput(State state) {
        List<Integer> groupIds = state.shared.peers.streamAwaitedIds().boxed().toList();
        if (!groupIds.isEmpty()) {
            return Optional.of("waits for the allocations of groups " + groupIds
                    + ", which need a primary, version 3 and no later trading day than this group's");
        }
        return state.group.isSet(GroupTable.HAS_STALE_KEYS) ? Optional.of(STALE_KEYS) : Optional.empty();
    }

    private static Optional<String> findUndefinedSymbol(State state) {
        RecoveredFillTable fills = state.recoveredFills;
        return fills.streamRows()
                .filter(row -> state.dates.isPartOfCurrentDay(fills.getTradingDay(row)))
                .map(fills::getSymbolId)
                .filter(state.symbols::isPlaceholder)
                .mapToObj(symbolId -> "cannot value the fills of the undefined symbol '"
                        + state.symbols.getName(symbolId) + "'; repeat 'symbols apply'")
                .findFirst();
    }

    private static Optional<String> findDoubtfulPosition(State state) {
        return state.alarms.listAlarms().stream()
                .map(Alarm::kind)
                .filter(kind -> kind == Alarm.Kind.MALFORMED_ENTRY || kind == Alarm.Kind.MOVED_ACCOUNT_EXECUTION)
                .map(kind -> "may lack the execution of the alarm " + kind
                        + "; unless a statement has booked it, run 'positions set'; then run 'clear-breaks'")
                .findFirst();
    }

    static String describeRestore(State state) {
        return "journal generation " + state.group.get(GroupTable.JOURNAL_GENERATION)
                + " has lost the history from index " + state.group.get(GroupTable.GENERATION_START_INDEX)
                + findObstacle(state).map(obstacle -> ", and " + obstacle).orElse("")
                + ". Repeat each later halt, kill, limit change, 'config apply', 'symbols apply' and 'day close';"
                + " compare 'exposure' with the venues; " + Alarm.RESTORE_SUFFIX;
    }
}
