package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.Range;
import com.rakestone.config.toml.Toml;

/**
 * The behaviour of an OUCH venue, beyond its {@link VenueSwitches}. testing/ouch-venue/README.md describes each key. The rare reports
 * are off by default, because a latency measurement would attribute them to the gateway. Turn them on to test an adapter
 * (journal/ouch-venue.md).
 */
public record OuchSwitches(
        @Default("'mirror'") SecondLogin secondLogin,
        @Default("15000") @Range(min = 100, max = 600_000) int idleTimeoutMs,
        @Default("30000") @Range(min = 100, max = 600_000) int loginTimeoutMs,
        @Default("10") @Range(max = 600_000) int eventDelayMs,
        @Default("0.5") @Range(max = 1) double iocDeadStateProbability,
        @Default("0") @Range(max = 1) double deadStateProbability,
        @Default("0") @Range(max = 1) double changedTermsProbability,
        @Default("0") @Range(max = 1) double uncancelableProbability,
        @Default("0") @Range(max = 1) double partialCancelProbability,
        @Default("0") @Range(max = 1) double aiqCancelProbability,
        @Default("0") @Range(max = 1) double priorityUpdateProbability,
        @Default("0") @Range(max = 1) double restatementProbability,
        @Default("false") boolean sharedMatchNumbers) {

    public static final OuchSwitches DEFAULTS = Toml.createDefaults(OuchSwitches.class);

    /** What a login does to an account that has one. */
    public enum SecondLogin {
        MIRROR,
        EVICT,
        REFUSE
    }
}
