package com.rakestone.gateway.strategy;

import com.rakestone.gateway.pipeline.StrategyChannel;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Principal;
import java.util.BitSet;
import java.util.List;

/**
 * Clients open relayed connections when answers are slow, and the heartbeats of those would keep a full stage slow. So it
 * holds only a few for the keys that it hears directly. See journal/idle-connections.md.
 */
final class RelayLimit {
    /** They serve instances that share a key, but not its path. */
    static final int RESERVED_CONNECTION_COUNT = 32;

    private RelayLimit() {}

    /** For the acceptor's thread, so that a refusal costs the order path nothing. */
    static boolean isRefused(StrategyChannel channel, Principal principal) {
        return channel.keysWithoutRelay.get(getKeyIndex(principal.id(), principal.role()));
    }

    /** Disconnects the surplus connections that have no logon, and publishes the keys that get no further one. */
    static void enforceLimit(StrategyChannel channel, List<StrategySession> sessions) {
        if (sessions.size() < ConnectionLimits.MAX_CONNECTIONS_PER_STAGE) {
            publishNoKeys(channel);
            return;
        }
        List<StrategySession> idleRelays = sessions.stream()
                .filter(session -> session.isRelayed() && session.isOpen() && !session.hasRequestedLogon())
                .toList();
        if (idleRelays.size() < RESERVED_CONNECTION_COUNT) {
            publishNoKeys(channel);
            return;
        }
        BitSet directKeys = new BitSet();
        sessions.stream()
                .filter(session -> !session.isRelayed() && session.isResponsive())
                .forEach(session -> directKeys.set(getKeyIndex(session)));
        channel.keysWithoutRelay = directKeys;
        idleRelays.stream()
                .skip(RESERVED_CONNECTION_COUNT)
                .filter(session -> directKeys.get(getKeyIndex(session)))
                .forEach(session -> session.disconnectClient("the stage is full, and hears this key directly"));
    }

    private static void publishNoKeys(StrategyChannel channel) {
        if (!channel.keysWithoutRelay.isEmpty()) {
            channel.keysWithoutRelay = new BitSet();
        }
    }

    private static int getKeyIndex(StrategySession session) {
        return getKeyIndex(session.getStrategyId(), session.getRole());
    }

    private static int getKeyIndex(int strategyId, Role role) {
        return 2 * strategyId + (role == Role.OBSERVER ? 1 : 0);
    }
}
