package com.rakestone.replication.election;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.log.EntryDelay;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.replication.peer.TimeoutClock;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The measurements that every replica sends with its heartbeats, and that a {@link SlowPrimaryDetector} compares. */
public final class HostSpeed {
    /** From this delay of a request, a primary looks for a faster standby. */
    private static final long MAX_REQUEST_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A shorter round trip or sync limits neither the latency nor, through the windows, the rate. */
    static final long MIN_SIGNIFICANT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(25);

    /** A slow primary admits requests in bursts, so a delay counts for this long. */
    private static final long REQUEST_DELAY_MEMORY_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Covers the election after a slow primary's last heartbeat. */
    private static final long SLOW_PRIMARY_MEMORY_NS = TimeUnit.MILLISECONDS.toNanos(300);

    static final long UNREACHABLE_ROUND_TRIP_NS = TimeUnit.HOURS.toNanos(1);

    public final StallMeter stallMeter;
    private final TimeoutClock clock;
    private final Peers peers;
    private final ReplicatedLog log;
    private final EntryDelay commitDelay = new EntryDelay();
    private final Deadline slowPrimaryMemory;
    private final long[] roundTripsNs;
    private boolean hadUncommittedEntry;
    private long syncDelayNs;
    private long requestAgeNs;
    private long requestDelayNs;
    private long requestDelayTimeNs;

    HostSpeed(TimeoutClock clock, Peers peers, ReplicatedLog log) {
        this.clock = clock;
        this.peers = peers;
        this.log = log;
        stallMeter = new StallMeter(clock::readMonotonicNs);
        slowPrimaryMemory = new Deadline(clock, SLOW_PRIMARY_MEMORY_NS);
        roundTripsNs = new long[peers.getReplicas().length];
    }

    void update(long newSyncDelayNs) {
        syncDelayNs = newSyncDelayNs;
        long commitDelayNs = commitDelay.updateDelayNs(
                clock.getCycleStartNs(), log.applier.getCommitIndex(), log.journal.getLastIndex());
        // In an idle group, commitDelayNs is only the time since the previous duty cycle.
        long delayNs = requestAgeNs + Math.max(hadUncommittedEntry ? commitDelayNs : 0, log.lag.getLagNs());
        hadUncommittedEntry = log.applier.getCommitIndex() < log.journal.getLastIndex();
        if (delayNs >= Math.min(requestDelayNs, MAX_REQUEST_DELAY_NS)
                || clock.getCycleStartNs() - requestDelayTimeNs >= REQUEST_DELAY_MEMORY_NS) {
            requestDelayNs = delayNs;
            requestDelayTimeNs = clock.getCycleStartNs();
        }
    }

    void onHeartbeat(Peer peer) {
        if (peer.heartbeat.role() == ReplicaRole.PRIMARY
                && (peer.heartbeat.requestDelayNs() >= MAX_REQUEST_DELAY_NS
                        || peer.getRoundTripNs() >= MIN_SIGNIFICANT_DELAY_NS)) {
            slowPrimaryMemory.restart();
        }
    }

    boolean hasJustFollowedSlowPrimary() {
        return !slowPrimaryMemory.isExpired();
    }

    public void setRequestAgeNs(long ageNs) {
        requestAgeNs = ageNs;
    }

    /** On a primary, returns how long recent requests have waited from their creation until they were applied. */
    public long getRequestDelayNs() {
        return requestDelayNs;
    }

    boolean areRequestsDelayed() {
        return requestDelayNs >= MAX_REQUEST_DELAY_NS;
    }

    public long getSyncDelayNs() {
        return syncDelayNs;
    }

    public long getStallTimeNs() {
        return stallMeter.getStallTimeNs();
    }

    /** Returns the round trip that each commit would need if this replica were the primary. */
    public long computeQuorumRoundTripNs() {
        Peer[] voters = peers.getVoters();
        for (int index = 0; index < voters.length; index++) {
            roundTripsNs[index] =
                    voters[index].isActiveVoter() ? voters[index].getRoundTripNs() : UNREACHABLE_ROUND_TRIP_NS;
        }
        Arrays.sort(roundTripsNs, 0, voters.length);
        return roundTripsNs[peers.getQuorum().getPeerCount() - 1];
    }
}
