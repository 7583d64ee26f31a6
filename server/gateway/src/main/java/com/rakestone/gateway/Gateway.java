package com.rakestone.gateway;

import com.rakestone.acceptor.AcceptorContext;
import com.rakestone.acceptor.FixPortAgent;
import com.rakestone.admin.AdminRequest.LoadSessions;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.NodeTls;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.engine.Engine;
import com.rakestone.engine.upgrade.VersionedEngine;
import com.rakestone.gateway.admin.AdminAgent;
import com.rakestone.gateway.admin.AdminOptions;
import com.rakestone.gateway.admin.ReplicaDirectory;
import com.rakestone.gateway.allocation.AllocationLinks;
import com.rakestone.gateway.events.EventAgent;
import com.rakestone.gateway.lookup.MemoryLookups;
import com.rakestone.gateway.metrics.CommitLatencyRecorder;
import com.rakestone.gateway.monitoring.CertificateMonitor;
import com.rakestone.gateway.monitoring.MonitoringOptions;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.gateway.recovery.AutomaticJoinAgent;
import com.rakestone.gateway.recovery.ComparisonAgent;
import com.rakestone.gateway.sequencer.CommitPublisher;
import com.rakestone.gateway.sequencer.SequencerAgent;
import com.rakestone.gateway.session.SessionContext;
import com.rakestone.gateway.session.VenueFeed;
import com.rakestone.gateway.session.VenueStages;
import com.rakestone.gateway.session.link.SharedProbes;
import com.rakestone.gateway.state.EngineAgent;
import com.rakestone.gateway.state.HeapBudget;
import com.rakestone.gateway.state.HistoryAgent;
import com.rakestone.gateway.state.StateContext;
import com.rakestone.gateway.strategy.AdmissionOptions;
import com.rakestone.gateway.strategy.StrategyAcceptor;
import com.rakestone.gateway.strategy.StrategyAgent;
import com.rakestone.gateway.strategy.StrategyContext;
import com.rakestone.replication.Replica;
import com.rakestone.replication.ReplicaContext;
import com.rakestone.replication.ReplicaExcludedException;
import com.rakestone.storage.Storage;
import com.rakestone.storage.StorageContext;
import com.rakestone.storage.Wakeups;
import com.rakestone.transport.Relay;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.tls.TlsClient;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.agrona.CloseHelper;
import org.agrona.ErrorHandler;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.CompositeAgent;
import org.agrona.concurrent.NanoClock;

/**
 * Assembles one replica from its stages. It starts no thread: {@link GatewayProcess} runs the agents on real threads,
 * and the simulator runs them from a seed.
 */
public final class Gateway implements AutoCloseable {
    /** Each has one disk read outstanding. The number of strategy stages follows the core count. */
    private static final int DISK_LOOKUP_STAGES_PER_STRATEGY_STAGE = 4;

    /** Gives 16,384 records in production: twice what a standby applies in one duty cycle. */
    private static final int QUEUE_BYTES_PER_EVENT_RECORD = 32;

    /** Outlasts a clean stop, so that no session logs on again during it. */
    private static final Duration SHUTDOWN_PAUSE = Duration.ofSeconds(10);

    private final List<StageAgent> agents = new ArrayList<>();

    /** In closing order. */
    private final Deque<AutoCloseable> resources;

    private final SnapshotInvalidation invalidation;
    private final GatewayIdentity identity;
    private final GatewayOptions options;
    private final GatewayEnvironment environment;
    private final ReplicaDirectory directory;
    private final NanoClock clock;
    private final StageChannels channels;
    private final Storage storage;
    private final VenueStages venueStages;
    private final VersionedEngine engine;
    private final Replica replica;
    private final CommitLatencyRecorder commitLatency;
    private final StatusCollector statusCollector;
    private final CopyOnWriteArrayList<Integer> fixSessionIds = new CopyOnWriteArrayList<>();
    private final PipelineControl control;
    private final AdminAgent adminAgent;

