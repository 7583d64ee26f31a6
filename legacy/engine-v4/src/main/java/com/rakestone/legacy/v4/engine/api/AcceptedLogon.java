package com.rakestone.legacy.v4.engine.api;

/**
 * The result of a successful logon entry.
 *
 * @param logonNumber the number that this logon's request entries must carry; 0 for an observer
 * @param lastSequence the strategy's last event before the logon
 */
public record AcceptedLogon(
        long connectionToken,
        int strategyId,
        int logonNumber,
        long instanceNumber,
        long lastSequence,
        long highestClientOrderId,
        int tradingDay) {}
