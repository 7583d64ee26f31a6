package com.rakestone.replication;

import com.rakestone.protocol.JournalGenerations;
import com.rakestone.replication.election.CurrentRole;
import com.rakestone.replication.election.ElectionContext;
import com.rakestone.replication.election.ExcludedRole;
import com.rakestone.replication.election.Health;
import com.rakestone.replication.election.PrimaryRole;
import com.rakestone.replication.election.RoleState;
import com.rakestone.replication.election.RoleTransitions;
import com.rakestone.replication.election.StallMeter;
import com.rakestone.replication.election.StoppedRole;
import com.rakestone.replication.log.LocalRole;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.peer.FrameDecoders;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.PeerListener;
import com.rakestone.replication.peer.PeerNetwork;
import com.rakestone.replication.peer.Peers;
import com.rakestone.replication.peer.SiteFence;
import com.rakestone.replication.peer.TimeoutClock;
import com.rakestone.replication.recovery.ForceJoin;
import com.rakestone.replication.recovery.MemberRegistry;
import com.rakestone.replication.recovery.RecoveringRole;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.journal.ArchiveProgress;
import com.rakestone.storage.metadata.Exclusion;
import com.rakestone.transport.Connection;
import com.rakestone.transport.CredentialSource;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.agrona.DirectBuffer;

/**
 * One member of a group: it elects a primary, replicates the journal and delivers committed batches to
 * the {@link Application}. One thread calls every method, and no method blocks. An exception from {@link #doWork} means
 * that the process must stop.
 *
 * <p>A duty cycle calls {@link #doWork}, appends the entries that have arrived, and calls {@link #sealBatch}. It must
 * run at least once per heartbeat interval.
 */
public final class Replica implements AutoCloseable {
    /** The type of the empty entry with which a primary starts its epoch. */
    public static final int EPOCH_STARTED_TYPE = 0;

    public static final int NO_REPLICA = -1;

    private final Membership membership;
    private final ReplicaOptions options;
    private final int replicaId;
    private final long incarnation;
    private final TimeoutClock clock;
    private final Peers peers;
    private final ReplicatedLog log;
    private final Health health;
    private final MemberRegistry members;
    private final RoleTransitions roles;
    private final StateReporter reporter;
    private final PeerReader[] readers;
    private final PeerNetwork network;

    /** {@code restoredIndex} is the index of the snapshot that the application loaded, or 0. */
    public Replica(
            ReplicaContext context,
            Membership membership,
            ReplicaOptions options,
            Application application,
            long restoredIndex) {
        options.validate();
        this.membership = membership;
        this.options = options;
        replicaId = membership.replicaId();
        TransportContext transport = context.transport();
        incarnation = transport.random().nextLong(1, FrameDecoders.FIELD_LIMIT);
        int maxBatchLength = context.storage().getJournal().getMaxBatchLength();
        int chunkLength = options.limitChunkLength(maxBatchLength);
        clock = new TimeoutClock(transport.clock(), 2 * options.heartbeatIntervalNs());
        peers = new Peers(membership, options, clock, chunkLength, new ConnectionListener());
        LocalRole localRole = new CurrentRole(this::getRoles);
        log = new ReplicatedLog(context, options, clock, peers, localRole, application, restoredIndex);
        log.durableState.requireNotExcluded(replicaId);
        log.durableState.requireCompatibleMembership(membership);
        peers.adoptVoterSet(log.durableState.getMembers());
        health = new Health(clock, peers, log);
        members = new MemberRegistry(
                membership, peers, log.durableState, localRole, transport.random(), transport.clock());
        roles = new RoleTransitions(
                new ElectionContext(options, clock, peers, log, health, members::updateTable),
                application,
                context.wallClock(),
                this::createRecoveringRole);
        reporter = new StateReporter(options, clock, log, health);
        readers = Arrays.stream(peers.getAll())
                .map(peer -> new PeerReader(membership, options, log, members, roles, reporter, peer))
                .toArray(PeerReader[]::new);
        SiteFence fence = new SiteFence(
                membership,
                transport,
                options.reconnectIntervalNs(),
                log.durableState::getPromisedEpoch,
                epoch -> excludeIfSuperseded(epoch, "a replica of another site"));
        network = new PeerNetwork(membership, options, clock, peers, maxBatchLength, chunkLength, transport, fence);
        roles.start();
    }

