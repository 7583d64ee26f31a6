package com.rakestone.gateway.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.rakestone.admin.AdminReply;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.Engine;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.engine.api.Topology;
import com.rakestone.gateway.pipeline.TaskQueue;
import com.rakestone.gateway.recovery.Finding;
import com.rakestone.gateway.state.HeapBudget;
import com.rakestone.replication.CommandReply;
import com.rakestone.replication.Quorum;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers authorized requests. */
final class AdminRequestHandler {
    private static final Logger LOG = LoggerFactory.getLogger(AdminRequestHandler.class);

    /** Requests of closed connections stay in the queues of a stalled stage. */
    private static final int MAX_PENDING_STATUS_REQUESTS = 256;

    private final Semaphore statusPermits = new Semaphore(MAX_PENDING_STATUS_REQUESTS);
    private final AdminOptions options;
    private final GatewayControl control;
    private final CommandSubmitter submitter;
    private final GroupBootstrap bootstrap;
    private final VoterChanges voterChanges;
    private final List<Topology.Session> configuredSessions;
    /** The admin thread polls at short intervals, and nothing here is urgent. */
    private final TaskQueue continuations = new TaskQueue(() -> {});

    AdminRequestHandler(
            AdminOptions options, GatewayControl control, CommandSubmitter submitter, GroupBootstrap bootstrap) {
        this.options = options;
        this.control = control;
        this.submitter = submitter;
        this.bootstrap = bootstrap;
        voterChanges = new VoterChanges(control, submitter);
        configuredSessions = options.createGroupCommands().buildTopology().sessions();
    }

    CompletableFuture<AdminReply> handleRequest(AdminRequest request, KeyIdentity key) {
        if (request instanceof AdminRequest.Execute execute) {
            if (execute.command() instanceof Command.ActivateVersion activate) {
                return activateVersion(activate.version(), () -> executeCommand(execute, key));
            }
            if (execute.command() instanceof Command.DetachSessions) {
                return control.findDetachShortage()
                        .thenComposeAsync(
                                shortage -> shortage.filter(unused -> submitter.isPrimary())
                                        .map(refusal -> completedFuture(AdminReply.ofRefusal(refusal)))
                                        .orElseGet(() -> executeCommand(execute, key)),
                                continuations);
            }
            return executeCommand(execute, key);
        } else if (request instanceof AdminRequest.TransferPrimary transfer) {
            return transferPrimary(transfer, key);
        } else if (request instanceof AdminRequest.ChangeVoters change) {
            return changeVoters(change, key);
        } else if (request instanceof AdminRequest.PrepareReboot reboot) {
            LOG.info("Planned reboot {}", describeOrigin(reboot.origin(), key));
            return control.prepareReboot().thenApply(reply -> toAdminReply(reply, Outcome.DONE));
        } else if (request instanceof AdminRequest.ForceJoin forceJoin) {
            return forceJoin(forceJoin, key);
        } else if (request instanceof AdminRequest.CompareJournal) {
            return control.compareJournal()
                    .thenApply(findings -> AdminReply.ofMessage(
                            Outcome.DONE,
                            findings.stream().map(Finding::toString).collect(Collectors.joining("\n"))));
        } else if (request instanceof AdminRequest.LoadSessions load) {
            return completedFuture(loadSessions(load.mode()));
        } else if (request instanceof AdminRequest.ArchiveJournal archive) {
            return control.archiveJournal(archive.index())
                    .thenApply(reply ->
                            AdminReply.ofMessage(reply.isAccepted() ? Outcome.DONE : Outcome.UNKNOWN, reply.message()));
        } else if (request instanceof AdminRequest.SetPeerAddress move) {
            return setPeerAddress(move, key);
        }
        return collectStatus();
    }

    private CompletableFuture<AdminReply> collectStatus() {
        if (!statusPermits.tryAcquire()) {
            return completedFuture(AdminReply.ofUnknownOutcome(
                    MAX_PENDING_STATUS_REQUESTS + " status requests are waiting for a stalled stage"));
        }
        CompletableFuture<ReplicaStatus> collection = control.collectStatus();
        var unused = collection.whenComplete((status, failure) -> statusPermits.release());
        return collection.thenApply(
                status -> AdminReply.ofStatus(addBootstrapFailure(status).withoutPastState()));
    }

