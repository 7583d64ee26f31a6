package com.rakestone.supervisor;

import com.rakestone.admin.AdminClient;
import com.rakestone.admin.AdminException;
import com.rakestone.admin.InitializationFailure;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.admin.status.TradingState;
import com.rakestone.config.AdminRole;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.FixAcceptorName;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.VenueConfiguration;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A cluster whose gateways and venues are separate JVMs on this host, with their files in one directory. */
public final class LocalCluster implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final Path configurationFile;
    private final ClusterConfiguration configuration;
    private final List<LocalNode> gateways = new ArrayList<>();
    private final List<LocalNode> venues = new ArrayList<>();

    private LocalCluster(Path configurationFile) {
        this.configurationFile = configurationFile;
        configuration = ClusterConfiguration.read(configurationFile);
        for (GroupConfiguration group : configuration.groups()) {
            for (int replicaId = 0; replicaId < group.countMembers(); replicaId++) {
                gateways.add(new LocalNode(
                        "gateway-" + group.id() + "-" + replicaId,
                        configuration.clusterId(),
                        configurationFile,
                        group.getReplica(replicaId).dataDirectory(),
                        List.of("gateway", "--group=" + group.id(), "--replica=" + replicaId)));
            }
        }
        gateways.forEach(gateway -> gateway.addJvmOptions(JavaCommand.readOptions("gateway.jvm.options")));
        for (VenueConfiguration venue : configuration.venues()) {
            if (venue.dataDirectory().isEmpty()) {
                // Another program accepts this venue's FIX sessions.
                continue;
            }
            LocalNode node = new LocalNode(
                    "venue-" + venue.id(),
                    configuration.clusterId(),
                    configurationFile,
                    venue.getDataDirectory(),
                    List.of("venue", "--venue=" + venue.name()));
            node.addJvmOptions(JavaCommand.readOptions("participant.jvm.options"));
            if (venue.isFix() && venue.simulator().fixAcceptor() == FixAcceptorName.QUICKFIXJ) {
                node.addJvmOptions(JavaCommand.readOptions("fix-venue.jvm.options"));
            }
            venues.add(node);
        }
    }

    /** Opens an existing cluster directory. Its nodes may be running. */
    public static LocalCluster open(Path directory) {
        return new LocalCluster(ClusterDirectory.getConfigurationFile(directory));
    }

    /** Creates a formatted cluster without starting it. */
    public static LocalCluster create(Path directory, ClusterBuilder builder, ReferenceData referenceData) {
        ClusterDirectory.create(directory, builder, referenceData);
        return open(directory);
    }

    public ClusterConfiguration getConfiguration() {
        return configuration;
    }

    public Path getConfigurationFile() {
        return configurationFile;
    }

    public LocalNode getGateway(int groupId, int replicaId) {
        int firstIndex = configuration.groups().stream()
                .takeWhile(group -> group.id() != groupId)
                .mapToInt(GroupConfiguration::countMembers)
                .sum();
        return gateways.get(firstIndex + configuration.getGroup(groupId).checkReplicaId(replicaId));
    }

    public List<LocalNode> getGateways() {
        return List.copyOf(gateways);
    }

    public List<LocalNode> getVenues() {
        return List.copyOf(venues);
    }

    public List<LocalNode> getNodes() {
        return Stream.concat(venues.stream(), gateways.stream()).toList();
    }

    /**
     * Starts every node that is not running, and lets them outlive this JVM once {@code isReady} holds. If this method
     * throws, they end with this JVM.
     */
    public ClusterStatus startDetached(Predicate<ClusterStatus> isReady, Duration timeout) {
        List<LocalNode> startedNodes = getStoppedNodes();
        // A session of their own keeps the terminal's signals from the nodes. macOS has no setsid command.
        boolean hasSetsid = Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, "setsid")));
        startedNodes.forEach(node -> node.start(List.of(hasSetsid ? "setsid" : "nohup")));
        ClusterStatus status = awaitStatus(isReady, startedNodes, timeout);
        startedNodes.forEach(node -> node.getChild().detach());
        return status;
    }

    public ClusterStatus awaitTrading(Duration timeout) {
        return awaitStatus(status -> status.state() == TradingState.TRADING, timeout);
    }

    /** Polls until {@code condition} holds. Throws {@link AdminException} at the timeout, or if a running node exits. */
    public ClusterStatus awaitStatus(Predicate<ClusterStatus> condition, Duration timeout) {
        return awaitStatus(
                condition, getNodes().stream().filter(LocalNode::isRunning).toList(), timeout);
    }

    /** Stops the gateways, then the venues, with SIGTERM, or with SIGKILL if they do not exit in time. */
    public void stop() {
        signalAndAwait(gateways, ProcessHandle::destroy);
        signalAndAwait(venues, ProcessHandle::destroy);
        close();
    }

    /** Kills every node and keeps the files. */
    @Override
    public void close() {
        if (!signalAndAwait(getNodes(), ProcessHandle::destroyForcibly)) {
            throw new AdminException(
                    Outcome.UNKNOWN, "a node is still running " + STOP_TIMEOUT.toSeconds() + " s after SIGKILL");
        }
    }

    /** Kills every node, and deletes the cluster's directory and its sync marker files. */
    public void delete() {
        close();
        FileTrees.deleteMatching(
                configuration.gateway().witnessDirectory(),
                "rakestone-%016x-*.witness".formatted(configuration.clusterId()));
        FileTrees.delete(configurationFile.resolveSibling(""));
    }

    private List<LocalNode> getStoppedNodes() {
        return getNodes().stream().filter(node -> !node.isRunning()).toList();
    }

    private ClusterStatus awaitStatus(
            Predicate<ClusterStatus> condition, List<LocalNode> requiredNodes, Duration timeout) {
        try (AdminClient client = AdminClient.open(configuration, AdminRole.VIEW)) {
            ClusterStatus status = Polling.pollUntil(
                    () -> client.getStatus(STATUS_TIMEOUT),
                    latest -> condition.test(latest)
                            || InitializationFailure.findReason(latest).isPresent()
                            || !requiredNodes.stream().allMatch(LocalNode::isRunning),
                    timeout);
            if (condition.test(status)) {
                return status;
            }
            requiredNodes.forEach(LocalCluster::requireRunning);
            InitializationFailure.findReason(status).ifPresent(reason -> {
                throw new AdminException(Outcome.REFUSED, reason);
            });
            throw new AdminException(
                    Outcome.UNKNOWN,
                    "the cluster is " + status.state() + " after " + timeout.toSeconds() + " s: "
                            + String.join("; ", status.reasons()));
        }
    }

    private static void requireRunning(LocalNode node) {
        if (!node.isRunning()) {
            throw new AdminException(Outcome.REFUSED, node.describeExit());
        }
    }

    private static boolean signalAndAwait(List<LocalNode> nodes, Consumer<ProcessHandle> signal) {
        nodes.forEach(node -> node.findProcess().ifPresent(signal));
        return Polling.pollUntil(() -> nodes.stream().noneMatch(LocalNode::isRunning), STOP_TIMEOUT);
    }
}
