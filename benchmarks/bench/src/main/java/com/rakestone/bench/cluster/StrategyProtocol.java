package com.rakestone.bench.cluster;

/** How the strategies of a run reach the gateways. */
public enum StrategyProtocol {
    NATIVE,
    FIX
}