    /** A replica that is not caught up may lack a revocation. {@code action} runs on the admin thread. */
    CompletableFuture<AdminReply> runIfCaughtUp(Supplier<CompletableFuture<AdminReply>> action) {
        return collectStatus()
                .thenComposeAsync(
                        reply -> reply.status()
                                .map(status -> status.replication().isCaughtUp()
                                        ? action.get()
                                        : completedFuture(AdminReply.SECRET_REQUIRED))
                                .orElseGet(() -> completedFuture(reply)),
                        continuations);
    }

    /** Returns the work count. */
    int continueRequests() {
        return continuations.runNextTask();
    }

    /** A replica halts at the activation of a version that it does not support, so that is never journaled. */
    private CompletableFuture<AdminReply> activateVersion(
            int version, Supplier<CompletableFuture<AdminReply>> submission) {
        return control.collectStatus()
                .thenComposeAsync(
                        status -> status.findActivationRefusal(version)
                                .map(refusal -> completedFuture(AdminReply.ofRefusal(refusal)))
                                .orElseGet(submission),
                        continuations);
    }

    private ReplicaStatus addBootstrapFailure(ReplicaStatus status) {
        return bootstrap.findFailure().map(status::withAlarm).orElse(status);
    }

    private CompletableFuture<AdminReply> executeCommand(AdminRequest.Execute request, KeyIdentity key) {
        if (!submitter.isPrimary()) {
            return completedFuture(createNotPrimaryReply());
        }
        if (!bootstrap.isComplete()) {
            // The bootstrap would overwrite a change that is journaled between its commands.
            return completedFuture(bootstrap
                    .findFailure()
                    .map(AdminReply::ofRefusal)
                    .orElseGet(
                            () -> AdminReply.ofUnknownOutcome("group " + options.groupId() + " is being initialized")));
        }
        if (request.command() instanceof Command.ConfirmRestore
                && control.getReferenceData().journalGeneration() == 0) {
            // A replica of an earlier build would halt at the entry.
            return completedFuture(AdminReply.ofRefusal("group " + options.groupId() + " was not restored"));
        }
        Command command = new FileAddresses(
                        configuredSessions, control.getReferenceData().sessions())
                .omitUnchangedAddresses(request.command());
        return findHeapShortage(command)
                .map(shortage -> completedFuture(AdminReply.ofRefusal(shortage)))
                .orElseGet(() -> submitter.submitCommand(
                        request.origin(), Optional.of(key), includeConfiguredGeneration(command)));
    }

    private AdminReply loadSessions(AdminRequest.LoadSessions.Mode mode) {
        try {
            List<Integer> sessionIds = options.sessionLoader().apply(mode);
            return AdminReply.ofMessage(
                    Outcome.DONE, sessionIds.stream().map(String::valueOf).collect(Collectors.joining(", ")));
        } catch (InvalidInputException failure) {
            return AdminReply.ofRefusal(String.valueOf(failure.getMessage()));
        }
    }

    /** This replica's file may have a later generation of a key than the client's file and the journal. */
    private Command includeConfiguredGeneration(Command command) {
        if (!(command instanceof Command.ReplaceKey replace)) {
            return command;
        }
        KeyIdentity key = replace.key();
        return new Command.ReplaceKey(key.withGeneration(GroupCommands.listKeys(options.configuration()).stream()
                .filter(key::hasSameOwner)
                .mapToInt(KeyIdentity::generation)
                .reduce(key.generation(), Math::max)));
    }

    /** The state machine cannot decide this, because the heap is local to a replica. */
    private Optional<String> findHeapShortage(Command command) {
        if (command instanceof Command.QueryTopologyChange query) {
            return findHeapShortage(new Command.ApplyTopology(query.topology()));
        }
        if (!(command instanceof Command.ApplyTopology apply)) {
            return Optional.empty();
        }
        long strategyBytes = Engine.estimateStrategyBytes(apply.topology(), control.getReferenceData());
        return findHeapShortage(options.heap(), apply.topology(), strategyBytes)
                .or(() -> findHeapShortage(
                                options.heap().limitHeap(control.getMinPeerHeapBytes()),
                                apply.topology(),
                                strategyBytes)
                        .map(shortage -> "on a standby of group " + options.groupId() + ", " + shortage));
    }

