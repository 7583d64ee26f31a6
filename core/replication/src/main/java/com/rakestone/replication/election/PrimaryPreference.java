package com.rakestone.replication.election;

import com.rakestone.replication.Quorum;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.replication.peer.TimeoutClock;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Decides when the primary role returns to a standby with a higher configured priority. Some faults show only on a primary,
 * so the delay doubles with each short epoch of such a replica. The count is kept here, where that replica's restarts do not
 * clear it. See journal/successor-choice.md.
 */
final class PrimaryPreference {
    /** An epoch that lasts this long clears the backoff. */
    private static final long STABLE_EPOCH_NS = TimeUnit.MINUTES.toNanos(10);

    private static final int MAX_DOUBLING_COUNT = 9;

    private final TimeoutClock clock;
    private final Peers peers;
    private final int priority;
    private final long baseDelayNs;

    /** By replica ID, the last time at which the voter could not have taken over. */
    private final long[] unfitTimesNs;

    private int highestFitPriority;
    private int doublingCount;
    private long preferredEpoch;
    private long preferredEpochStartNs;

    PrimaryPreference(ReplicaOptions options, TimeoutClock clock, Peers peers) {
        this.clock = clock;
        this.peers = peers;
        priority = options.primaryPriority();
        baseDelayNs = options.preferenceDelayNs();
        unfitTimesNs = new long[Quorum.MAX_VOTER_COUNT];
    }

    /** Returns a positive number if {@code peer} has a higher priority than this replica, and 0 if it has the same. */
    int comparePriority(Peer peer) {
        return Integer.compare(peer.heartbeat.primaryPriority(), priority);
    }

    void onPrimaryHeartbeat(Peer primary) {
        if (comparePriority(primary) <= 0) {
            return;
        }
        if (primary.heartbeat.activeEpoch() > preferredEpoch) {
            preferredEpoch = primary.heartbeat.activeEpoch();
            preferredEpochStartNs = clock.getTimeNs();
            doubleDelay();
        } else if (clock.getTimeNs() - preferredEpochStartNs >= STABLE_EPOCH_NS) {
            doublingCount = 0;
        }
    }

    /** Each attempt pauses the primary until its timeout. */
    void onHandoverTimeout(Peer target) {
        if (comparePriority(target) > 0) {
            doubleDelay();
            restartDelays();
        }
    }

    void restartDelays() {
        Arrays.fill(unfitTimesNs, clock.getTimeNs());
    }

    /** Restarts the delay of each voter that has no higher priority, or fails {@code canTakeOver}. */
    void update(Predicate<Peer> canTakeOver) {
        highestFitPriority = priority;
        for (Peer voter : peers.getReplicas()) {
            if (comparePriority(voter) <= 0 || !canTakeOver.test(voter)) {
                unfitTimesNs[voter.id] = clock.getTimeNs();
            } else {
                highestFitPriority = Math.max(highestFitPriority, voter.heartbeat.primaryPriority());
            }
        }
    }

    /** When a site returns, a voter that is ready first does not get the role just before one with a higher priority. */
    boolean isDue(Peer voter) {
        return voter.heartbeat.primaryPriority() == highestFitPriority
                && clock.getTimeNs() - unfitTimesNs[voter.id] >= baseDelayNs << doublingCount;
    }

    private void doubleDelay() {
        doublingCount = Math.min(MAX_DOUBLING_COUNT, doublingCount + 1);
    }
}
