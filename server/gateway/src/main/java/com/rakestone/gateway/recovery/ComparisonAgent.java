package com.rakestone.gateway.recovery;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.upgrade.VersionedEngine;
import com.rakestone.gateway.pipeline.EngineChannel;
import com.rakestone.gateway.pipeline.SequencerChannel;
import com.rakestone.gateway.recovery.SessionCheck.JournaledSession;
import com.rakestone.gateway.session.SessionEndpoints;
import com.rakestone.gateway.session.SessionProbe;
import com.rakestone.replication.DiskComparison;
import com.rakestone.replication.Replica;
import com.rakestone.transport.TransportContext;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;

/** Runs one {@link JournalComparison} at a time. Only the admin stage's thread calls it. */
public final class ComparisonAgent implements Agent, AutoCloseable {
    private final TransportContext transport;
    private final SessionProbe.Factory probeFactory;
    private final SequencerChannel sequencerChannel;
    private final EngineChannel engineChannel;
    private final int replicaId;
    private final Replica replica;
    private final VersionedEngine engine;
    private final SessionEndpoints endpoints;
    private @Nullable JournalComparison comparison;
    private CompletableFuture<List<Finding>> result = new CompletableFuture<>();

    public ComparisonAgent(
            TransportContext transport,
            SessionProbe.Factory probeFactory,
            SequencerChannel sequencerChannel,
            EngineChannel engineChannel,
            int replicaId,
            Replica replica,
            VersionedEngine engine,
            SessionEndpoints endpoints) {
        this.transport = transport;
        this.probeFactory = probeFactory;
        this.sequencerChannel = sequencerChannel;
        this.engineChannel = engineChannel;
        this.replicaId = replicaId;
        this.replica = replica;
        this.engine = engine;
        this.endpoints = endpoints;
    }

    /** Starts a comparison unless one is in progress, and returns its findings. */
    public CompletableFuture<List<Finding>> compareJournal() {
        if (comparison == null) {
            result = new CompletableFuture<>();
            comparison = new JournalComparison(
                    transport,
                    probeFactory,
                    replicaId,
                    sequencerChannel.tasks.submitCall(replica::compareDisks),
                    disks -> engineChannel.tasks.submitCall(() -> readSessions(disks)));
        }
        return result;
    }

    @Override
    public int doWork() {
        List<Finding> findings = comparison == null
                ? null
                : comparison.pollFindings(transport.clock().nanoTime());
        if (findings == null) {
            return 0;
        }
        close();
        result.complete(findings);
        return 1;
    }

    @Override
    public String roleName() {
        return "journal-comparison";
    }

    @Override
    public void close() {
        CloseHelper.close(comparison);
        comparison = null;
    }

    /** Runs on the engine's thread. The event stage's reference data can be older than the engine's, and lack a session. */
    private Optional<List<JournaledSession>> readSessions(DiskComparison disks) {
        if (engine.getAppliedIndex() < disks.commitIndex()) {
            return Optional.empty();
        }
        long unappliedEntryCount = disks.highestPosition().index() - engine.getAppliedIndex();
        return Optional.of(engine.copyReferenceData().sessions().stream()
                .map(session -> {
                    VenueQueue queue = engine.getVenueQueue(session.sessionId());
                    return new JournaledSession(
                            endpoints.resolveEndpoint(session, queue.isAddressChanged()),
                            disks.highestPosition().epoch(),
                            queue.getLastRequestNumber(),
                            unappliedEntryCount,
                            engine.computeMaxRequestCount(unappliedEntryCount));
                })
                .toList());
    }
}
