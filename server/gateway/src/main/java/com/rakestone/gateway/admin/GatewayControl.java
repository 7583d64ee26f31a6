package com.rakestone.gateway.admin;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.config.Address;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.recovery.Finding;
import com.rakestone.replication.CommandReply;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The rest of the gateway, as the {@link AdminAgent} sees it. Only the admin thread calls it, and no method blocks. */
public interface GatewayControl {
    /** The most commands that wait for their results at one time. */
    int MAX_PENDING_COMMANDS = 256;

    /** Asks the other stages for their status. It is available in every role. */
    CompletableFuture<ReplicaStatus> collectStatus();

    /**
     * Returns the epoch that this replica leads, once its engine has applied that epoch's first entry. Returns 0 from
     * the moment that the replication thread, which may also call this, stops leading it.
     */
    long getPrimaryEpoch();

    /** Returns the smallest heap that a peer last reported, or {@link Long#MAX_VALUE}. */
    long getMinPeerHeapBytes();

    /** Returns why a replica's heap cannot hold the open orders as detached ones. */
    CompletableFuture<Optional<String>> findDetachShortage();

    /** Returns the engine's reference data, at least as recent as the last returned epoch and command result. */
    ReferenceSnapshot getReferenceData();

    /**
     * Queues one entry frame, header included. Queued entries are journaled in order, and are discarded when, and only
     * when, this replica stops leading {@code epoch}. Returns false if the queue is full.
     */
    boolean offerEntry(long epoch, byte[] frame);

    /** Returns the engine's next command result, or null. */
    @Nullable
    CommandResult pollCommandResult();

    /** Calls {@link com.rakestone.replication.Replica#transferPrimary} on the replication thread. */
    CompletableFuture<CommandReply> transferPrimary(int targetReplicaId, String reason);

    /** Calls {@link com.rakestone.replication.Replica#forceJoin} on the replication thread. */
    CompletableFuture<CommandReply> forceJoin(boolean isDryRun);

    /** Compares the journal with the reachable peers' journals and with the venues. */
    CompletableFuture<List<Finding>> compareJournal();

    /** Calls {@link com.rakestone.replication.Replica#setPeerAddress}. An accepted move completes after its sync. */
    CompletableFuture<CommandReply> setPeerAddress(int peerId, Address address);

    /** Calls {@link com.rakestone.replication.Replica#changeVoters} on the replication thread. */
    CompletableFuture<CommandReply> changeVoters(int voterCount);

    /** Calls {@link com.rakestone.replication.Replica#prepareReboot} on the replication thread. */
    CompletableFuture<CommandReply> prepareReboot();

    /** Calls {@link com.rakestone.replication.Replica#archiveJournal} on the replication thread. */
    CompletableFuture<CommandReply> archiveJournal(long index);
}