    /** Also accepts the principals of {@code credentials} on the replication port, and passes them to {@code handler}. */
    public void sharePort(CredentialSource credentials, BiConsumer<Principal, Connection> handler) {
        network.sharePort(credentials, handler);
    }

    /** Runs one duty cycle and returns the amount of work done, which excludes heartbeats. */
    public int doWork() {
        if (roles.getCurrent() instanceof ExcludedRole excluded) {
            excluded.doWork();
            return 0;
        }
        int workCount = sealBatch();
        clock.update();
        workCount += network.pollConnections(isPrimary());
        for (PeerReader reader : readers) {
            workCount += reader.poll();
        }
        workCount += log.durableState.poll();
        health.update();
        log.lag.update();
        workCount += log.snapshotDownload.doWork();
        roles.doWork();
        workCount += log.deliverCommittedBatches();
        return workCount + sendFrames();
    }

    public boolean isPrimary() {
        return roles.getPrimaryRole() != null;
    }

    /** Returns the replica that this one knows as primary, or {@link #NO_REPLICA}. */
    public int getPrimaryId() {
        return roles.getCurrent().getPrimaryId();
    }

    /** Returns the epoch that this replica leads, or 0. */
    public long getPrimaryEpoch() {
        return roles.getPrimaryEpoch();
    }

    /**
     * Copies entry frames from {@code startOffset} to the open batch, and returns the offset after the last one taken. A
     * full batch is sealed first. Takes none if this replica is not the primary, is handing over or has too many unsynced
     * entries, and leaves {@code reservedEntryCount} entries of the window for more urgent input.
     */
    public int appendFrames(DirectBuffer frames, int startOffset, int endOffset, long reservedEntryCount) {
        PrimaryRole primary = roles.getPrimaryRole();
        return primary == null ? startOffset : primary.appendFrames(frames, startOffset, endOffset, reservedEntryCount);
    }

    /**
     * Returns the monotonic time with which the entries up to the next {@link #sealBatch} are journaled. The first call
     * reads it, so a later pause cannot make those entries older than the caller has found them.
     */
    public long fixBatchTime() {
        PrimaryRole primary = roles.getPrimaryRole();
        return primary == null ? clock.readMonotonicNs() : primary.fixBatchTime();
    }

    /** Returns the index of the last entry, including those of the open batch. */
    public long getLastIndex() {
        return log.getLastClaimedIndex();
    }

    /** Returns how many more entries the window admits. */
    public long getWindowSpace() {
        return log.getWindowSpace();
    }

    /** Passes the open batch to the journal writer, then writes it to the standbys. Returns its entry count. */
    public int sealBatch() {
        PrimaryRole primary = roles.getPrimaryRole();
        return primary == null ? 0 : primary.sealBatch();
    }

    /** While its pipeline is stalled, a primary sends no heartbeat and accepts no entry, and a standby does not campaign. */
    public void setPipelineStalled(boolean isStalled) {
        health.setPipelineStalled(isStalled);
    }

    /** Reports what this replica reaches. A primary hands over to a standby that reaches strictly more. */
    public void setReachability(int venueCount, boolean areStrategiesConnected) {
        health.reachability.set(venueCount, areStrategiesConnected);
    }

    /** On a standby, returns how many venues its primary reaches, and otherwise {@link Integer#MAX_VALUE}. */
    public int getPrimaryVenueCount() {
        for (Peer voter : peers.getReplicas()) {
            if (voter.id == getPrimaryId() && !membership.isLearner()) {
                return voter.reachability.getVenueCount();
            }
        }
        return Integer.MAX_VALUE;
    }