    private static Optional<String> findHeapShortage(HeapBudget heap, Topology topology, long strategyBytes) {
        return heap.findShortage(
                topology.capacities(),
                topology.sessions().size(),
                countFixSessions(topology),
                HeapBudget.countSharingGroups(topology),
                strategyBytes);
    }

    private static int countFixSessions(Topology topology) {
        return (int) topology.sessions().stream()
                .filter(session ->
                        VenueProtocolName.fromJournaledAddress(session.address()) != VenueProtocolName.SIMULATED)
                .count();
    }

    private CompletableFuture<AdminReply> transferPrimary(AdminRequest.TransferPrimary request, KeyIdentity key) {
        int targetId = request.targetReplicaId();
        int maxId = options.getReplicas().size() - 1;
        if (targetId < 0 || targetId > maxId) {
            return completedFuture(AdminReply.ofRefusal("targetReplicaId " + targetId + " is outside 0.." + maxId));
        }
        if (!submitter.isPrimary()) {
            return completedFuture(createNotPrimaryReply());
        }
        // The client's retry at the target has the same command ID, and so returns the index of this record.
        return submitter
                .submitCommand(
                        request.origin(),
                        Optional.of(key),
                        new Command.RecordReplicaAction(Command.ReplicaAction.TRANSFER_PRIMARY, targetId))
                .thenCompose(reply -> reply.outcome() == Outcome.DONE && targetId != options.replicaId()
                        ? startHandover(request, key)
                        : completedFuture(reply));
    }

    private CompletableFuture<AdminReply> startHandover(AdminRequest.TransferPrimary request, KeyIdentity key) {
        return control.transferPrimary(request.targetReplicaId(), describeOrigin(request.origin(), key))
                .thenApply(reply -> control.getPrimaryEpoch() == 0
                        ? createNotPrimaryReply()
                        : toAdminReply(reply, Outcome.UNKNOWN));
    }

    private CompletableFuture<AdminReply> changeVoters(AdminRequest.ChangeVoters request, KeyIdentity key) {
        int voterCount = request.voterCount();
        int listedCount = options.getReplicas().size();
        if (!submitter.isPrimary()) {
            return completedFuture(createNotPrimaryReply());
        }
        if (voterCount != Quorum.MIN_VOTER_COUNT && voterCount != listedCount) {
            return completedFuture(AdminReply.ofRefusal(
                    "voterCount %d is neither 3 nor the %d replicas with which the primary, replica %d, has started"
                            .formatted(voterCount, listedCount, options.replicaId())));
        }
        return voterChanges.continueChange(request, key);
    }

    private CompletableFuture<AdminReply> forceJoin(AdminRequest.ForceJoin request, KeyIdentity key) {
        if (!request.isConfirmed()) {
            return control.forceJoin(true)
                    .thenApply(reply ->
                            AdminReply.ofRefusal((reply.isAccepted() ? "not confirmed: " : "") + reply.message()));
        }
        LOG.warn("Force-join {}", describeOrigin(request.origin(), key));
        return control.forceJoin(false).thenApply(reply -> toAdminReply(reply, Outcome.DONE));
    }

    private CompletableFuture<AdminReply> setPeerAddress(AdminRequest.SetPeerAddress request, KeyIdentity key) {
        LOG.info(
                "Move of replica {} to {} {}",
                request.peerId(),
                request.address(),
                describeOrigin(request.origin(), key));
        return control.setPeerAddress(request.peerId(), request.address())
                .thenApply(reply -> toAdminReply(reply, Outcome.DONE));
    }

    private AdminReply createNotPrimaryReply() {
        return AdminReply.ofUnknownOutcome("replica " + options.replicaId() + " is not the primary");
    }

    private static AdminReply toAdminReply(CommandReply reply, Outcome acceptedOutcome) {
        return AdminReply.ofMessage(reply.isAccepted() ? acceptedOutcome : Outcome.REFUSED, reply.message());
    }

    private static String describeOrigin(CommandOrigin origin, KeyIdentity key) {
        return "requested by key=%s, author=\"%s\", reason=\"%s\"".formatted(key, origin.author(), origin.reason());
    }
}
