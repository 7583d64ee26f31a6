package com.rakestone.gateway.strategy;

import com.rakestone.protocol.sbe.LogonDecoder;
import java.util.HashMap;
import java.util.Map;

/**
 * Detects an instance's first Logon that arrives after that of its successor. The state machine cannot, because it takes
 * every unknown {@code instanceId} for the newest instance.
 */
final class LogonOrder {
    private record Logon(long connectionNumber, long instanceId) {}

    private final Map<Integer, Logon> latestLogonsByStrategy = new HashMap<>();
    private long connectionCount;

    long allocateConnectionNumber() {
        return ++connectionCount;
    }

    /** Returns false if another instance has sent a Logon on a newer connection. */
    boolean tryRecordLogon(int strategyId, long connectionNumber, LogonDecoder request) {
        if (request.flags().observer()) {
            return true;
        }
        Logon latest = latestLogonsByStrategy.get(strategyId);
        if (latest != null && latest.connectionNumber() > connectionNumber) {
            return request.instanceNumber() != 0 || request.instanceId() == latest.instanceId();
        }
        latestLogonsByStrategy.put(strategyId, new Logon(connectionNumber, request.instanceId()));
        return true;
    }
}
