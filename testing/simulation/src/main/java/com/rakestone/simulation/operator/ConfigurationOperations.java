package com.rakestone.simulation.operator;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.fault.Choices;
import com.rakestone.simulation.fault.FaultInjector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Edits cluster.toml, and does what {@code config apply} or {@code move-replica} does. */
final class ConfigurationOperations {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigurationOperations.class);
    private static final Duration PEER_TIMEOUT = Duration.ofMillis(200);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(10);

    private static final int MAX_MOVE_REQUEST_COUNT = 28;

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final RandomGenerator random;
    private final FaultInjector faults;
    private final RiskOperations risk;
    private final Consumer<String> counter;

    ConfigurationOperations(
            SimulatedCluster cluster, FaultInjector faults, RiskOperations risk, Consumer<String> counter) {
        this.risk = risk;
        this.cluster = cluster;
        this.faults = faults;
        this.counter = counter;
        operator = cluster.getOperator();
        random = cluster.getRandom();
    }

    /** {@code permitsRemoval} is false while a venue's lost rows are undetected. */
    void applyRandomEdit(boolean permitsRemoval) {
        ConfigurationEdit edit = cluster.getConfiguration().deriveLayout() == Layout.PER_ACCOUNT && random.nextBoolean()
                ? ConfigurationEdit.MOVE_ACCOUNTS
                : Choices.pickElement(random, List.of(ConfigurationEdit.values()));
        if ((!edit.isAllowedMidDay() && !permitsRemoval)
                || (!cluster.hasOnlySimulatedProtocol() && !edit.keepsSessionIds())) {
            return;
        }
        LOG.info("Applying {}", edit);
        ClusterConfiguration edited = edit.applyTo(cluster.getConfiguration(), random);
        List<ResultData.GroupState> states = queryStates();
        List<Runnable> finalSteps = new ArrayList<>();
        List<GroupResult> results = Outcomes.listDoneResults(() ->
                applyOrRevert(edited, edit == ConfigurationEdit.MOVE_ACCOUNTS && random.nextInt(4) != 0, finalSteps));
        if (!results.isEmpty()) {
            counter.accept(edited.equals(cluster.getConfiguration()) ? "UNCHANGED_CONFIGURATION" : edit.name());
            operator.executeInEveryGroup(new Command.ApplyKeys(GroupCommands.listKeys(edited)));
            cluster.setConfiguration(edited);
        } else if (edit.isAllowedMidDay() && states.stream().allMatch(ResultData.GroupState::isDayOpen)) {
            throw new AssertionError("ADMIN_COMMAND: " + edit + " was refused on an open trading day");
        }
        requireJournaledConfiguration(edit);
        finalSteps.forEach(Runnable::run);
    }

    /** A cold start after the check makes a group refuse a later step. The old file then undoes the rest. */
    private List<GroupResult> applyOrRevert(
            ClusterConfiguration edited, boolean isInterrupted, List<Runnable> finalSteps) {
        ColdStartDetector coldStarts = new ColdStartDetector(cluster);
        cluster.addListener(coldStarts);
        try {
            if (isInterrupted && interruptChange(edited)) {
                counter.accept("INTERRUPTED_MOVE");
                finalSteps.add(risk.beginLimitChange(random.nextBoolean() ? edited : cluster.getConfiguration()));
            }
            return applyFile(edited);
        } catch (AdminException failure) {
            if (coldStarts.hasColdStart() && findMismatch().isPresent()) {
                applyFile(cluster.getConfiguration());
            }
            throw failure;
        } finally {
            cluster.removeListener(coldStarts);
        }
    }

    private List<GroupResult> applyFile(ClusterConfiguration file) {
        return new ConfigurationChange(operator.createRequests(file), Set.of()).applyChange(operator.createOrigin());
    }

    /** Ends the command before a random request, as the loss of its process does. Returns false if it finished first. */
    private boolean interruptChange(ClusterConfiguration edited) {
        AtomicInteger remainingCount = new AtomicInteger(Integer.MAX_VALUE);
        GroupRequests requests = operator.createRequests(edited);
        ConfigurationChange change = new ConfigurationChange(
                new GroupRequests(edited, requests.client(), requests.timeout(), () -> {
                    if (remainingCount.decrementAndGet() < 0) {
                        throw new CancellationException();
                    }
                    return operator.createOrigin();
                }),
                Set.of());
        remainingCount.set(random.nextInt(MAX_MOVE_REQUEST_COUNT));
        try {
            change.applyChange(operator.createOrigin());
            return false;
        } catch (CancellationException interruption) {
            return true;
        }
    }

    /** The old process keeps running, with its disk and its old file. */
    void moveReplica(GatewayNode oldProcess) {
        ReplicaGroup group = cluster.getGroup(oldProcess.getGroupId());
        List<GatewayNode> peers = group.listPeers(oldProcess);
        int replicaId = oldProcess.getIdentity().replicaId();
        List<Address> oldAddresses = oldProcess.getIdentity().getReplica().getAddresses();
        ClusterConfiguration edited = cluster.getConfiguration()
                .mapAddresses(address ->
                        oldAddresses.contains(address) ? ConfigurationEditor.deriveNextAddress(address) : address);
        if (!faults.tryReplaceReplica(oldProcess, () -> cluster.replaceGateway(oldProcess, edited))) {
            return;
        }
        counter.accept("REPLICA_MOVED");
        AdminRequest request = new AdminRequest.SetPeerAddress(
                operator.createOrigin(),
                replicaId,
                edited.getGroup(group.id()).getReplica(replicaId).replicationAddress());
        sendUntilDone(request, peers, peer -> false);
        announceMove(group.replicas().get(replicaId));
    }

    /** A gateway that is not running reads the new addresses from its file. */
    private void announceMove(GatewayNode moved) {
        AdminRequest request = new AdminRequest.AnnounceMove(
                moved.getGroupId(),
                moved.getIdentity().replicaId(),
                moved.getIdentity().getReplica().getAddresses());
        sendUntilDone(
                request,
                cluster.getGroups().stream()
                        .flatMap(group -> group.replicas().stream())
                        .toList(),
                gateway -> !gateway.isRunning());
    }

    private void sendUntilDone(AdminRequest request, List<GatewayNode> gateways, Predicate<GatewayNode> isExempt) {
        List<GatewayNode> remaining = new ArrayList<>(gateways);
        cluster.runUntil(() -> {
            cluster.runFor(RETRY_INTERVAL);
            remaining.removeIf(gateway -> isExempt.test(gateway)
                    || operator.getClient()
                                    .sendToReplica(
                                            gateway.getGroupId(),
                                            gateway.getIdentity().replicaId(),
                                            request,
                                            PEER_TIMEOUT)
                                    .outcome()
                            == Outcome.DONE);
            return remaining.isEmpty();
        });
    }

    /** A change is complete in every group or, after a refusal, absent from every group. */
    private void requireJournaledConfiguration(ConfigurationEdit edit) {
        findMismatch().ifPresent(mismatch -> {
            throw new AssertionError("TOPOLOGY_MISMATCH: after " + edit + ", " + mismatch);
        });
    }

    private Optional<String> findMismatch() {
        for (ResultData.GroupState state : queryStates()) {
            Topology actual = state.topology();
            Topology expected = new GroupCommands(
                            cluster.getConfiguration(), actual.sharing().groupId())
                    .buildTopology();
            if (!collectRows(actual).equals(collectRows(expected))) {
                return Optional.of("a group has " + actual + "; expected " + expected);
            }
        }
        return Optional.empty();
    }

    private List<ResultData.GroupState> queryStates() {
        return operator.executeInEveryGroup(new Command.QueryGroupState()).stream()
                .map(result -> result.getData(ResultData.GroupState.class))
                .toList();
    }

    private static Set<Object> collectRows(Topology topology) {
        return Stream.of(topology.sessions(), topology.poolMembers(), topology.routes(), topology.strategies())
                .flatMap(List::stream)
                .collect(Collectors.toSet());
    }
}
