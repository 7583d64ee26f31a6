package com.rakestone.audit.trail;

import java.util.List;

/**
 * Everything that happened to one order in one group.
 *
 * @param records the requests of its chain of IDs, their events, and the halts and takeovers that affected them
 */
public record OrderHistory(List<TrailRecord> records, List<RiskDecision> decisions) {
    /**
     * The figures behind the outcome of a new order or replace. Both lists are in the order of {@link LimitType#DISPLAY_ORDER}.
     *
     * @param before just before the request's entry
     * @param after at the outcome, with the reservation of an acked request
     */
    public record RiskDecision(TrailRecord outcome, List<LimitUsage> before, List<LimitUsage> after) {}
}
