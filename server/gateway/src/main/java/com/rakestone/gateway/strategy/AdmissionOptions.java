package com.rakestone.gateway.strategy;

import java.time.Duration;

/**
 * The bounds of one strategy stage's requests. The totals are for all stages, at the production limit of 4,096.
 *
 * @param maxInFlightRequests bounds each strategy's unanswered requests, so that a flood cannot fill the pipeline
 * @param maxOrderAge an older new order or replace is denied; zero for no limit
 */
public record AdmissionOptions(int stageCount, int maxInFlightRequests, Duration maxOrderAge) {
    /** 64 MiB, or about a million requests: what a group carries within the default maximum age. */
    int getBacklogBytes() {
        return 16 * 1024 * maxInFlightRequests / stageCount;
    }

    /** 65,536, or 23 MiB of heap: three seconds of 20,000 retries a second. */
    int getMaxQueuedLookups() {
        return 16 * maxInFlightRequests / stageCount;
    }

    /** 16,384 for each thread that writes them, which delay the requests behind them by a few milliseconds. */
    int getMaxInFlightDenials() {
        return 4 * maxInFlightRequests;
    }
}
