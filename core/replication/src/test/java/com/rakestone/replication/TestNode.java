package com.rakestone.replication;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.Storage;
import com.rakestone.storage.StorageContext;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.memory.SimulatedCrashException;
import com.rakestone.storage.metadata.SyncMarker;
import com.rakestone.transport.Network;
import com.rakestone.transport.TransportContext;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.LangUtil;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/** One simulated host: its disk and sync marker, and the replica process while that runs. */
final class TestNode {
    final int id;
    final String host;
    final MemoryDisk disk = new MemoryDisk();
    final SyncMarker syncMarker;

    /** The highest index that this host has ever synced, by epoch. */
    final TreeMap<Long, Long> syncedIndexes = new TreeMap<>();

    Storage storage;
    Replica replica;
    DigestApplication application;
    boolean isPaused;
    boolean isReplicaThreadBusy;
    boolean isDiskStalled;
    boolean areReadsStalled;
    boolean isExclusionExpected;
    boolean isRebootPlanned;
    Quorum quorum;
    ReplicaOptions options;

    /** The addresses in the configuration of this host. */
    final List<InetSocketAddress> addresses;

    private final TestGroup group;
    private final ReplicaIdentity identity;
    private List<Agent> backgroundAgents;
    private long clockOriginNs;

    TestNode(TestGroup group, int id, InetSocketAddress address) {
        this.group = group;
        this.id = id;
        quorum = group.quorum;
        options = group.options;
        host = address.getHostString();
        addresses = new ArrayList<>(group.addresses);
        addresses.set(id, address);
        identity = new ReplicaIdentity(TestGroup.SECRET.getClusterId(), TestGroup.GROUP_ID, id);
        syncMarker = SyncMarker.inMemory(identity);
        Storage.format(disk, identity, createStorageOptions());
    }

    static Membership createMembership(int groupId, int replicaId) {
        return new Membership(
                TestGroup.SECRET,
                groupId,
                replicaId,
                TestGroup.ADDRESSES.get(replicaId),
                TestGroup.ADDRESSES.subList(0, 3),
                new Quorum(3),
                List.of());
    }

    /** A start has another clock origin, unless the sync marker has a time of the same boot. */
    void start() {
        long newOffsetNs = group.random.nextLong(-1L << 40, 1L << 40);
        long clockOffsetNs = syncMarker.findAppendTimeNs(0).isPresent() ? clockOriginNs : newOffsetNs;
        clockOriginNs = clockOffsetNs;
        NanoClock clock = () -> group.timeNs + clockOffsetNs;
        Network network = group.network.getHost(host);
        TransportContext transport = new TransportContext(network, network.createPoller(), clock, group.random);
        storage = Storage.open(StorageContext.of(disk, clock), identity, createStorageOptions());
        backgroundAgents = storage.getBackgroundAgents();
        // Opening syncs what the previous process wrote.
        recordSyncedPosition();
        application = new DigestApplication(group, id, storage.getSnapshots());
        replica = new Replica(
                new ReplicaContext(transport, clock::nanoTime, storage, syncMarker),
                new Membership(
                        TestGroup.SECRET, TestGroup.GROUP_ID, id, addresses.get(id), addresses, quorum, List.of()),
                options,
                application,
                application.appliedPosition.index());
    }

    void kill() {
        group.network.crashHost(host);
        disk.crashProcess();
        replica = null;
        isPaused = false;
        isDiskStalled = false;
    }

    void losePower() {
        group.network.powerOffHost(host);
        kill();
        disk.losePower(group.random);
        syncMarker.delete();
    }

    void wipeDisk() {
        kill();
        disk.wipe();
    }

    void rollBackDisk(MemoryDisk backup) {
        kill();
        disk.rollBackTo(backup);
    }

    boolean isRunning() {
        return replica != null;
    }

    boolean isActivePrimary() {
        return isRunning() && !isPaused && replica.isPrimary();
    }

    ReplicaStatus getStatus() {
        return replica.getStatus();
    }

    ReplicaRole getRole() {
        return getStatus().role();
    }

    void runReplica() {
        if (isRunning() && !isPaused) {
            replica.getStallMeter().recordSample(TimeUnit.MILLISECONDS.toNanos(1));
            if (isReplicaThreadBusy) {
                return;
            }
            try {
                replica.doWork();
            } catch (ReplicaExcludedException exclusion) {
                if (!isExclusionExpected) {
                    throw exclusion;
                }
                kill();
                return;
            }
            application.reportDigest(replica);
            if (replica.isShutdownComplete()) {
                replica.close();
                kill();
                if (isRebootPlanned) {
                    isRebootPlanned = false;
                    losePower();
                }
            }
        }
    }

    void runStorage() {
        if (!isRunning() || isPaused || isDiskStalled) {
            return;
        }
        try {
            storage.getWriterAgent().doWork();
            recordSyncedPosition();
            for (Agent agent : backgroundAgents) {
                if (!areReadsStalled || !agent.roleName().equals("journal-prefetcher")) {
                    agent.doWork();
                }
            }
        } catch (SimulatedCrashException crash) {
            kill();
        } catch (Exception cause) {
            LangUtil.rethrowUnchecked(cause);
        }
    }

    private void recordSyncedPosition() {
        long syncedIndex = storage.getJournal().getSyncedIndex();
        syncedIndexes.merge(storage.getJournal().getEpochAt(syncedIndex), syncedIndex, Math::max);
    }

    private static StorageOptions createStorageOptions() {
        return StorageOptions.small().archivesDiscarded(true);
    }
}
