package com.rakestone.gateway;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.config.Address;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.admin.GatewayControl;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.gateway.recovery.ComparisonAgent;
import com.rakestone.gateway.recovery.Finding;
import com.rakestone.gateway.session.VenueStages;
import com.rakestone.replication.CommandReply;
import com.rakestone.replication.Replica;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the admin stage through the pipeline's queues, so that it touches no other stage's state. */
final class PipelineControl implements GatewayControl {
    /** The sessions log on again after this time if the handover fails. */
    private static final Duration TRANSFER_PAUSE = Duration.ofMillis(700);

    private final StageChannels channels;
    private final VenueStages venueStages;
    private final Replica replica;
    private final StatusCollector statusCollector;
    private final ComparisonAgent comparisons;

    PipelineControl(
            StageChannels channels,
            VenueStages venueStages,
            Replica replica,
            StatusCollector statusCollector,
            ComparisonAgent comparisons) {
        this.comparisons = comparisons;
        this.channels = channels;
        this.venueStages = venueStages;
        this.replica = replica;
        this.statusCollector = statusCollector;
    }

    @Override
    public CompletableFuture<ReplicaStatus> collectStatus() {
        // A client probes the role before every command, so a kill would otherwise wait for the admin thread's poll
        // timeout.
        CompletableFuture<ReplicaStatus> status = statusCollector.collectStatus();
        var unused = status.thenRun(channels.admin().wakeup);
        return status;
    }

    @Override
    public long getPrimaryEpoch() {
        return channels.events().adminEpoch;
    }

    @Override
    public long getMinPeerHeapBytes() {
        return replica.getMinPeerHeapBytes();
    }

    @Override
    public CompletableFuture<Optional<String>> findDetachShortage() {
        return statusCollector.findDetachShortage();
    }

    @Override
    public ReferenceSnapshot getReferenceData() {
        return channels.events().referenceData;
    }

    @Override
    public boolean offerEntry(long epoch, byte[] frame) {
        ChunkQueue entries = channels.sequencer().adminEntries;
        entries.setEpoch(epoch);
        if (!entries.hasCapacity()) {
            return false;
        }
        entries.getBuffer().putBytes(entries.claim(frame.length), frame);
        entries.publish();
        return true;
    }

    @Override
    public @Nullable CommandResult pollCommandResult() {
        // The admin agent calls this in every duty cycle, so an entry that overflowed the queue is published here.
        channels.sequencer().adminEntries.publish();
        return channels.admin().commandResults.poll();
    }

    @Override
    public CompletableFuture<CommandReply> transferPrimary(int targetReplicaId, String reason) {
        return callReplica(target -> target.canTransferPrimary(targetReplicaId))
                .thenCompose(canTransfer -> canTransfer
                        ? venueStages.logOutSessions(TRANSFER_PAUSE)
                        : CompletableFuture.completedFuture(null))
                .thenCompose(unused -> callReplica(target -> target.transferPrimary(targetReplicaId, reason)));
    }

    @Override
    public CompletableFuture<CommandReply> changeVoters(int voterCount) {
        return callReplica(target -> target.changeVoters(voterCount));
    }

    @Override
    public CompletableFuture<CommandReply> prepareReboot() {
        return callReplica(Replica::prepareReboot);
    }

    @Override
    public CompletableFuture<CommandReply> forceJoin(boolean isDryRun) {
        return callReplica(target -> target.forceJoin(isDryRun));
    }

    @Override
    public CompletableFuture<CommandReply> setPeerAddress(int peerId, Address address) {
        record Move(CommandReply reply, CompletableFuture<Void> sync) {}
        InetSocketAddress socketAddress = address.toSocketAddress();
        return callReplica(target -> new Move(target.setPeerAddress(peerId, socketAddress), target.getMembersSync()))
                .thenCompose(move -> move.reply().isAccepted()
                        ? move.sync().thenApply(unused -> move.reply())
                        : CompletableFuture.completedFuture(move.reply()));
    }

    @Override
    public CompletableFuture<List<Finding>> compareJournal() {
        return comparisons.compareJournal();
    }

    @Override
    public CompletableFuture<CommandReply> archiveJournal(long index) {
        return callReplica(target -> target.archiveJournal(index));
    }

    <T> CompletableFuture<T> callReplica(Function<Replica, T> call) {
        return channels.sequencer().tasks.submitCall(() -> call.apply(replica));
    }
}
