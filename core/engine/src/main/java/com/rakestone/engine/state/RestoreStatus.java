package com.rakestone.engine.state;

import com.rakestone.engine.api.Alarm;
import java.util.List;
import java.util.Optional;

/** Words what a restored group waits for, and what its operator must confirm. */
public final class RestoreStatus {
    public static final String STALE_KEYS = "waits for the current keys; run 'config apply'";

    private RestoreStatus() {}

    /** Returns why the restore cannot be confirmed yet. */
    public static Optional<String> findObstacle(State state) {
        SessionTable sessions = state.sessions;
        List<String> sessionNames = sessions.streamTopologyIds()
                .filter(sessionId -> sessions.isSet(sessionId, SessionTable.IS_RESYNC_REQUESTED))
                // 'accept-journal' has excused these.
                .filter(sessionId -> state.group.isSet(GroupTable.IS_RESTORING)
                        || !sessions.isSet(sessionId, SessionTable.FIRST_UNKNOWN_NUMBER))
                .mapToObj(sessions::describeSession)
                .toList();
        if (!sessionNames.isEmpty()) {
            return Optional.of("waits for the fills of " + String.join(", ", sessionNames));
        }
        if (sessions.streamIds().anyMatch(id -> state.layers.getSessionLayer(id).getHeldExecutionCount(id) > 0)) {
            return Optional.of("has executions that await a search of the event history");
        }
        List<Integer> groupIds = state.shared.peers.streamAwaitedIds().boxed().toList();
        if (!groupIds.isEmpty()) {
            return Optional.of("waits for the allocations of groups " + groupIds
                    + ", which need a primary, version 3 and no later trading day than this group's");
        }
        if (state.group.isSet(GroupTable.HAS_STALE_KEYS)) {
            return Optional.of(STALE_KEYS);
        }
        return findDoubtfulDate(state).or(() -> findUndefinedSymbol(state)).or(() -> findDoubtfulPosition(state));
    }

    private static Optional<String> findDoubtfulDate(State state) {
        int currentDay = state.group.getTradingDay();
        return state
                .replayedDays
                .findDayWithoutSuccessor(day -> day != currentDay && state.dates.isLostDay(day))
                .stream()
                .mapToObj(day -> "cannot tell whether trading day " + day + " or " + currentDay
                        + " was opened last; run 'day open --date DATE --confirm-date', after 'day close' for another date than "
                        + currentDay)
                .findFirst();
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
        RecoveredFillTable fills = state.recoveredFills;
        return state.alarms.listAlarms().stream()
                .map(Alarm::kind)
                .filter(kind -> kind == Alarm.Kind.MALFORMED_ENTRY
                        || kind == Alarm.Kind.MOVED_ACCOUNT_EXECUTION
                        || (kind == Alarm.Kind.RECONCILIATION_NEEDED
                                && fills.streamRows()
                                        .anyMatch(row -> fills.isSet(row, RecoveredFillTable.IS_POSITION_REPLACED))))
                .map(kind -> "may lack the execution of the alarm " + kind
                        + "; correct the positions with 'positions set', then run 'clear-breaks'")
                .findFirst();
    }

    static String describeRestore(State state) {
        return "journal generation " + state.group.get(GroupTable.JOURNAL_GENERATION)
                + " has lost the history from index " + state.group.get(GroupTable.GENERATION_START_INDEX)
                + findObstacle(state).map(obstacle -> ", and " + obstacle).orElse("")
                + ". Repeat each later 'config apply', 'symbols apply', limit change, position load, halt, kill and"
                + " 'day close'; compare 'exposure' with the venues; " + Alarm.RESTORE_SUFFIX;
    }
}