    /** An impaired primary hands over to a standby that is not impaired. Unlike an unhealthy one, it still campaigns. */
    public void setImpaired(boolean isImpaired) {
        health.reachability.setImpaired(isImpaired);
    }

    /** A primary that cannot accept commands hands over to a standby that can, even if that reaches less. */
    public void setCommandsBlocked(boolean areCommandsBlocked) {
        health.reachability.setCommandsBlocked(areCommandsBlocked);
    }

    /** Reports the age of the oldest request that was recently admitted. A slow primary hands over only while requests wait. */
    public void setRequestAgeNs(long ageNs) {
        health.speed.setRequestAgeNs(ageNs);
    }

    /** Returns the meter that another thread must sample. Otherwise this process counts as always stalled. */
    public StallMeter getStallMeter() {
        return health.speed.stallMeter;
    }

    /** Sets the reason that a handover for an impairment logs. */
    public void setImpairmentCause(String cause) {
        health.setImpairmentCause(cause);
    }

    /**
     * Reports the digest of the state after the entry at {@code index}. The replicas must report enough equal
     * indexes, and always the last applied one when no entry follows it. A primary accepts entries only once a quorum has
     * the same digest. If a quorum has another, {@link #doWork} throws {@link ReplicaExcludedException}.
     */
    public void reportStateDigest(long index, long digest) {
        log.digests.onLocalDigest(index, digest);
    }

    /** Returns the last position that is both committed and synced here, or {@link LogPosition#NONE} if it is pruned. */
    public LogPosition getSyncedCommitPosition() {
        long index = Math.min(log.applier.getCommitIndex(), log.journal.getSyncedIndex());
        long epoch = log.journal.getEpochAt(index);
        return epoch > 0 ? new LogPosition(epoch, index) : LogPosition.NONE;
    }

    /** Returns the smallest heap that a peer last reported, or {@link Long#MAX_VALUE}. Any thread may call it. */
    public long getMinPeerHeapBytes() {
        return Arrays.stream(peers.getAll())
                .mapToLong(peer -> peer.maxHeapBytes)
                .min()
                .orElseThrow();
    }

    /** Returns the highest index at which a peer had the same state digest, or 0. */
    public long getConfirmedIndex() {
        return log.digests.getConfirmedIndex();
    }

    /**
     * Handles a logon that was refused because of {@code venueEpoch}. A later journal generation shows that a learner's site has
     * taken over. Without learners it shows old copies of this group's own disks, which a cold start detects.
     */
    public void onVenueRefusal(long venueEpoch) {
        if (!membership.hasLearners() || !excludeIfSuperseded(venueEpoch, "a venue")) {
            stepDown(venueEpoch + 1, "a venue has seen epoch " + venueEpoch);
        }
    }

    /** Makes the next election use at least {@code minimumNextEpoch}. The primary of a lower epoch steps down. */
    public void stepDown(long minimumNextEpoch, String reason) {
        sealBatch();
        log.durableState.observeEpoch(minimumNextEpoch - 1);
        if (isPrimary() && getPrimaryEpoch() < minimumNextEpoch) {
            roles.becomeStandby(reason);
        }
    }

    /** Returns whether {@link #transferPrimary} would start a handover now. */
    public boolean canTransferPrimary(int targetId) {
        PrimaryRole primary = roles.getPrimaryRole();
        return primary != null && primary.handover.canStart(targetId);
    }

    /** Starts a handover to {@code targetId}, or to the best standby if it is {@link #NO_REPLICA}. */
    public CommandReply transferPrimary(int targetId, String reason) {
        PrimaryRole primary = roles.getPrimaryRole();
        return primary == null
                ? new CommandReply(false, "replica " + replicaId + " is not the primary")
                : primary.handover.start(targetId, reason);
    }

