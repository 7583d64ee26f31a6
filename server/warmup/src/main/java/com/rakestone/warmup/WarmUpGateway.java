package com.rakestone.warmup;

import com.rakestone.acceptor.FixPortAgent;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.gateway.Gateway;
import com.rakestone.gateway.GatewayEnvironment;
import com.rakestone.gateway.GatewayIdentity;
import com.rakestone.gateway.GatewayOptions;
import com.rakestone.gateway.StageAgent;
import com.rakestone.gateway.StageThreads;
import com.rakestone.gateway.adapters.fix.FixProtocol;
import com.rakestone.gateway.adapters.ouch.OuchProtocol;
import com.rakestone.gateway.adapters.simulated.SimulatedAdapter;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.gateway.session.VenueProtocol;
import com.rakestone.gateway.state.HeapBudget;
import com.rakestone.gateway.state.StateOptions;
import com.rakestone.replication.Replica;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.storage.Storage;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.metadata.SyncMarker;
import com.rakestone.transport.BufferSizes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.agrona.LangUtil;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.SystemEpochNanoClock;
import org.jspecify.annotations.Nullable;

/** One gateway of the warm-up cluster. Its buffers and intervals are small, so that rare branches are compiled too. */
final class WarmUpGateway implements AutoCloseable {
    private static final int KIB = 1024;

    /** The lowest value at which a disk chunk holds a whole event page, as its verification requires. */
    static final int SECTOR_LENGTH = 256;

    static final EventStoreOptions EVENT_STORE_OPTIONS = new EventStoreOptions(4 * KIB, 1024, 16, 256, 64, 4096);

    private static final long FAILURE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long PAUSE_DURATION_NS = 2 * FAILURE_TIMEOUT_NS;

    private final GatewayIdentity identity;
    private final GatewayEnvironment environment;
    private Gateway gateway;
    private List<StageAgent> agents;
    private @Nullable Agent fixPort;
    private long resumeTimeNs = System.nanoTime();

    WarmUpGateway(GatewayIdentity identity, StageThreads threads) {
        this.identity = identity;
        Disk disk = new MemoryDisk(SECTOR_LENGTH);
        VenueProtocol fixProtocol = FixProtocol.create(identity.configuration(), identity.groupId());
        environment = new GatewayEnvironment(
                threads,
                new SystemEpochNanoClock(),
                disk,
                disk,
                SyncMarker.inMemory(identity.toReplicaIdentity()),
                protocol -> switch (protocol) {
                    case SIMULATED -> SimulatedAdapter.PROTOCOL;
                    case FIX -> fixProtocol;
                    case OUCH -> OuchProtocol.create(identity.configuration(), identity.groupId());
                },
                WarmUpMarket::createInitialData,
                List::of,
                () -> false);
        Storage.format(disk, identity.toReplicaIdentity(), createOptions().storage());
        openGateway();
    }

    void runDutyCycle() {
        if (System.nanoTime() - resumeTimeNs < 0) {
            return;
        }
        try {
            for (StageAgent agent : agents) {
                agent.agent().doWork();
            }
            if (fixPort != null) {
                fixPort.doWork();
            }
        } catch (Exception failure) {
            throw new IllegalStateException("warm-up replica " + identity.replicaId() + " failed", failure);
        }
    }

    boolean isPrimary() {
        return callReplica(Replica::isPrimary);
    }

    void pause() {
        resumeTimeNs = System.nanoTime() + PAUSE_DURATION_NS;
    }

    void restart() {
        close();
        openGateway();
    }

    void handOver() {
        callReplica(replica ->
                replica.transferPrimary(Replica.NO_REPLICA, "warm-up").isAccepted());
    }

    @Override
    public void close() {
        if (fixPort != null) {
            fixPort.onClose();
        }
        gateway.close();
    }

    private boolean callReplica(Function<Replica, Boolean> call) {
        CompletableFuture<Boolean> result = gateway.callReplica(call);
        runDutyCycle();
        return result.getNow(false);
    }

    private void openGateway() {
        gateway = Gateway.open(identity, createOptions(), environment);
        agents = gateway.getAgents();
        if (FixPortAgent.isConfigured(identity.configuration(), identity.groupId(), identity.replicaId())) {
            fixPort = gateway.createMergedFixAcceptor(
                    environment.threads().getTransport(Stage.ACCEPTOR, 0), LangUtil::rethrowUnchecked);
        }
    }

    private static GatewayOptions createOptions() {
        StorageOptions storage = StorageOptions.small()
                .maxBatchLength(16 * KIB)
                .tailLength(1024 * KIB)
                .segmentLength(512 * KIB)
                .snapshotBufferLength(64 * KIB)
                .archivesDiscarded(true);
        ReplicaOptions replica = new ReplicaOptions()
                .failureTimeoutNs(FAILURE_TIMEOUT_NS)
                .heartbeatIntervalNs(FAILURE_TIMEOUT_NS / 10)
                .maxUnappliedEntries(1024);
        StateOptions state = new StateOptions(HeapBudget.UNCHECKED, EVENT_STORE_OPTIONS, 4096, 100_000, 0);
        BufferSizes buffers = new BufferSizes(32 * KIB, 32 * KIB);
        return new GatewayOptions(2, 2, 64 * KIB, 512, buffers, buffers, storage, replica, state);
    }
}
