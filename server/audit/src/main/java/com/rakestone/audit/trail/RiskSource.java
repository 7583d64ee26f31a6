package com.rakestone.audit.trail;

/** The engine's state at {@code current}, as far as it concerns the order with the fields of {@code order}. */
interface RiskSource {
    UsageSample getUsages(TrailRecord current, TrailRecord order);

    String describeHalts(TrailRecord current, TrailRecord order);
}