    /** Works toward {@code voterCount} voters: 3, or all listed replicas. Repeat the call until its reply is accepted. */
    public CommandReply changeVoters(int voterCount) {
        if (voterCount != Quorum.MIN_VOTER_COUNT
                && voterCount != membership.quorum().voterCount()) {
            throw new IllegalArgumentException(
                    "Expected a voterCount of 3 or of all listed replicas, got " + voterCount);
        }
        PrimaryRole primary = roles.getPrimaryRole();
        return primary == null
                ? new CommandReply(false, "replica " + replicaId + " is not the primary")
                : primary.voterChange.changeVoters(voterCount);
    }

    /**
     * Completes recovery from the replicas that are reachable now, although they may lack committed entries. The reply
     * states what may be lost. With {@code isDryRun} nothing changes.
     */
    public CommandReply forceJoin(boolean isDryRun) {
        return roles.getCurrent() instanceof RecoveringRole recovery
                ? recovery.forceJoin(isDryRun)
                : new CommandReply(false, "replica " + replicaId + " is not recovering");
    }

    /** Compares this disk with the reachable peers' disks, and delivers the entries that they prove to be committed. */
    public DiskComparison compareDisks() {
        return new ForceJoin(peers, log).compareDisks(roles.getCurrent().getActiveEpoch());
    }

    /** Connects to a peer at {@code address} from now on, and refuses its processes that have another address. */
    public CommandReply setPeerAddress(int peerId, InetSocketAddress address) {
        for (Peer peer : peers.getReplicas()) {
            if (peer.id == peerId) {
                CommandReply reply = membership.isLearner()
                        ? new CommandReply(true, "learner " + replicaId + " connects to the new address")
                        : members.movePeer(peer, address, roles.getCurrent().getRole());
                if (reply.isAccepted()) {
                    network.setPeerAddress(peerId, address);
                }
                if (membership.isLearner()) {
                    // A learner has no member table, so nothing else ends its connection to the former process.
                    peer.disconnect("the replica has moved");
                }
                return reply;
            }
        }
        return new CommandReply(false, "replica " + peerId + " is not a voting peer of replica " + replicaId);
    }

    /** Returns a future that completes when every accepted {@link #setPeerAddress} call is synced. */
    public CompletableFuture<Void> getMembersSync() {
        return log.durableState.getMembersSync();
    }

    /** Starts to archive the committed entries. The reply is accepted once those through {@code index} are archived. */
    public CommandReply archiveJournal(long index) {
        ArchiveProgress progress = log.journal.getArchiveProgress();
        if (progress == null) {
            return new CommandReply(true, "this replica is configured to discard its archives");
        }
        long archivedIndex = progress.getArchivedIndex();
        if (archivedIndex < index && log.applier.getCommitIndex() >= index) {
            progress.requestArchive(log.applier.getCommitIndex());
        }
        long gapIndex = progress.getLastGapIndex();
        return new CommandReply(
                archivedIndex >= index,
                CommandReply.ARCHIVE_PREFIX
                        + archivedIndex
                        + (archivedIndex >= index ? "" : describeIncompleteArchive(progress, index))
                        + (gapIndex == 0 ? "" : "; copy entries up to index " + gapIndex + " from another replica"));
    }

    private String describeIncompleteArchive(ArchiveProgress progress, long index) {
        long commitIndex = log.applier.getCommitIndex();
        return " of " + index
                + (commitIndex < index
                        ? "; catching up, at index " + commitIndex
                        : "; copying, at index " + progress.getCopiedIndex());
    }

    /** Makes the next clean stop leave a ticket with one peer, after which a start needs only that peer, even after a reboot. */
    public CommandReply prepareReboot() {
        if (membership.isLearner() || membership.quorum().voterCount() != Quorum.MIN_VOTER_COUNT) {
            return new CommandReply(false, "only a voter in a group that lists three replicas can leave a ticket");
        }
        return roles.prepareReboot();
    }

