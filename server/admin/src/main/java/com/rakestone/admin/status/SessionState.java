package com.rakestone.admin.status;

import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import java.util.List;
import java.util.Optional;

/** Whether a venue session takes new orders. If several states apply, it has the first. */
public enum SessionState {
    /** No replica that answered has the group's current state. */
    UNKNOWN,

    BREAK,

    /** Disconnected outside the trading hours of its venue. */
    CLOSED,

    DOWN,

    /** Connected, under a kill of its venue or of the firm. */
    KILLED,

    /** Connected, under a halt of its venue or of the firm. */
    HALTED,

    UP;

    /** A primary knows its connections. A standby knows what the primary has journaled about them. */
    static SessionState of(ReplicaStatus source, EngineSummary engine, int sessionId) {
        Optional<EngineSummary.Session> journaled = engine.sessions().stream()
                .filter(session -> session.sessionId() == sessionId)
                .findFirst();
        if (journaled.filter(EngineSummary.Session::hasBreak).isPresent()) {
            return BREAK;
        }
        if (journaled.filter(EngineSummary.Session::isVenueClosed).isPresent()) {
            return CLOSED;
        }
        boolean isConnected = !source.isPrimary()
                || source.sessions().stream().anyMatch(link -> link.sessionId() == sessionId && link.isTrading());
        if (!isConnected || journaled.isEmpty() || journaled.get().isDown()) {
            return DOWN;
        }
        List<HaltTarget> targets =
                List.of(HaltTarget.FIRM, HaltTarget.ofVenue(journaled.get().venueId()));
        List<ResultData.ActiveHalt> halts = engine.halts().stream()
                .filter(halt -> targets.contains(halt.target()))
                .toList();
        if (halts.isEmpty()) {
            return UP;
        }
        return halts.stream().anyMatch(ResultData.ActiveHalt::isKill) ? KILLED : HALTED;
    }
}
