package com.rakestone.replication.election;

import com.rakestone.replication.ReplicaOptions;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.replication.peer.TimeoutClock;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one epoch, which standbys would serve faster than this primary. Requests must be waiting, and a
 * measurement that does not depend on the role must explain it. Overload alone changes none of those, so it causes no
 * handover. Times are monotonic, because the {@link TimeoutClock} omits stalls. See journal/slow-primary.md.
 */
final class SlowPrimaryDetector {
    enum Cause {
        STALLS("requests wait, and this process gets less CPU time than the standby"),
        DISK("requests wait, and the standby has a faster disk"),
        NETWORK("requests wait, and the standby has a shorter round trip to a quorum");

        final String description;

        Cause(String description) {
            this.description = description;
        }
    }

    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** The share of the time by which this process may stall more than a standby. Equal, busy hosts differ by less. */
    private static final double TOLERATED_STALL_SHARE = 0.2;

    /** Stalls delay a request by about their sum, so this leaves most of one second for the handover and its backlog. */
    private static final long MIN_EXCESS_STALL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Lets the standbys report a stall that they shared with this process. */
    private static final long STALL_CONFIRMATION_NS = TimeUnit.MILLISECONDS.toNanos(40);

    private static final long DELAY_CONFIRMATION_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The successor of a slow primary measures for this long what the role itself causes, as under a CPU quota. */
    private static final long CALIBRATION_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The calibration is discarded once no request has been delayed for this long. */
    private static final long CALIBRATION_LIFETIME_NS = TimeUnit.MINUTES.toNanos(10);

    private final TimeoutClock clock;
    private final Peers peers;
    private final HostSpeed speed;
    private final Comparison[] comparisons;
    private final long maxExcessStallNs;
    private final long startTimeNs;
    private boolean isCalibrating;
    private double roleStallShare;
    private long roleRoundTripNs;
    private long roleSyncDelayNs;
    private long sampleTimeNs;
    private long stallTimeNs;
    private long requestDelayTimeNs;

    SlowPrimaryDetector(ReplicaOptions options, TimeoutClock clock, Peers peers, HostSpeed speed) {
        this.clock = clock;
        this.peers = peers;
        this.speed = speed;
        // One pause that is too short for an election causes no handover either.
        maxExcessStallNs = Math.max(MIN_EXCESS_STALL_NS, options.failureTimeoutNs());
        startTimeNs = clock.getCycleStartNs();
        sampleTimeNs = startTimeNs;
        requestDelayTimeNs = startTimeNs;
        stallTimeNs = speed.getStallTimeNs();
        isCalibrating = speed.hasJustFollowedSlowPrimary();
        comparisons = Arrays.stream(peers.getReplicas()).map(Comparison::new).toArray(Comparison[]::new);
    }

    void update() {
        long nowNs = clock.getCycleStartNs();
        if (speed.areRequestsDelayed()) {
            requestDelayTimeNs = nowNs;
        }
        long elapsedNs = nowNs - sampleTimeNs;
        if (elapsedNs < SAMPLE_INTERVAL_NS) {
            return;
        }
        sampleTimeNs = nowNs;
        long newStallNs = speed.getStallTimeNs() - stallTimeNs;
        stallTimeNs += newStallNs;
        long roundTripNs = speed.computeQuorumRoundTripNs();
        for (Comparison comparison : comparisons) {
            comparison.compareStalls(newStallNs, elapsedNs);
            comparison.compareDelays(roundTripNs);
        }
        if (isCalibrating) {
            calibrate(roundTripNs);
        } else if (nowNs - requestDelayTimeNs > CALIBRATION_LIFETIME_NS) {
            roleStallShare = 0;
            roleRoundTripNs = 0;
            roleSyncDelayNs = 0;
        }
    }

    /** Returns why {@code standby} would serve faster, or null. */
    @Nullable
    Cause findCause(Peer standby) {
        if (isCalibrating || !speed.areRequestsDelayed()) {
            return null;
        }
        for (Comparison comparison : comparisons) {
            if (comparison.peer.id == standby.id) {
                return comparison.findCause();
            }
        }
        return null;
    }

