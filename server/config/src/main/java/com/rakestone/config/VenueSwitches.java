package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.Range;
import com.rakestone.config.toml.Toml;
import java.util.List;
import java.util.Optional;

/**
 * The behaviour of a simulated venue. Every switch except the background flow is off by default, because each one adds
 * reports or delay that a latency measurement would attribute to the gateway. Turn them on to test a strategy, or the
 * gateway, against what real venues do (journal/simulated-venue.md).
 *
 * @param backgroundOrdersPerSecond for each symbol, the rate of background orders that take resting liquidity
 * @param reportLatencyUs the delay between a ledger row and its report
 * @param partialFillProbability the probability that a background order trades only part of an order
 * @param fillBeforeAcceptProbability the probability that a new order's immediate fills precede its ACCEPTED
 * @param priceImprovementProbability the probability that a crossing order fills at the reference price
 * @param rejectProbability the probability that a valid new order or replace is rejected
 * @param unsolicitedCancelProbability the probability that a resting order is canceled shortly after its arrival
 * @param bustProbability the probability that a fill is busted shortly afterwards
 * @param maxRequestsPerSecond the throttle of each logon; 0 for none
 * @param cancelOnDisconnect whether a session's orders are canceled when its logon ends
 * @param idleSpin whether a venue that spins does so without traffic too, which keeps its own wakeup out of measured
 *     latencies. Off by default because it takes a core; {@code bench} turns it on (journal/thread-layout.md).
 * @param fixMemoryStore whether a FIX venue keeps its sequence numbers and recent messages in memory instead of in files,
 *     which saves several writes for each message. Off by default because a restart then loses them; {@code bench}
 *     turns it on (journal/fix-venue.md).
 * @param fixFillAttributes whether a FIX venue's fills have a liquidity flag, a last market and a commission. Off by default
 *     because they lengthen each fill; turn it on to test what a strategy does with them (journal/order-types.md).
 * @param fixAcceptor the session layer of a FIX venue. The lean one takes a small fraction of QuickFIX/J's time. It is not
 *     the default because it is no independent evidence of conformance; select it to measure a gateway
 *     (journal/lean-fix-acceptor.md).
 */
public record VenueSwitches(
        @Default("0.1") @Range(max = 1_000) double backgroundOrdersPerSecond,
        @Default("0") @Range(max = 600_000_000) int reportLatencyUs,
        @Default("0") @Range(max = 1) double partialFillProbability,
        @Default("0") @Range(max = 1) double fillBeforeAcceptProbability,
        @Default("0") @Range(max = 1) double priceImprovementProbability,
        @Default("0") @Range(max = 1) double rejectProbability,
        @Default("0") @Range(max = 1) double unsolicitedCancelProbability,
        @Default("0") @Range(max = 1) double bustProbability,
        @Default("0") @Range(max = 100_000_000) int maxRequestsPerSecond,
        @Default("false") boolean cancelOnDisconnect,
        @Default("false") boolean idleSpin,
        @Default("false") boolean fixMemoryStore,
        @Default("false") boolean fixFillAttributes,
        @Default("'quickfixj'") FixAcceptorName fixAcceptor,
        Optional<OuchSwitches> ouch) {

    public static final VenueSwitches DEFAULTS = Toml.createDefaults(VenueSwitches.class);

    public OuchSwitches getOuch() {
        return ouch.orElse(OuchSwitches.DEFAULTS);
    }

    /** Returns a copy with each {@code key=value} assignment applied. */
    public VenueSwitches withOverrides(List<String> assignments) {
        return Toml.applyOverrides(this, VenueSwitches.class, assignments);
    }
}
