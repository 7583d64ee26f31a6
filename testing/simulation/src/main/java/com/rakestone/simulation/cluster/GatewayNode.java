package com.rakestone.simulation.cluster;

import com.rakestone.acceptor.FixPortAgent;
import com.rakestone.config.InvalidInputException;
import com.rakestone.engine.Engine;
import com.rakestone.engine.api.UnsupportedJournalException;
import com.rakestone.gateway.Backup;
import com.rakestone.gateway.Gateway;
import com.rakestone.gateway.GatewayEnvironment;
import com.rakestone.gateway.GatewayIdentity;
import com.rakestone.gateway.GatewayOptions;
import com.rakestone.gateway.StageAgent;
import com.rakestone.gateway.StageThreads;
import com.rakestone.gateway.adapters.fix.FixProtocol;
import com.rakestone.gateway.adapters.ouch.OuchProtocol;
import com.rakestone.gateway.adapters.simulated.SimulatedAdapter;
import com.rakestone.gateway.admin.InitialData;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.protocol.VersionRange;
import com.rakestone.replication.Replica;
import com.rakestone.storage.Storage;
import com.rakestone.storage.journal.ContiguousJournal;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.memory.SimulatedCrashException;
import com.rakestone.storage.metadata.SyncMarker;
import com.rakestone.storage.snapshot.Snapshot;
import com.rakestone.transport.Poller;
import com.rakestone.transport.TransportContext;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.agrona.LangUtil;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway's host. Like a service manager, it restarts a process that exits by itself. */
public final class GatewayNode extends Node {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayNode.class);
    private static final long RESTART_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(60);
    private static final long NO_RESTART = Long.MAX_VALUE;
    private static final long MAX_CLOCK_ORIGIN_NS = 1L << 50;

    private final GatewayDisk disk;
    private final SyncMarker syncMarker;
    private long clockOriginNs;
    private final Set<Stage> stalledStages = EnumSet.noneOf(Stage.class);
    private GatewayIdentity identity;
    private boolean isReplaced;
    private @Nullable Gateway gateway;
    private @Nullable Poller poller;
    private @Nullable Agent fixAcceptor;
    private List<StageAgent> agents = List.of();
    private VersionRange versions;
    private boolean isBuildReplaced;
    private long wallClockOffsetNs;
    private long restartTimeNs = NO_RESTART;

    GatewayNode(SimulatedCluster cluster, String host, GatewayIdentity identity) {
        super(cluster, host);
        this.identity = identity;
        versions = cluster.getOptions().versions;
        disk = new GatewayDisk(batch -> cluster.notifyListeners(listener -> listener.onBatchSynced(this, batch)));
        syncMarker = SyncMarker.inMemory(identity.toReplicaIdentity());
        Storage.format(
                disk.getFiles(),
                identity.toReplicaIdentity(),
                cluster.getOptions().createGatewayOptions(identity).storage());
    }

    public GatewayIdentity getIdentity() {
        return identity;
    }

    public int getGroupId() {
        return identity.groupId();
    }

    public boolean isLearner() {
        return identity.configuration().getGroup(identity.groupId()).isLearner(identity.replicaId());
    }

    public GatewayDisk getDisk() {
        return disk;
    }

    /** Requires {@link #isRunning}. */
    public Replica getReplica() {
        return Objects.requireNonNull(gateway).getReplica();
    }

    /** Requires {@link #isRunning}. */
    public Engine getEngine() {
        return Objects.requireNonNull(gateway).getEngine();
    }

    @Override
    public boolean isRunning() {
        return gateway != null;
    }

    /** Returns the epoch that the process leads as far as it knows, or 0. */
    public long getPrimaryEpoch() {
        return isRunning() ? getReplica().getPrimaryEpoch() : 0;
    }

    /** Does what SIGTERM does. Requires {@link #isRunning}. */
    public void beginCleanStop() {
        Gateway stopping = Objects.requireNonNull(gateway);
        var unused = stopping.logOutSessions().thenRun(stopping.getReplica()::beginShutdown);
    }

    /** Also loses the sync marker and some unsynced writes. */
    @Override
    public void losePower() {
        super.losePower();
        disk.getFiles().losePower(cluster.getRandom());
        syncMarker.delete();
    }

    /** Does what {@code backup} does on this host. */
    Backup writeBackup(Snapshot snapshot) {
        return writeBackup(snapshot, snapshot.position().index());
    }

    /** Does what {@code promote} does first, on the host of a stopped learner. */
    public Backup writeLearnerBackup() {
        Snapshot snapshot = Backup.findSnapshot(disk.getFiles(), 0).orElse(null);
        ContiguousJournal tail = new ContiguousJournal(disk.getFiles(), disk.getFiles(), Backup.getPosition(snapshot));
        return writeBackup(snapshot, tail.getLastPosition().index());
    }

    private Backup writeBackup(@Nullable Snapshot snapshot, long lastIndex) {
        return Backup.writeBackup(
                new MemoryDisk(),
                new Backup.ReplicaDisks(disk.getFiles(), disk.getFiles()),
                snapshot,
                lastIndex,
                identity.toReplicaIdentity(),
                cluster.getOptions().createGatewayOptions(identity).state().eventStore());
    }

    /** Loses the power and the disk, and then does what {@code restore} does on this host. */
    public void restoreBackup(Backup backup) {
        losePower();
        disk.getFiles().wipe();
        backup.restoreReplica(
                new Backup.ReplicaDisks(disk.getFiles(), disk.getFiles()),
                identity.toReplicaIdentity(),
                cluster.getOptions().createGatewayOptions(identity).storage(),
                Instant.EPOCH.plusNanos(cluster.getWallClockTimeNs() + wallClockOffsetNs));
    }

    /** A stalled stage's thread does not run, while the process's other threads do. */
    public void setStageStalled(Stage stage, boolean isStalled) {
        if (isStalled) {
            stalledStages.add(stage);
        } else {
            stalledStages.remove(stage);
        }
    }

    /** Stalls one of the stage's threads until the process ends. */
    public void stallStageInstance(Stage stage, int instanceIndex) {
        agents = agents.stream()
                .filter(agent -> agent.stage() != stage || agent.instanceIndex() != instanceIndex)
                .toList();
    }

    /** Installs a build that supports {@code versions}, for the next start. A later version changes no rule. */
    public void installBuild(VersionRange versions) {
        this.versions = versions;
        isBuildReplaced = true;
    }

    public long getWallClockTimeNs() {
        return cluster.getWallClockTimeNs() + wallClockOffsetNs;
    }

    public void setWallClockOffset(Duration offset) {
        wallClockOffsetNs = offset.toNanos();
    }

    /** Another host has taken this replica ID. This one keeps its configuration file. */
    void markReplaced() {
        isReplaced = true;
    }

    String describeState() {
        return isRunning()
                ? this + ": " + getReplica().getStatus() + " " + getEngine().getSummary()
                : this + ": not running";
    }

    @Override
    void startProcess() {
        if (!isReplaced) {
            identity = new GatewayIdentity(
                    cluster.getConfiguration(), identity.secret(), identity.groupId(), identity.replicaId());
        }
        disk.onProcessStart();
        restartTimeNs = NO_RESTART;
        try {
            GatewayOptions options = cluster.getOptions().createGatewayOptions(identity);
            options.replica().versions(versions);
            GatewayEnvironment environment = createEnvironment();
            gateway = Gateway.open(identity, options, environment);
            if (FixPortAgent.isConfigured(identity.configuration(), identity.groupId(), identity.replicaId())) {
                fixAcceptor = gateway.createMergedFixAcceptor(
                        environment.threads().getTransport(Stage.ACCEPTOR, 0), LangUtil::rethrowUnchecked);
            }
            agents = gateway.getAgents().stream()
                    .sorted(Comparator.comparing(StageAgent::stage))
                    .toList();
        } catch (RuntimeException failure) {
            handleFailure(failure);
        }
    }

    @Override
    void discardProcess() {
        disk.getFiles().crashProcess();
        gateway = null;
        fixAcceptor = null;
        agents = List.of();
        restartTimeNs = NO_RESTART;
    }

    @Override
    int runStep() {
        if (cluster.getTimeNs() >= restartTimeNs) {
            start();
        }
        if (isRunning() && getReplica().isShutdownComplete()) {
            exitProcess();
        }
        try {
            return runAgents();
        } catch (Exception failure) {
            handleFailure(failure);
            return 0;
        }
    }

    private int runAgents() throws Exception {
        double skipProbability = cluster.getOptions().threadSkipProbability;
        boolean isDiskReady = disk.pollReadiness(cluster.getTimeNs());
        if (isRunning()) {
            getReplica()
                    .getStallMeter()
                    .recordSample(Math.max(SimulatedCluster.MAX_IDLE_STEP_NS, cluster.getOptions().busyStepNs));
        }
        int workCount = 0;
        if (poller != null) {
            poller.poll();
        }
        for (StageAgent agent : agents) {
            boolean isBlocked = stalledStages.contains(agent.stage())
                    || (!isDiskReady && GatewayDisk.BLOCKING_STAGES.contains(agent.stage()));
            if (!isBlocked && (skipProbability == 0 || cluster.getRandom().nextDouble() >= skipProbability)) {
                workCount += agent.agent().doWork();
            }
        }
        return workCount + (fixAcceptor == null ? 0 : fixAcceptor.doWork());
    }

    private void handleFailure(Exception failure) {
        boolean isExpected = (isBuildReplaced && failure instanceof UnsupportedJournalException)
                || (isReplaced
                        && String.valueOf(failure.getMessage())
                                .matches(".*(another process has replaced it|has moved to another site).*"));
        Throwable cause = isExpected ? failure : disk.findInjectedCause(failure);
        if (cause == null) {
            throw new AssertionError("UNEXPECTED_EXCEPTION: " + this + " threw " + failure, failure);
        }
        LOG.info("{} stops: {}", this, cause.getMessage());
        cluster.notifyListeners(listener -> listener.onGatewayFailed(this, cause));
        if (cause instanceof SimulatedCrashException && disk.isCrashPowerLoss()) {
            losePower();
        } else if (cause instanceof SimulatedCrashException) {
            kill();
        } else if (gateway != null) {
            gateway.recordFailure(failure);
        }
        exitProcess();
        if (failure instanceof InvalidInputException) {
            restartTimeNs = NO_RESTART;
        }
    }

    private void exitProcess() {
        disk.getFiles().cancelScheduledFaults();
        CloseHelper.close(gateway);
        kill();
        restartTimeNs = cluster.getTimeNs() + RESTART_DELAY_NS;
    }

    /** A start has another origin of the monotonic clock, unless the sync marker has a time of the same boot. */
    private GatewayEnvironment createEnvironment() {
        long newOriginNs = cluster.getRandom().nextLong(-MAX_CLOCK_ORIGIN_NS, MAX_CLOCK_ORIGIN_NS);
        long originNs = syncMarker.findAppendTimeNs(0).isPresent() ? clockOriginNs : newOriginNs;
        clockOriginNs = originNs;
        TransportContext common = createTransport();
        poller = common.poller();
        TransportContext transport = new TransportContext(
                common.network(), common.poller(), () -> cluster.getTimeNs() + originNs, common.random());
        return new GatewayEnvironment(
                new PolledThreads(transport),
                this::getWallClockTimeNs,
                disk.getFiles(),
                disk.getFiles(),
                syncMarker,
                protocol -> switch (protocol) {
                    case SIMULATED -> SimulatedAdapter.PROTOCOL;
                    case OUCH -> OuchProtocol.create(cluster.getConfiguration(), getGroupId());
                    case FIX -> FixProtocol.create(cluster.getConfiguration(), getGroupId());
                },
                () -> new InitialData(
                        cluster.getSymbols(),
                        cluster.getInitialLimits(),
                        ClusterOptions.FIRST_TRADING_DAY,
                        cluster.getOptions().addedGroupIds),
                List::of,
                () -> false);
    }

    /** Every stage is polled in every step, so none needs a wakeup. */
    private record PolledThreads(TransportContext transport) implements StageThreads {
        @Override
        public TransportContext getTransport(Stage stage, int instanceIndex) {
            return transport;
        }

        @Override
        public Runnable getWakeup(Stage stage, int instanceIndex) {
            return () -> {};
        }
    }
}
