package com.rakestone.gateway;

import com.rakestone.acceptor.FixPortAgent;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.config.GatewaySettings;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.NodeTls;
import com.rakestone.config.NodeTuning;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.gateway.admin.InitialData;
import com.rakestone.gateway.monitoring.CertificateMonitor;
import com.rakestone.gateway.monitoring.MonitoringServer;
import com.rakestone.gateway.session.VenueProtocolSelector;
import com.rakestone.replication.Replica;
import com.rakestone.storage.Storage;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.metadata.SyncMarker;
import com.rakestone.storage.snapshot.SnapshotRejectedException;
import com.rakestone.transport.boringssl.BoringSsl;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.agrona.CloseHelper;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.SystemEpochNanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link Gateway} on real threads, sockets and files. */
public final class GatewayProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayProcess.class);
    private static final long SHUTDOWN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
    private static final long LOGOUT_TIMEOUT_MS = 500;
    private static final long CATCH_UP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);
    private static final long CATCH_UP_POLL_INTERVAL_MS = 20;
    private static final Duration LIVENESS_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration ARCHIVE_OPEN_TIMEOUT = Duration.ofSeconds(1);

    private final Gateway gateway;
    private final GatewayThreads threads;
    private final MonitoringServer monitoring;
    private final GatewayIdentity identity;
    private final CommitPositionRecorder commitPositions;
    private final StallSampler stallSampler;

    /** Completes with the exception that stopped a stage, or empty after {@link #close}. */
    private final CompletableFuture<Optional<Throwable>> termination = new CompletableFuture<>();

    private @Nullable Watchdog watchdog;
    private @Nullable FixPortThreads fixThreads;
    private BooleanSupplier isReplaceableAcceptor = () -> false;
    private boolean isClosed;

    private GatewayProcess(
            GatewayIdentity identity, Gateway gateway, GatewayThreads threads, MonitoringServer monitoring, Disk disk) {
        this.identity = identity;
        this.gateway = gateway;
        commitPositions = new CommitPositionRecorder(disk, () -> gateway.callReplica(Replica::getSyncedCommitPosition));
        stallSampler = new StallSampler(
                gateway.getReplica().getStallMeter(), gateway.getChannels().strategies()::hasResponsiveStrategy);
        this.monitoring = monitoring;
        this.threads = threads;
    }

    /** Creates the data directory of a replica of a new group. Refuses a directory that already holds data. */
    public static void format(ClusterConfiguration configuration, int groupId, int replicaId) {
        GatewayIdentity identity = loadIdentity(configuration, groupId, replicaId);
        Storage.format(
                FileSystemDisk.create(identity.getReplica().dataDirectory()),
                identity.toReplicaIdentity(),
                GatewayOptions.create(identity).storage());
    }

    /** {@code loadListener} runs when the latest snapshot is loaded, just before the replay begins. */
    public static GatewayProcess start(
            ClusterConfiguration configuration,
            int groupId,
            int replicaId,
            VenueProtocolSelector venueProtocols,
            Runnable loadListener) {
        GatewayIdentity identity = loadIdentity(configuration, groupId, replicaId);
        KeyedTable.setHashSeed(new SecureRandom().nextLong());
        try {
            return tryStart(identity, venueProtocols, loadListener, true);
        } catch (SnapshotRejectedException rejection) {
            LOG.warn("Starting again, because the latest snapshot is unusable: {}", rejection.getMessage());
            return tryStart(identity, venueProtocols, loadListener, false);
        }
    }

    private static GatewayProcess tryStart(
            GatewayIdentity identity,
            VenueProtocolSelector venueProtocols,
            Runnable loadListener,
            boolean isVerificationConcurrent) {
        ClusterConfiguration configuration = identity.configuration();
        int groupId = identity.groupId();
        int replicaId = identity.replicaId();
        NodeTls tls = new NodeTls(
                configuration,
                NodeTls.Node.ofGateway(configuration, groupId, replicaId),
                identity.listPeerAddresses(),
                BoringSsl.PROVIDER,
                LOG::warn);
        GatewayThreads threads = new GatewayThreads(identity, tls);
        CertificateMonitor certificates = new CertificateMonitor(tls, listFixVenues(configuration, groupId));
        Gateway gateway = null;
        MonitoringServer monitoring = null;
        try {
            GatewayEnvironment environment = openEnvironment(identity, threads, venueProtocols, certificates);
            GatewayOptions options = GatewayOptions.create(identity);
            if (isVerificationConcurrent) {
                options.storage().verificationExecutor(task -> threads.startBackgroundThread("verifier", task));
            }
            gateway = threads.callOnOwnCpu(() -> Gateway.open(identity, options, environment));
            loadListener.run();
            monitoring =
                    MonitoringServer.bindPort(gateway.createMonitoringOptions(LIVENESS_TIMEOUT, tls, certificates));
            GatewayProcess process = new GatewayProcess(identity, gateway, threads, monitoring, environment.disk());
            process.stallSampler.start();
            threads.start(gateway.getAgents(), gateway.getChannels(), process::onStageFailure);
            // Last, so that loading its classes does not delay a restarted replica's recovery.
            monitoring.startServing();
            process.commitPositions.start();
            if (FixPortAgent.isConfigured(configuration, groupId, replicaId)) {
                process.startFixAcceptor(tls);
            }
            process.ensureWatchdog(configuration);
            return process;
        } catch (RuntimeException failure) {
            CloseHelper.closeAll(failure::addSuppressed, threads, gateway, monitoring);
            throw failure;
        }
    }

    /**
     * Blocks until the gateway is closed.
     *
     * @throws IllegalStateException if a stage failed; the gateway is then closed
     */
    public void awaitTermination() {
        Optional<Throwable> failure = termination.join();
        if (failure.isPresent()) {
            close();
            throw new IllegalStateException("the gateway stopped: " + failure.get(), failure.get());
        }
    }

    /** Blocks until this replica has caught up with a primary, for at most 30 seconds. */
    public void awaitCatchUp() {
        try {
            awaitReplica(
                    replica -> replica.getStatus().isCaughtUp(),
                    CATCH_UP_POLL_INTERVAL_MS,
                    System.nanoTime() + CATCH_UP_TIMEOUT_NS);
            LOG.info("This replica has caught up");
        } catch (ExecutionException | TimeoutException failure) {
            LOG.info("This replica has not caught up yet");
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
        }
    }

    /** Any thread may call it. */
    public boolean isPrimary() {
        return gateway.getChannels().engine().servingEpoch != 0;
    }

    /** Any thread may call it. */
    public long getAppliedIndex() {
        return gateway.getChannels().engine().appliedPosition.getIndex();
    }

    /** Hands over if this replica is the primary, syncs the journal, and stops. */
    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        // First, so that its clients move to another replica during the handover.
        CloseHelper.close(fixThreads);
        if (!termination.isDone()) {
            leaveGroup();
        }
        CloseHelper.closeAll(
                failure -> LOG.warn("A resource failed to close", failure),
                watchdog,
                stallSampler,
                commitPositions,
                threads,
                gateway,
                monitoring);
        termination.complete(Optional.empty());
    }

    private synchronized void startFixAcceptor(NodeTls tls) {
        fixThreads = new FixPortThreads(gateway, identity, tls);
        isReplaceableAcceptor = fixThreads::isReplaceable;
        fixThreads.start(this::onStageFailure);
    }

    /** Starts the watchdog if {@code configuration} needs one. Without {@code watchdog_timeout_ms}, only a freeze is a stall. */
    public synchronized void ensureWatchdog(ClusterConfiguration configuration) {
        if (watchdog != null || isClosed || !configuration.hasWatchdog(identity.groupId())) {
            return;
        }
        NodeTuning tuning = identity.getTuning();
        Duration stallTimeout = Duration.ofMillis(tuning.settings().watchdogTimeoutMs());
        BooleanSupplier isReplaceablePrimary = new ReplaceablePrimary(
                this::isPrimary, () -> gateway.callReplica(Replica::getStatus), System::nanoTime);
        BooleanSupplier holdsFixPort = isReplaceableAcceptor;
        watchdog = new Watchdog(
                ProcessHandle.current().pid(),
                stallTimeout.isZero() ? tuning.getFreezeTimeout() : stallTimeout,
                !stallTimeout.isZero(),
                gateway.getChannels().venues().watchdogProgress(),
                () -> isReplaceablePrimary.getAsBoolean() || (!isPrimary() && holdsFixPort.getAsBoolean()));
    }

    private void onStageFailure(Throwable failure) {
        LOG.error(
                "Thread {} failed, so this replica stops",
                Thread.currentThread().getName(),
                failure);
        gateway.recordFailure(failure);
        termination.complete(Optional.of(failure));
    }

    private void leaveGroup() {
        long deadlineNs = System.nanoTime() + SHUTDOWN_TIMEOUT_NS;
        try {
            // A stalled venue stage must not prevent the clean stop.
            gateway.logOutSessions()
                    .completeOnTimeout(null, LOGOUT_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .get();
            callReplica(
                    replica -> {
                        replica.beginShutdown();
                        return true;
                    },
                    deadlineNs);
            awaitReplica(Replica::isShutdownComplete, 1, deadlineNs);
        } catch (ExecutionException | TimeoutException failure) {
            LOG.warn("The clean stop did not complete, so the next start recovers as after a crash", failure);
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
        }
    }

    private void awaitReplica(Function<Replica, Boolean> condition, long pollIntervalMs, long deadlineNs)
            throws InterruptedException, ExecutionException, TimeoutException {
        while (!callReplica(condition, deadlineNs)) {
            Thread.sleep(pollIntervalMs);
        }
    }

    private boolean callReplica(Function<Replica, Boolean> call, long deadlineNs)
            throws InterruptedException, ExecutionException, TimeoutException {
        return gateway.callReplica(call).get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private static List<FixVenueSettings> listFixVenues(ClusterConfiguration configuration, int groupId) {
        return configuration.getSessionsOfGroup(groupId).stream()
                .map(session -> configuration.getVenue(session.venue()))
                .filter(VenueConfiguration::isFix)
                .map(VenueConfiguration::getFix)
                .toList();
    }

    private static GatewayIdentity loadIdentity(ClusterConfiguration configuration, int groupId, int replicaId) {

        return new GatewayIdentity(
                configuration, new KeyDirectory(configuration).loadClusterSecret(), groupId, replicaId);
    }

    private static void startArchiveOpener(Runnable task) {
        Thread thread = new Thread(task, "archive-opener");
        thread.setDaemon(true);
        thread.start();
    }

    private static GatewayEnvironment openEnvironment(
            GatewayIdentity identity,
            GatewayThreads threads,
            VenueProtocolSelector venueProtocols,
            CertificateMonitor certificates) {
        GatewaySettings settings = identity.configuration().gateway();
        Disk disk = FileSystemDisk.create(identity.getReplica().dataDirectory());
        Disk archiveDisk = settings.findArchiveDirectory(identity.groupId(), identity.replicaId())
                .<Disk>map(directory -> FileSystemDisk.createInBackground(
                        directory, ARCHIVE_OPEN_TIMEOUT, GatewayProcess::startArchiveOpener))
                .orElse(disk);
        SyncMarker syncMarker = SyncMarker.openForDisk(disk, settings.witnessDirectory(), identity.toReplicaIdentity());
        EpochNanoClock wallClock = new SystemEpochNanoClock();
        return new GatewayEnvironment(
                threads,
                wallClock,
                disk,
                archiveDisk,
                syncMarker,
                venueProtocols,
                () -> InitialData.read(identity.configuration(), wallClock),
                certificates::getAlarms,
                certificates::isCertificateRefused);
    }
}
