package com.rakestone.gateway.strategy;

import com.rakestone.protocol.sbe.Role;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Limits the connections of a strategy on one stage. Its trading key and its observer key are counted separately. */
final class ConnectionLimits {
    static final int MAX_CONNECTIONS_PER_KEY = 16;

    /** Besides its strategy's observers, each key can open this many connections, however many the others have. */
    private static final int RESERVED_CONNECTIONS_PER_KEY = 2;

    /** From this count on, a stage adopts only reserved connections. */
    static final int MAX_CONNECTIONS_PER_STAGE = 1024;

    private final StageState stage;

    ConnectionLimits(StageState stage) {
        this.stage = stage;
    }

    /** Returns whether {@code arrival} may join the sessions of its strategy. It may disconnect one of them. */
    boolean tryAdmitSession(StrategySession arrival, List<StrategySession> strategySessions, int stageSessionCount) {
        Role role = arrival.getRole();
        List<StrategySession> keySessions = strategySessions.stream()
                .filter(session -> session.getRole() == role)
                .toList();
        int limit = stageSessionCount < MAX_CONNECTIONS_PER_STAGE
                ? MAX_CONNECTIONS_PER_KEY
                : RESERVED_CONNECTIONS_PER_KEY + stage.observerPermits.getCount(arrival.getStrategyId());
        if (keySessions.size() < limit) {
            return true;
        }
        Optional<StrategySession> evicted = keySessions.stream()
                .filter(this::isEvictable)
                .max(Comparator.comparingInt(StrategySession::getStaleTickCount));
        evicted.ifPresent(session -> session.disconnectClient("the key is at its limit of " + limit + " connections"));
        return evicted.isPresent();
    }

    /**
     * A silent connection may be one that its client has replaced, and a working client logs on to a primary at once. The
     * end of a trading logon would start cancel-on-disconnect.
     */
    private boolean isEvictable(StrategySession session) {
        return session.isOpen()
                && (session.hasRequestedLogon()
                        ? session.isObserving() && !session.isResponsive()
                        : stage.servingEpoch != 0 || !session.isResponsive());
    }
}
