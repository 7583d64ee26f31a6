package com.rakestone.gateway.metrics;

import com.rakestone.engine.api.StrategyStatus;
import java.util.List;

/** The measurements of each strategy and session. Only a scrape collects them. */
public record Activity(
        List<StrategyStatus> strategies, StrategyEventCounts eventCounts, List<SessionTraffic.Totals> sessions) {}
