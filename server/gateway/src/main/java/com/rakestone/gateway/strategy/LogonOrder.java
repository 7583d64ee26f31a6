package com.rakestone.gateway.strategy;

import com.rakestone.protocol.sbe.LogonDecoder;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets an instance supersede another only if it still ran after the other's first Logon had arrived. The state machine
 * takes every unknown {@code instanceId} for the newest instance, even if its Logon was delayed and it has died since.
 *
 * <p>A Logon answers a RoleAnnouncement of its connection, so its sender was running after that connection got its number.
 */
final class LogonOrder {
    /** {@code connectionCount} is the highest connection number at the Logon's arrival. */
    private record FirstLogon(long instanceId, long connectionCount) {}

    private final Map<Integer, FirstLogon> latestLogonsByStrategy = new HashMap<>();
    private long connectionCount;

    long allocateConnectionNumber() {
        return ++connectionCount;
    }

    /** Returns false for an instance's first Logon on a connection that is older than another instance's first Logon. */
    boolean tryRecordLogon(int strategyId, long connectionNumber, LogonDecoder request) {
        if (request.flags().observer() || request.instanceNumber() != 0) {
            return true;
        }
        FirstLogon latest = latestLogonsByStrategy.get(strategyId);
        if (latest != null
                && latest.instanceId() != request.instanceId()
                && connectionNumber <= latest.connectionCount()) {
            return false;
        }
        latestLogonsByStrategy.put(strategyId, new FirstLogon(request.instanceId(), connectionCount));
        return true;
    }
}
