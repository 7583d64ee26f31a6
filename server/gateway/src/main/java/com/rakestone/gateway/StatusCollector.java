package com.rakestone.gateway;

import com.rakestone.admin.status.BuildInfo;
import com.rakestone.admin.status.JournalStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.ReplicationStatus;
import com.rakestone.admin.status.SessionStatus;
import com.rakestone.admin.status.TakeoverReport;
import com.rakestone.admin.status.VersionStatus;
import com.rakestone.engine.admin.ExposureScan;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ExposureReport;
import com.rakestone.engine.upgrade.VersionedEngine;
import com.rakestone.gateway.metrics.Activity;
import com.rakestone.gateway.metrics.CommitLatencyRecorder;
import com.rakestone.gateway.metrics.Sample;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.gateway.session.VenueStages;
import com.rakestone.gateway.state.HeapBudget;
import com.rakestone.protocol.VersionRange;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.PeerStatus;
import com.rakestone.replication.Replica;
import com.rakestone.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds a replica's status on request, from parts that each stage reads on its own thread. */
record StatusCollector(
        StageChannels channels,
        Replica replica,
        VersionedEngine engine,
        VenueStages venueStages,
        Storage storage,
        VersionRange supportedVersions,
        HeapBudget heap,
        List<Integer> fixSessionIds,
        int sharingGroupCount,
        Supplier<List<String>> hostAlarms) {

    private record EngineStatus(EngineSummary summary, int activeVersion, Capacities capacities, long extraBytes) {}

    private record VenueStatus(List<SessionStatus> sessions, List<TakeoverReport> takeovers) {}

    CompletableFuture<ReplicaStatus> collectStatus() {
        return CompletableFuture.supplyAsync(this::readEngineStatus, channels.engine().tasks)
                .thenCombineAsync(
                        venueStages
                                .collectStatuses()
                                .thenApply(sessions -> new VenueStatus(sessions, venueStages.getRecentTakeovers())),
                        this::addReplicationStatus,
                        channels.sequencer().tasks);
    }

    /** A stage runs one task per duty cycle, so orders are processed between the parts of a sample. */
    CompletableFuture<Sample> collectSample(
            CommitLatencyRecorder commitLatency, Supplier<Optional<String>> bootstrapFailure) {
        return collectStatus()
                .thenApplyAsync(
                        status -> new Sample(
                                bootstrapFailure.get().map(status::withAlarm).orElse(status),
                                ProcessHandle.current().pid(),
                                TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
                                commitLatency.copyHistogram(),
                                storage.getFreeDiskBytes(),
                                storage.isDiskSpaceLow()),
                        channels.engine().tasks);
    }

    CompletableFuture<Activity> collectActivity() {
        return CompletableFuture.supplyAsync(() -> engine.getLiveEngine().listStrategies(), channels.engine().tasks)
                .thenCombine(
                        venueStages.collectTraffic(),
                        (strategies, sessions) -> new Activity(strategies, channels.events().eventCounts, sessions));
    }

    /** Each step of the scan is a task of its own. */
    CompletableFuture<ExposureReport> collectExposures() {
        CompletableFuture<ExposureReport> report = new CompletableFuture<>();
        channels.engine().tasks.execute(() -> runScanStep(engine.getLiveEngine().startExposureScan(), report));
        return report;
    }

    private void runScanStep(ExposureScan scan, CompletableFuture<ExposureReport> report) {
        try {
            scan.runStep()
                    .ifPresentOrElse(
                            report::complete, () -> channels.engine().tasks.execute(() -> runScanStep(scan, report)));
        } catch (RuntimeException failure) {
            // The scan changes no state, so its failure must not stop the replica.
            report.completeExceptionally(failure);
        }
    }

    CompletableFuture<Optional<String>> findDetachShortage() {
        HeapBudget smallestHeap = heap.limitHeap(replica.getMinPeerHeapBytes());
        return channels.engine()
                .tasks
                .submitCall(() -> smallestHeap.findDetachShortage(
                        engine.getLiveEngine(), fixSessionIds.size(), sharingGroupCount));
    }

    private EngineStatus readEngineStatus() {
        return new EngineStatus(
                engine.getSummary(),
                engine.getActiveVersion(),
                engine.getCapacities(),
                engine.getLiveEngine().estimateExtraBytes(false));
    }

    private ReplicaStatus addReplicationStatus(EngineStatus engineStatus, VenueStatus venueStatus) {
        var status = replica.getStatus();
        JournalStatus journal = new JournalStatus(
                status.lastPosition().index(),
                status.commitIndex(),
                engineStatus.summary().appliedIndex(),
                storage.getSnapshots().getLatestIndex());
        boolean hasPrimary = status.primaryId() != Replica.NO_REPLICA;
        ReplicationStatus replication = new ReplicationStatus(
                status.isCaughtUp(),
                status.isCommitStalled(),
                convertLag(status.lagNs(), hasPrimary),
                status.peers().stream()
                        .map(peer -> convertPeer(peer, hasPrimary))
                        .toList(),
                venueStatus.takeovers(),
                Optional.of(new VersionStatus(engineStatus.activeVersion(), supportedVersions, BuildInfo.DESCRIPTION)),
                status.voterCount());
        return new ReplicaStatus(
                status.replicaId(),
                convertRole(status.role()),
                status.promisedEpoch(),
                status.detail(),
                journal,
                Optional.of(engineStatus.summary()),
                venueStatus.sessions(),
                listAlarms(status.peers(), engineStatus),
                replication,
                List.copyOf(fixSessionIds));
    }

    private List<String> listAlarms(List<PeerStatus> peers, EngineStatus engineStatus) {
        List<String> alarms = new ArrayList<>(hostAlarms.get());
        alarms.addAll(channels.sequencer().stageAlarms);
        heap.findShortage(
                        engineStatus.capacities(),
                        engineStatus.summary().sessions().size(),
                        fixSessionIds.size(),
                        sharingGroupCount,
                        engineStatus.extraBytes())
                .ifPresent(alarms::add);
        if (storage.isDiskSpaceLow()) {
            alarms.add("disk space is low: " + storage.getFreeDiskBytes() + " bytes are free");
        }
        peers.stream()
                .filter(PeerStatus::hasDigestMismatch)
                .forEach(peer -> alarms.add("the state digest differs from that of replica " + peer.replicaId()));
        return alarms;
    }

    private static ReplicationStatus.Peer convertPeer(PeerStatus peer, boolean hasPrimary) {
        return new ReplicationStatus.Peer(
                peer.replicaId(),
                convertRole(peer.role()),
                peer.lagEntries(),
                convertLag(peer.lagNs(), hasPrimary && peer.role() != null),
                peer.hasDigestMismatch(),
                Optional.ofNullable(peer.versions()));
    }

    private static Optional<Long> convertLag(long lagNs, boolean isKnown) {
        return isKnown ? Optional.of(TimeUnit.NANOSECONDS.toMillis(lagNs)) : Optional.empty();
    }

    private static ReplicaStatus.Role convertRole(@Nullable ReplicaRole role) {
        if (role == null) {
            return ReplicaStatus.Role.UNREACHABLE;
        }
        return switch (role) {
            case PRIMARY -> ReplicaStatus.Role.PRIMARY;
            case STANDBY -> ReplicaStatus.Role.STANDBY;
            case LEARNER -> ReplicaStatus.Role.LEARNER;
            case CANDIDATE -> ReplicaStatus.Role.CANDIDATE;
            default -> ReplicaStatus.Role.RECOVERING;
        };
    }
}