    private Gateway(
            GatewayIdentity identity,
            GatewayOptions options,
            GatewayEnvironment environment,
            Deque<AutoCloseable> resources,
            SnapshotInvalidation invalidation) {
        this.invalidation = invalidation;
        this.identity = identity;
        this.options = options;
        this.environment = environment;
        this.resources = resources;
        directory = new ReplicaDirectory(identity.configuration());
        clock = getTransport(Stage.SEQUENCER).clock();
        channels = StageChannels.create(
                options.strategyStageCount(),
                options.venueStageCount(),
                options.queueCapacity(),
                options.storage().getMaxBatchLength(),
                environment.threads());
        storage = createStorageStages();
        venueStages = createVenueStages();
        commitLatency = new CommitLatencyRecorder(environment.wallClock());
        engine = createEngineStage();
        replica = createSequencerStage();
        fixSessionIds.addAll(identity.listFixSessionIds());
        statusCollector = new StatusCollector(
                channels,
                replica,
                engine,
                venueStages,
                storage,
                options.replica().versions(),
                options.state().heap(),
                fixSessionIds,
                identity.countSharingGroups(),
                environment.hostAlarms());
        control = new PipelineControl(channels, venueStages, replica, statusCollector, createRecoveryAgents());
        adminAgent = createAdminStage();
        createStrategyStages();
        createLookupStages();
        if (identity.configuration().groups().size() > 1) {
            createAllocationLinks();
        }
    }

    /** Opens the data directory, loads the latest snapshot and binds the ports. */
    public static Gateway open(GatewayIdentity identity, GatewayOptions options, GatewayEnvironment environment) {
        HeapBudget heap = options.state().heap();
        // Allocations count only for the alarm and for changes, so that an upgrade stops no gateway that ran before.
        heap.findShortage(
                        heap.preallocation(),
                        identity.getSessionCount(),
                        identity.listFixSessionIds().size(),
                        0,
                        HeapBudget.estimateProtocolBytes(identity.configuration(), heap.preallocation()))
                .ifPresent(shortage -> {
                    throw new InvalidInputException(shortage);
                });
        Deque<AutoCloseable> resources = new ArrayDeque<>();
        resources.push(environment.syncMarker());
        SnapshotInvalidation invalidation = new SnapshotInvalidation();
        try {
            return new Gateway(identity, options, environment, resources, invalidation);
        } catch (RuntimeException failure) {
            invalidation.recordFailure(failure);
            CloseHelper.closeAll(failure::addSuppressed, resources);
            throw failure instanceof ReplicaExcludedException
                    ? new InvalidInputException(environment.disk() + ": " + failure.getMessage())
                    : failure;
        }
    }

    public List<StageAgent> getAgents() {
        return List.copyOf(agents);
    }

    /** Requires {@link FixPortAgent#isConfigured}. The caller runs the result on the thread of {@code transport}. */
    public FixPortAgent createFixAcceptor(
            TransportContext transport,
            List<FixPortAgent.SessionThread> threads,
            long availableBytes,
            TlsClient tls,
            ErrorHandler errorHandler) {
        AcceptorContext context = new AcceptorContext(
                transport,
                tls,
                environment.wallClock(),
                identity.secret(),
                () -> channels.events().referenceData,
                errorHandler);
        return FixPortAgent.create(
                identity.configuration(), identity.groupId(), identity.replicaId(), context, threads, availableBytes);
    }

    /** Returns the FIX port and its sessions as one agent, for a caller that runs every stage on one thread. */
    public Agent createMergedFixAcceptor(TransportContext transport, ErrorHandler errorHandler) {
        FixPortAgent port = createFixAcceptor(
                transport,
                List.of(new FixPortAgent.SessionThread(transport, () -> {})),
                Long.MAX_VALUE,
                TlsClient.PLAINTEXT,
                errorHandler);
        return new CompositeAgent(port.getSessionAgents().get(0), port);
    }

    /** Runs {@code call} on the sequencer's thread. */
    public <T> CompletableFuture<T> callReplica(Function<Replica, T> call) {
        return control.callReplica(call);
    }

    /** Precedes {@link Replica#beginShutdown}, because a Logout needs a journal entry. The result completes within 0.3 s. */
    public CompletableFuture<Void> logOutSessions() {
        return venueStages.logOutSessions(SHUTDOWN_PAUSE);
    }

    /** Only the sequencer's thread may use the result. */
    public Replica getReplica() {
        return replica;
    }

    /** Only the engine stage's thread may use the result. */
    public Engine getEngine() {
        return engine.getLiveEngine();
    }

    /** Reports the exception that stopped an agent. If it shows a corrupted event file, the next start rebuilds it. */
    public void recordFailure(Throwable failure) {
        invalidation.recordFailure(failure);
    }

    StageChannels getChannels() {
        return channels;
    }

