package com.rakestone.bench.cluster;

import com.rakestone.admin.AdminClient;
import com.rakestone.admin.AdminException;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.status.GroupStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.support.Io;
import com.rakestone.bench.support.Waits;
import com.rakestone.bench.workload.Workload;
import com.rakestone.config.AdminRole;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.ExposureAmounts;
import com.rakestone.supervisor.FileTrees;
import com.rakestone.supervisor.LocalCluster;
import com.rakestone.supervisor.LocalNode;
import com.rakestone.supervisor.ReferenceData;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.agrona.CloseHelper;

/** The fresh local cluster of one run. Closing it ends its processes and deletes its data. */
public final class BenchCluster implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private final LocalCluster cluster;
    private final List<GatewayNode> gateways = new ArrayList<>();

    /** Creates the cluster's files in the empty {@code directory}, without starting it. */
    public BenchCluster(
            Path directory, ClusterOptions options, TraceSummary trace, Workload workload, Path ledgerDirectory) {
        cluster = LocalCluster.create(
                directory,
                options.createBuilder(workload, trace).venueParentDirectory(ledgerDirectory),
                new ReferenceData(workload.symbols(), workload.limits()));
        cluster.getGateways().forEach(node -> node.addJvmOptions(options.gatewayJvmOptions()));
        cluster.getVenues().forEach(node -> node.addJvmOptions(options.venueJvmOptions()));
        for (GroupConfiguration group : cluster.getConfiguration().groups()) {
            for (int replicaId = 0; replicaId < group.countMembers(); replicaId++) {
                gateways.add(new GatewayNode(cluster, group.id(), replicaId));
            }
        }
    }

    public ClusterConfiguration getConfiguration() {
        return cluster.getConfiguration();
    }

    public Path getConfigurationFile() {
        return cluster.getConfigurationFile();
    }

    public List<GatewayNode> getGateways() {
        return List.copyOf(gateways);
    }

    /** Returns the gateways of a group, indexed by replica ID. */
    public List<GatewayNode> getGateways(int groupId) {
        return gateways.stream()
                .filter(gateway -> gateway.getGroupId() == groupId)
                .toList();
    }

    public List<LocalNode> getVenues() {
        return cluster.getVenues();
    }

    public void startNodes() {
        cluster.getNodes().forEach(LocalNode::start);
    }

    public void awaitTrading() {
        cluster.awaitTrading(START_TIMEOUT);
        // Opens the admin connections, so that resolving a fault's target takes only one round trip.
        gateways.forEach(GatewayNode::getStatus);
    }

    public GroupStatus getGroupStatus(int groupId) {
        return GroupStatus.evaluate(
                groupId,
                getConfiguration().getGroup(groupId).replicas().size(),
                getGateways(groupId).stream().map(GatewayNode::getStatus).toList());
    }

    /** Returns the sum over the groups of the highest epoch that a replica reports. */
    public long sumEpochs() {
        return getConfiguration().groups().stream()
                .mapToLong(group -> getGateways(group.id()).stream()
                        .mapToLong(gateway -> gateway.getStatus().epoch())
                        .max()
                        .orElseThrow())
                .sum();
    }

    /** Hands the group of {@code primary} over to its most advanced standby, if it has one. */
    public void transferPrimary(GatewayNode primary) {
        try (AdminClient admin = AdminClient.open(getConfiguration(), AdminRole.OPERATE)) {
            getGroupStatus(primary.getGroupId())
                    .findMostCurrentStandby()
                    .ifPresent(standby ->
                            admin.transferPrimary(primary.getGroupId(), standby.replicaId(), REQUEST_TIMEOUT));
        }
    }

    /** Waits until the venues have answered every request, or have answered none for 30 seconds. */
    public void awaitVenueAnswers() {
        Waits.waitWhileProgressing(
                () -> countUnansweredRequests() == 0, this::countUnansweredRequests, REQUEST_TIMEOUT);
    }

    /** Stops the venues with SIGTERM. A venue first sends every report that its ledger holds. */
    public void stopVenues() {
        getVenues().forEach(venue -> venue.getChild().terminate());
        if (!Waits.waitUntil(() -> getVenues().stream().noneMatch(LocalNode::isRunning), REQUEST_TIMEOUT)) {
            throw new AdminException(
                    Outcome.UNKNOWN, "a venue is still running " + REQUEST_TIMEOUT.toSeconds() + " s after SIGTERM");
        }
    }

    /** Returns each group's exposure of each of its accounts, or nothing if a group does not answer. */
    public Optional<List<ExposureAmounts>> queryExposure() {
        List<ExposureAmounts> exposures = new ArrayList<>();
        try (AdminClient admin = AdminClient.open(getConfiguration(), AdminRole.VIEW)) {
            for (GroupConfiguration group : getConfiguration().groups()) {
                GroupResult result = admin.execute(group.id(), new Command.QueryExposure("", true), REQUEST_TIMEOUT);
                if (result.outcome() != Outcome.DONE) {
                    return Optional.empty();
                }
                exposures.addAll(result.getData(ResultData.Exposures.class).toAmounts());
            }
        }
        return Optional.of(exposures);
    }

    /** Returns the nodes that exited without a fault causing it. Call it before {@link #stopVenues}. */
    public List<LocalNode> findCrashedNodes() {
        return Stream.concat(
                        gateways.stream().filter(GatewayNode::hasCrashed).map(GatewayNode::getNode),
                        getVenues().stream().filter(venue -> !venue.isRunning()))
                .toList();
    }

    /** Stops every node with SIGTERM, so that a profiler in it can write its output, and keeps the files. */
    public void stopNodes() {
        cluster.stop();
    }

    public void copyLogs(Path directory) {
        FileTrees.createDirectories(directory);
        cluster.getNodes().stream()
                .map(LocalNode::getLogFile)
                .filter(Files::exists)
                .forEach(log -> Io.call(() ->
                        Files.copy(log, directory.resolve(log.getFileName()), StandardCopyOption.REPLACE_EXISTING)));
    }

    @Override
    public void close() {
        CloseHelper.closeAll(gateways);
        cluster.delete();
    }

    /** A group without a primary counts as one request, since its count is unknown. */
    private long countUnansweredRequests() {
        return getConfiguration().groups().stream()
                .mapToLong(group -> getGroupStatus(group.id())
                        .findPrimary()
                        .flatMap(ReplicaStatus::engine)
                        .map(engine -> engine.sessions().stream()
                                .mapToLong(EngineSummary.Session::unansweredCount)
                                .sum())
                        .orElse(1L))
                .sum();
    }
}