    private void calibrate(long roundTripNs) {
        if (roundTripNs < HostSpeed.UNREACHABLE_ROUND_TRIP_NS) {
            roleRoundTripNs = Math.max(roleRoundTripNs, roundTripNs);
        }
        roleSyncDelayNs = Math.max(roleSyncDelayNs, speed.getSyncDelayNs());
        long durationNs = sampleTimeNs - startTimeNs;
        if (durationNs >= CALIBRATION_NS) {
            isCalibrating = false;
            for (Comparison comparison : comparisons) {
                roleStallShare = Math.max(roleStallShare, (double) comparison.totalExcessStallNs / durationNs);
                comparison.excessStallNs = 0;
                comparison.moreStalls.recordSample(false, sampleTimeNs);
            }
        }
    }

    /** A condition that must hold in every sample for a duration. A pause before the first such sample does not count. */
    private static final class Confirmation {
        private final long durationNs;
        private boolean wasTrue;
        private long firstTimeNs;
        boolean isConfirmed;

        Confirmation(long durationNs) {
            this.durationNs = durationNs;
        }

        void recordSample(boolean isTrue, long nowNs) {
            firstTimeNs = wasTrue ? firstTimeNs : nowNs;
            wasTrue = isTrue;
            isConfirmed = isTrue && nowNs - firstTimeNs >= durationNs;
        }
    }

    /** This replica's measurements against those of one peer. */
    private final class Comparison {
        final Peer peer;

        /** The recent stalls beyond the peer's and the tolerated share: a cumulative sum that stops at zero. */
        long excessStallNs;

        /** The stalls beyond the peer's in this epoch. */
        long totalExcessStallNs;

        private long peerStallTimeNs;
        private boolean wasResponsive;
        private final Confirmation moreStalls = new Confirmation(STALL_CONFIRMATION_NS);
        private final Confirmation longerRoundTrip = new Confirmation(DELAY_CONFIRMATION_NS);
        private final Confirmation longerSync = new Confirmation(DELAY_CONFIRMATION_NS);

        Comparison(Peer peer) {
            this.peer = peer;
        }

        void compareStalls(long newStallNs, long elapsedNs) {
            boolean isResponsive = peer.isActiveVoter();
            if (isResponsive && wasResponsive) {
                long differenceNs = newStallNs - (peer.heartbeat.stallTimeNs() - peerStallTimeNs);
                long toleratedNs = (long) ((TOLERATED_STALL_SHARE + roleStallShare) * elapsedNs);
                totalExcessStallNs += differenceNs;
                excessStallNs = Math.max(0, Math.min(excessStallNs + differenceNs - toleratedNs, 2 * maxExcessStallNs));
            } else {
                excessStallNs = 0;
            }
            wasResponsive = isResponsive;
            peerStallTimeNs = peer.heartbeat.stallTimeNs();
            moreStalls.recordSample(excessStallNs >= maxExcessStallNs, sampleTimeNs);
        }

        void compareDelays(long roundTripNs) {
            longerRoundTrip.recordSample(
                    isMuchLonger(roundTripNs, peer.heartbeat.quorumRoundTripNs(), roleRoundTripNs), sampleTimeNs);
            longerSync.recordSample(
                    isMuchLonger(speed.getSyncDelayNs(), peer.heartbeat.syncDelayNs(), roleSyncDelayNs), sampleTimeNs);
        }

        private boolean isMuchLonger(long delayNs, long peerDelayNs, long roleDelayNs) {
            return wasResponsive
                    && !isCalibrating
                    && (delayNs - HostSpeed.MIN_SIGNIFICANT_DELAY_NS) / 2 >= Math.max(peerDelayNs, roleDelayNs);
        }

        @Nullable
        Cause findCause() {
            if (moreStalls.isConfirmed) {
                return Cause.STALLS;
            } else if (longerSync.isConfirmed) {
                return Cause.DISK;
            }
            // The only other voter would commit over the same link, whatever round trip it measures.
            return longerRoundTrip.isConfirmed && peers.countVoters(Peer::isActiveVoter) > 1 ? Cause.NETWORK : null;
        }
    }
}