    /** Returns what the HTTP endpoints read. Its functions may be called on any thread. */
    MonitoringOptions createMonitoringOptions(Duration sampleTimeout, NodeTls tls, CertificateMonitor certificates) {
        return new MonitoringOptions(
                directory::getConfiguration,
                identity.groupId(),
                identity.replicaId(),
                () -> statusCollector.collectSample(commitLatency, adminAgent::findBootstrapFailure),
                statusCollector::collectExposures,
                statusCollector::collectActivity,
                adminAgent.getAuthorizer()::isViewKey,
                identity.secret()::derivePseudonym,
                sampleTimeout,
                tls,
                certificates);
    }

    /** Closes sockets and files without syncing. The agents must have stopped. */
    @Override
    public void close() {
        CloseHelper.closeAll(resources);
    }

    private Storage createStorageStages() {
        Wakeups wakeups = new Wakeups(getWakeup(Stage.JOURNAL), getWakeup(Stage.SEQUENCER), getWakeup(Stage.STORAGE));
        StorageContext context = new StorageContext(environment.disk(), environment.archiveDisk(), clock, wakeups);
        Storage opened = addResource(Storage.open(context, identity.toReplicaIdentity(), options.storage()));
        resources.push(() -> invalidation.invalidateIfCorrupted(opened.getSnapshots()));
        addAgent(Stage.JOURNAL, opened.getWriterAgent());
        opened.getBackgroundAgents().forEach(agent -> addAgent(Stage.STORAGE, agent));
        addAgent(Stage.STORAGE, channels.history().storageProgress.createAgent());
        addAgent(Stage.ARCHIVE, opened.getArchiveAgent());
        addAgent(Stage.ARCHIVE, channels.history().archiveProgress.createAgent());
        return opened;
    }

    private VenueStages createVenueStages() {
        VenueStages stages =
                addResource(new VenueStages(this::createSessionContext, environment.venueProtocols(), channels));
        for (int index = 0; index < options.venueStageCount(); index++) {
            agents.add(new StageAgent(Stage.VENUE, index, stages.getStages().get(index)));
        }
        return stages;
    }

    private SessionContext createSessionContext(int stageIndex) {
        return new SessionContext(
                directory.redirectConnections(environment.threads().getTransport(Stage.VENUE, stageIndex)),
                environment.wallClock(),
                options.venueBuffers(),
                channels.venues().list().get(stageIndex).entries,
                options.replica().maxUnappliedEntries(),
                options.replica().failureTimeoutNs(),
                identity.listRelayAddresses(),
                this::onVenueRefusal,
                new SharedProbes());
    }

    private VersionedEngine createEngineStage() {
        EventAgent eventStage =
                new EventAgent(channels, options.queueCapacity() / QUEUE_BYTES_PER_EVENT_RECORD, environment.threads());
        addAgent(Stage.EVENTS, eventStage);
        StateContext context = new StateContext(
                channels,
                eventStage,
                storage,
                clock,
                options.replica().versions().max(),
                this::onDigest);
        VenueFeed venueFeed = new VenueFeed(venueStages, identity.createSessionEndpoints());
        EngineAgent agent = addResource(new EngineAgent(context, options.state(), venueFeed, commitLatency));
        addAgent(Stage.ENGINE, agent);
        addAgent(Stage.HISTORY, new HistoryAgent(channels.history(), channels.engine()));
        return agent.getEngine();
    }

    private Replica createSequencerStage() {
        ReplicaContext context = new ReplicaContext(
                getTransport(Stage.SEQUENCER), environment.wallClock(), storage, environment.syncMarker());
        Replica created = addResource(new Replica(
                context,
                identity.toMembership(),
                options.replica(),
                new CommitPublisher(channels.engine().commits, channels.engine().appliedPosition),
                engine.getAppliedIndex()));
        addAgent(Stage.SEQUENCER, new SequencerAgent(created, options.replica(), channels, storage, clock));
        return created;
    }

    private ComparisonAgent createRecoveryAgents() {
        ComparisonAgent comparisons = addResource(new ComparisonAgent(
                getTransport(Stage.ADMIN),
                (transport, endpoint) -> environment
                        .venueProtocols()
                        .selectProtocol(endpoint.protocol())
                        .probeFactory()
                        .createProbe(transport, endpoint),
                channels.sequencer(),
                channels.engine(),
                identity.replicaId(),
                replica,
                engine,
                identity.createSessionEndpoints()));
        addAgent(Stage.ADMIN, comparisons);
        if (identity.configuration().gateway().trustDiskAfterReboot()) {
            addAgent(Stage.ADMIN, new AutomaticJoinAgent(replica, channels.sequencer().tasks, comparisons, clock));
        }
        return comparisons;
    }