    /** Starts a clean stop, with a handover if this is the primary. Call {@link #doWork} until it is complete. */
    public void beginShutdown() {
        roles.beginShutdown();
    }

    /** Returns whether the replica has left the group and its journal and metadata are synced. */
    public boolean isShutdownComplete() {
        return roles.getCurrent() instanceof StoppedRole stopped && stopped.isComplete();
    }

    /** Allocates. */
    public ReplicaStatus getStatus() {
        RoleState role = roles.getCurrent();
        String detail = role.describeWait();
        log.lag.sampleLag();
        return new ReplicaStatus(
                replicaId,
                incarnation,
                role.getRole(),
                log.durableState.getPromisedEpoch(),
                role.getPrimaryId(),
                log.durableState.getMembers().getVoterCount(),
                log.journal.getLastPosition(),
                log.journal.getSyncedIndex(),
                log.applier.getCommitIndex(),
                log.applier.getAppliedIndex(),
                log.lag.getLagNs(),
                role.getPrimaryId() != NO_REPLICA
                        && log.applier.getAppliedEpoch() == role.getActiveEpoch()
                        && !log.lag.isLagging()
                        && log.digests.isConfirmed()
                        && !health.hasPersistentProblem(),
                role instanceof PrimaryRole primary && primary.isCommitStalled(),
                detail.isEmpty()
                        ? Objects.requireNonNullElse(health.findProblem(), log.digests.describeProblem())
                        : detail,
                Arrays.stream(peers.getAll())
                        .map(peer -> peer.getStatus(log.applier.getCommitIndex()))
                        .toList());
    }

    /** Returns whether the state machine is more than {@link ReplicaOptions#maxLagNs} behind the committed entries. */
    public boolean isLagging() {
        return log.lag.isLagging();
    }

    /** Closes the listener and the connections. */
    @Override
    public void close() {
        network.close();
    }

    /** Any frame counts as a heartbeat, so a replica that withholds heartbeats withholds payloads too. */
    private int sendFrames() {
        int workCount = 0;
        for (Peer peer : peers.getAll()) {
            if (peer.isConnected() && roles.getCurrent().isHeartbeatEnabled()) {
                if (!peer.isLearner && !membership.isLearner()) {
                    peer.writer.sendMembersIfChanged(log.durableState.getSyncedMembers());
                }
                workCount +=
                        log.getSender(peer).sendBatches() + log.getUpload(peer).sendChunk();
                if (peer.nextHeartbeat.restartIfExpired()) {
                    reporter.sendHeartbeat(peer, roles.getCurrent());
                    log.digests.resendUnconfirmedDigest(peer);
                }
            }
            peer.writer.flush();
        }
        return workCount;
    }

    /** Returns whether {@code epoch} is of a later journal generation than any that this replica knows. */
    private boolean excludeIfSuperseded(long epoch, String source) {
        long generation = JournalGenerations.fromEpoch(epoch);
        long knownEpoch = Math.max(log.durableState.getHighestEpoch(), log.durableState.getPromisedEpoch());
        boolean isSuperseded = generation > JournalGenerations.fromEpoch(knownEpoch);
        if (isSuperseded && !(roles.getCurrent() instanceof ExcludedRole)) {
            sealBatch();
            roles.excludeReplica(Exclusion.SUPERSEDED, source + " is in journal generation " + generation);
        }
        return isSuperseded;
    }

    private RoleTransitions getRoles() {
        return roles;
    }

    private RoleState createRecoveringRole(String reason) {
        return new RecoveringRole(options, clock, peers, log, members, roles, reason);
    }

    private final class ConnectionListener implements PeerListener {
        @Override
        public void onConnectionOpened(Peer peer) {
            reporter.sendHello(peer, membership, incarnation);
        }

        @Override
        public void onDisconnected(Peer peer) {
            log.getSender(peer).reset();
            log.getUpload(peer).reset();
            log.snapshotDownload.onDisconnected(peer);
            roles.getCurrent().onDisconnected(peer);
        }
    }
}
