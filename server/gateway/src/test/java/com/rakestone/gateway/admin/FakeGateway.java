package com.rakestone.gateway.admin;

import com.rakestone.admin.status.JournalStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.ReplicationStatus;
import com.rakestone.config.Address;
import com.rakestone.engine.Engine;
import com.rakestone.engine.EntryFormatter;
import com.rakestone.engine.api.AcceptedLogon;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.DecodedOutput;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.EventStoreContext;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.gateway.recovery.Finding;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.replication.CommandReply;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/** A real engine behind a short entry queue, in place of replication. */
final class FakeGateway implements GatewayControl, DecodedOutput {
    private static final int QUEUE_CAPACITY = 4;

    final Engine engine;
    final List<String> replicaCalls = new ArrayList<>();
    String lastEntry = "";
    Optional<String> detachShortage = Optional.empty();
    long minPeerHeapBytes = Long.MAX_VALUE;
    CommandReply replicaReply = new CommandReply(true, "accepted");
    private final Queue<byte[]> entries = new ArrayDeque<>();
    private final Queue<CommandResult> results = new ArrayDeque<>();
    private ReferenceSnapshot referenceData = ReferenceSnapshot.EMPTY;
    private long primaryEpoch;

    FakeGateway(NanoClock clock) {
        Disk disk = new MemoryDisk();
        engine = new Engine(
                Capacities.MINIMAL,
                EventStore.openEmpty(new EventStoreContext(disk, disk::delete, clock, EventStoreOptions.small())),
                this);
    }

    /** Loses the queued entries, as a failover does. */
    void changeEpoch(long epoch) {
        primaryEpoch = epoch;
        entries.clear();
    }

    void applyNextEntry() {
        byte[] frame = entries.poll();
        if (frame != null) {
            lastEntry = EntryFormatter.formatEntry(new UnsafeBuffer(frame), 0);
            engine.beginBatch(primaryEpoch, 0, 0);
            engine.applyEntries(engine.getAppliedIndex() + 1, frame, 0, frame.length);
        }
    }

    @Override
    public CompletableFuture<ReplicaStatus> collectStatus() {
        ReplicaStatus.Role role = primaryEpoch == 0 ? ReplicaStatus.Role.RECOVERING : ReplicaStatus.Role.PRIMARY;
        return CompletableFuture.completedFuture(new ReplicaStatus(
                0,
                role,
                primaryEpoch,
                "",
                new JournalStatus(0, 0, 0, 0),
                Optional.of(engine.getSummary()),
                List.of(),
                List.of(),
                ReplicationStatus.UNKNOWN,
                List.of()));
    }

    @Override
    public long getPrimaryEpoch() {
        return primaryEpoch;
    }

    @Override
    public long getMinPeerHeapBytes() {
        return minPeerHeapBytes;
    }

    @Override
    public CompletableFuture<Optional<String>> findDetachShortage() {
        return CompletableFuture.completedFuture(detachShortage);
    }

    @Override
    public ReferenceSnapshot getReferenceData() {
        return referenceData;
    }

    @Override
    public boolean offerEntry(long epoch, byte[] frame) {
        return entries.size() < QUEUE_CAPACITY && entries.add(frame);
    }

    @Override
    public CommandResult pollCommandResult() {
        return results.poll();
    }

    @Override
    public CompletableFuture<CommandReply> transferPrimary(int targetReplicaId, String reason) {
        replicaCalls.add("transferPrimary " + targetReplicaId + " " + reason);
        return CompletableFuture.completedFuture(replicaReply);
    }

    @Override
    public CompletableFuture<CommandReply> forceJoin(boolean isDryRun) {
        replicaCalls.add("forceJoin isDryRun=" + isDryRun);
        return CompletableFuture.completedFuture(replicaReply);
    }

    @Override
    public CompletableFuture<List<Finding>> compareJournal() {
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<CommandReply> changeVoters(int voterCount) {
        replicaCalls.add("changeVoters " + voterCount);
        return CompletableFuture.completedFuture(replicaReply);
    }

    @Override
    public CompletableFuture<CommandReply> prepareReboot() {
        return CompletableFuture.completedFuture(replicaReply);
    }

    @Override
    public CompletableFuture<CommandReply> archiveJournal(long index) {
        return CompletableFuture.completedFuture(replicaReply);
    }

    @Override
    public CompletableFuture<CommandReply> setPeerAddress(int peerId, Address address) {
        replicaCalls.add("setPeerAddress " + peerId + " " + address);
        return CompletableFuture.completedFuture(replicaReply);
    }

    @Override
    public void onCommandResult(CommandResult result) {
        results.add(result);
    }

    @Override
    public void onEvent(int strategyId, Event event) {}

    @Override
    public void onLogonAccepted(AcceptedLogon logon) {}

    @Override
    public void onImageFrame(long connectionToken, DirectBuffer buffer, int frameOffset, int frameLength) {}

    @Override
    public void onLogout(long connectionToken, int strategyId, LogoutReason reason, String detail) {}

    @Override
    public void onSessionReconciled(int sessionId, long epoch, long logonNumber, long lastRequestNumber) {}

    @Override
    public void onReferenceDataChanged(ReferenceSnapshot changed) {
        referenceData = changed;
    }

    @Override
    public void onSnapshotRequested() {}

    @Override
    public void onAlarm(Alarm alarm) {}
}