    private AdminAgent createAdminStage() {
        AdminOptions adminOptions = new AdminOptions(
                identity.configuration(),
                identity.groupId(),
                identity.replicaId(),
                identity.secret(),
                environment.initialData(),
                this::loadSessions,
                options.state().heap(),
                options.replica().versions().max());
        AdminAgent agent = new AdminAgent(getTransport(Stage.ADMIN), adminOptions, control, directory);
        resources.push(agent::onClose);
        addAgent(Stage.ADMIN, agent);
        addAgent(Stage.ADMIN, channels.admin().progress.createAgent());
        channels.admin().isAdminAcceptFailing = agent::isAcceptFailing;
        channels.admin().isCertificateRefused = environment.isCertificateRefused();
        return agent;
    }

    private List<Integer> loadSessions(LoadSessions.Mode mode) {
        if (mode != LoadSessions.Mode.ADD) {
            return environment.venueProtocols().loadChangedSessions(mode == LoadSessions.Mode.CHECK);
        }
        List<Integer> sessionIds = environment.venueProtocols().loadAddedSessions();
        fixSessionIds.addAllAbsent(sessionIds);
        return sessionIds;
    }

    private void createStrategyStages() {
        for (int index = 0; index < options.strategyStageCount(); index++) {
            StrategyAgent agent = new StrategyAgent(
                    StrategyContext.of(channels),
                    channels.strategies().list().get(index),
                    environment.threads().getTransport(Stage.STRATEGY, index),
                    new AdmissionOptions(
                            options.strategyStageCount(),
                            options.maxInFlightRequests(),
                            Duration.ofMillis(identity.configuration().gateway().maxOrderAgeMs())));
            agents.add(new StageAgent(Stage.STRATEGY, index, addResource(agent)));
        }
        InetSocketAddress address = identity.getBindAddress(ReplicaConfiguration::strategyAddress);
        StrategyAcceptor acceptor = addResource(new StrategyAcceptor(
                getTransport(Stage.ACCEPTOR), address, identity.secret(), options.strategyBuffers(), channels));
        acceptor.setRelay(createRelayStage());
        channels.admin().isStrategyAcceptFailing = acceptor::isAcceptFailing;
        addAgent(Stage.ACCEPTOR, acceptor);
    }

    private Relay createRelayStage() {
        RelayTargets targets = new RelayTargets(
                identity.configuration().getGroup(identity.groupId()),
                identity.replicaId(),
                channels.sequencer(),
                channels.events(),
                venueStages);
        Relay relay = addResource(new Relay(
                directory.redirectConnections(getTransport(Stage.RELAY)),
                targets,
                options.strategyBuffers().receiveCapacity(),
                getWakeup(Stage.RELAY)));
        addAgent(Stage.RELAY, relay);
        return relay;
    }

    private void createLookupStages() {
        for (int index = 0; index < options.strategyStageCount(); index++) {
            MemoryLookups lookups = channels.strategies().list().get(index).lookups;
            agents.add(new StageAgent(Stage.LOOKUP, index, lookups.createAgent(channels.history().diskLookups)));
        }
        for (int index = 0; index < DISK_LOOKUP_STAGES_PER_STRATEGY_STAGE * options.strategyStageCount(); index++) {
            Runnable wakeup = environment.threads().getWakeup(Stage.DISK_LOOKUP, index);
            agents.add(new StageAgent(
                    Stage.DISK_LOOKUP, index, channels.history().diskLookups.createWorker(wakeup)));
        }
    }

    private void createAllocationLinks() {
        AllocationLinks links = addResource(new AllocationLinks(
                directory.redirectConnections(getTransport(Stage.ENGINE)),
                identity.deriveGroupCredential(),
                identity.listPeerGroups(),
                channels.sequencer(),
                channels.engine(),
                engine.getLiveEngine()));
        replica.sharePort(identity::findPeerCredential, links::acceptConnection);
        directory.setMoveListener(links::onReplicaMoved);
        addAgent(Stage.ENGINE, links);
    }

    private void onVenueRefusal(long venueEpoch) {
        channels.sequencer().tasks.execute(() -> replica.onVenueRefusal(venueEpoch));
    }

    private void onDigest(long index, long digest) {
        channels.sequencer().tasks.execute(() -> replica.reportStateDigest(index, digest));
    }

    private TransportContext getTransport(Stage stage) {
        return environment.threads().getTransport(stage, 0);
    }

    private Runnable getWakeup(Stage stage) {
        return environment.threads().getWakeup(stage, 0);
    }

    private void addAgent(Stage stage, Agent agent) {
        agents.add(new StageAgent(stage, 0, agent));
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }
}
