package com.rakestone.audit.trail;

import java.util.Objects;

/**
 * Reads the figures that an indexed record has for its own order fields. A replace of a finished order has no such fields,
 * and a record from before version 5 has no figures.
 */
final class StoredRisk implements RiskSource {
    private boolean isComplete = true;

    /** The frozen engine copies an account's whole exposure for each query, which is too slow for every request. */
    static void addFigures(TrailRecord record, EngineRisk risk) {
        if (!risk.replay().getEngine().isLive()) {
            return;
        }
        if (record.isAdmission() || (record.answersAdmission && record.isOutcome())) {
            record.usages = risk.getUsages(record, record);
        }
        if (record.hasHaltReason()) {
            record.halts = risk.describeHalts(record, record);
        }
    }

    /** Returns false once a query has lacked its answer. */
    boolean isComplete() {
        return isComplete;
    }

    @Override
    public UsageSample getUsages(TrailRecord current, TrailRecord order) {
        if (!order.hasAccountAndSymbol()) {
            return UsageSample.EMPTY;
        }
        isComplete &= current.usages != null && hasSamePosition(current, order);
        return Objects.requireNonNullElse(current.usages, UsageSample.EMPTY);
    }

    @Override
    public String describeHalts(TrailRecord current, TrailRecord order) {
        isComplete &= current.halts != null && hasSamePosition(current, order) && current.venue.equals(order.venue);
        return Objects.requireNonNullElse(current.halts, "");
    }

    private static boolean hasSamePosition(TrailRecord current, TrailRecord order) {
        return current.account.equals(order.account) && current.symbol.equals(order.symbol);
    }
}
