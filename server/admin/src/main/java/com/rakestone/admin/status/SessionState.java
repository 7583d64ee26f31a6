package com.rakestone.admin.status;

import com.rakestone.engine.api.EngineSummary;
import java.util.Optional;

/** Whether a group can send orders on a venue session. */
public enum SessionState {
    UP,
    DOWN,
    BREAK,

    /** No replica that answered has the group's current state. */
    UNKNOWN;

    /** A primary knows its connections. A standby knows what the primary has journaled about them. */
    static SessionState of(ReplicaStatus source, int sessionId) {
        Optional<EngineSummary.Session> journaled = source.engine().stream()
                .flatMap(engine -> engine.sessions().stream())
                .filter(session -> session.sessionId() == sessionId)
                .findFirst();
        if (journaled.filter(EngineSummary.Session::hasBreak).isPresent()) {
            return BREAK;
        }
        boolean isUp = source.isPrimary()
                ? source.sessions().stream().anyMatch(link -> link.sessionId() == sessionId && link.isTrading())
                : journaled.filter(session -> !session.isDown()).isPresent();
        return isUp ? UP : DOWN;
    }
}
