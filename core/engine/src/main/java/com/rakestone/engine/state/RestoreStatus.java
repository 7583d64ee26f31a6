package com.rakestone.engine.state;

import com.rakestone.engine.api.Alarm;
import java.util.List;
import java.util.Optional;

/** Words what a restored group waits for, and what its operator must confirm. */
public final class RestoreStatus {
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
        List<Integer> groupIds = state.shared.peers.streamAwaitedIds().boxed().toList();
        if (!groupIds.isEmpty()) {
            return Optional.of("waits for the allocations of groups " + groupIds
                    + ", which need a primary, version 3 and no later trading day than this group's");
        }
        return state.group.isSet(GroupTable.HAS_STALE_KEYS)
                ? Optional.of("waits for the current keys; run 'config apply'")
                : Optional.empty();
    }

    static String describeRestore(State state) {
        return "journal generation " + state.group.get(GroupTable.JOURNAL_GENERATION)
                + " has lost the history from index " + state.group.get(GroupTable.GENERATION_START_INDEX)
                + findObstacle(state).map(obstacle -> ", and " + obstacle).orElse("")
                + ". Repeat each later 'config apply', 'symbols apply', limit change, position load, halt, kill and"
                + " 'day close'; compare 'exposure' with the venues; " + Alarm.RESTORE_SUFFIX;
    }
}
