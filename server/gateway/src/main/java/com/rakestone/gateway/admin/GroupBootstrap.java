package com.rakestone.gateway.admin;

import com.rakestone.admin.AdminReply;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.InitializationFailure;
import com.rakestone.admin.Outcome;
import com.rakestone.config.InvalidInputException;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.SymbolBatches;
import com.rakestone.engine.api.Topology;
import com.rakestone.transport.TransportContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Journals the configuration of a new group, one command at a time. Opening the first trading day is the last command,
 * and each earlier one is idempotent, so a primary that finds no trading day starts again from the first. A group that is
 * added to a cluster ends with its sessions instead: other groups may hold the halts and positions of its accounts.
 */
final class GroupBootstrap {
    private static final Logger LOG = LoggerFactory.getLogger(GroupBootstrap.class);
    private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    private final TransportContext context;
    private final AdminOptions options;
    private final GatewayControl control;
    private final CommandSubmitter submitter;
    private final Queue<Command> remainingCommands = new ArrayDeque<>();
    private @Nullable CompletableFuture<AdminReply> pendingReply;
    private volatile @Nullable String failure;
    private long failureTimeNs;
    /** The journal generation in which this primary has submitted its keys. */
    private long keysGeneration;

    private volatile boolean isAwaitingAccounts;

    GroupBootstrap(TransportContext context, AdminOptions options, GatewayControl control, CommandSubmitter submitter) {
        this.context = context;
        this.options = options;
        this.control = control;
        this.submitter = submitter;
    }

    boolean isComplete() {
        return isAwaitingAccounts || control.getReferenceData().tradingDay() != 0;
    }

    /** The file has the revocations that a backup lacks. After a refusal, the restore waits for 'config apply' instead. */
    private void replaceStaleKeys() {
        ReferenceSnapshot referenceData = control.getReferenceData();
        if (referenceData.hasStaleKeys() && keysGeneration != referenceData.journalGeneration()) {
            keysGeneration = referenceData.journalGeneration();
            pendingReply = submitter.submitCommand(
                    CommandOrigin.generate(context.random(), "replica " + options.replicaId(), "keys after a restore"),
                    Optional.empty(),
                    new Command.ApplyKeys(GroupCommands.listKeys(options.configuration())));
        }
    }

    /** Returns why the group is still not initialized, if an attempt has failed or it needs an operator. */
    Optional<String> findFailure() {
        if (isAwaitingAccounts && control.getReferenceData().tradingDay() == 0) {
            return Optional.of("group " + options.groupId()
                    + " was added to the cluster, and needs 'config apply' and 'day open'");
        }
        return isComplete() ? Optional.empty() : Optional.ofNullable(failure);
    }

    void advance() {
        if (pendingReply != null) {
            if (!pendingReply.isDone()) {
                return;
            }
            onReply(pendingReply.join());
            pendingReply = null;
        }
        if (submitter.isPrimary()) {
            replaceStaleKeys();
        } else {
            keysGeneration = 0;
        }
        if (!submitter.isPrimary() || isComplete()) {
            remainingCommands.clear();
            return;
        }
        if (remainingCommands.isEmpty()
                && (failure == null || context.clock().nanoTime() - failureTimeNs >= RETRY_INTERVAL_NS)) {
            startAttempt();
        }
        if (!remainingCommands.isEmpty()) {
            CommandOrigin origin =
                    CommandOrigin.generate(context.random(), "replica " + options.replicaId(), "initial configuration");
            pendingReply = submitter.submitCommand(origin, Optional.empty(), remainingCommands.remove());
        }
    }

    private void startAttempt() {
        InitialData data;
        try {
            data = options.initialData().get();
        } catch (InvalidInputException cause) {
            recordFailure(cause.getMessage());
            return;
        }
        GroupCommands group = options.createGroupCommands();
        boolean isAdded = data.addedGroupIds().contains(options.groupId());
        // The other groups may still permit a rollback, so 'config apply' gives an added group their version.
        if (!isAdded && control.getReferenceData().sessions().isEmpty()) {
            remainingCommands.add(new Command.ActivateVersion(options.maxVersion()));
        }
        if (isAdded) {
            joinCluster(group.buildTopology(), data);
            return;
        }
        remainingCommands.add(new Command.ApplyTopology(group.buildTopology()));
        remainingCommands.add(new Command.ApplyKeys(GroupCommands.listKeys(options.configuration())));
        remainingCommands.addAll(SymbolBatches.splitSymbols(data.symbols()));
        remainingCommands.add(new Command.ApplyLimits(group.selectLimits(data.limits()), false));
        if (options.configuration().groups().size() > 1) {
            options.configuration()
                    .groups()
                    .forEach(other -> remainingCommands.add(new Command.RegisterGroup(other.id())));
        }
        options.configuration().sessions().stream()
                .filter(session -> session.group() != options.groupId())
                .forEach(session -> remainingCommands.add(new Command.ReserveSession(session.id(), session.group())));
        remainingCommands.add(new Command.OpenDay(data.tradingDay()));
    }

    private void joinCluster(Topology planned, InitialData data) {
        isAwaitingAccounts = !control.getReferenceData().sessions().isEmpty();
        if (!isAwaitingAccounts) {
            // The first topology sets the capacities, and the sessions of the second mark the end.
            remainingCommands.add(buildUnroutedTopology(planned, List.of()));
            remainingCommands.add(new Command.ApplyKeys(GroupCommands.listKeys(options.configuration())));
            remainingCommands.addAll(SymbolBatches.splitSymbols(data.symbols()));
            remainingCommands.add(buildUnroutedTopology(planned, planned.sessions()));
        }
    }

    private Command buildUnroutedTopology(Topology planned, List<Topology.Session> sessions) {
        Topology.Sharing sharing =
                new Topology.Sharing(options.groupId(), planned.sharing().maxWaitMs(), List.of());
        return new Command.ApplyTopology(
                new Topology(planned.rulesVersion(), planned.capacities(), sessions, List.of(), List.of(), sharing));
    }

    private void onReply(AdminReply reply) {
        if (reply.outcome() == Outcome.UNKNOWN) {
            keysGeneration = 0;
        }
        if (reply.outcome() != Outcome.DONE) {
            remainingCommands.clear();
        }
        if (reply.outcome() == Outcome.REFUSED) {
            recordFailure(reply.message());
        }
    }

    private void recordFailure(@Nullable String detail) {
        failure = InitializationFailure.formatAlarm(options.groupId(), detail);
        failureTimeNs = context.clock().nanoTime();
        LOG.error("{}", failure);
    }
}
