package com.rakestone.engine.api;

/** A configured strategy's state, for metrics. */
public record StrategyStatus(int strategyId, boolean isLoggedOn, long openOrderCount) {}
