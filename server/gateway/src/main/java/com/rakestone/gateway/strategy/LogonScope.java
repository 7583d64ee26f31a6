package com.rakestone.gateway.strategy;

/** What an accepted logon is bound to. {@code logonNumber} is 0 for an observer. */
record LogonScope(int strategyId, int tradingDay, int logonNumber) {}
