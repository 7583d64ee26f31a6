package com.rakestone.cli.node;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.gateway.GatewayProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.openhft.affinity.Affinity;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import picocli.CommandLine;

/**
 * Starts and stops one replica of a private group, so that the class data archive has a real start's classes and lambdas. It has
 * its own keys and temporary directory, and this process holds the loopback port of each of its peers and venues.
 */
public final class TrainingGateway {
    private static final List<String> SETTINGS = List.of(
            "gateway.segment_size_mib=4",
            "gateway.preallocation=off",
            "gateway.kill_frozen_primary=false",
            "capacities.max_open_orders=1000",
            "capacities.max_replace_aliases=1000",
            "capacities.max_positions=1000",
            "capacities.max_orders_per_second=1000",
            "capacities.max_unanswered_requests=10000");

    private final Map<Address, ServerSocket> reservedPorts = new HashMap<>();

    private TrainingGateway() {}

    public static void startAndStop() throws IOException {
        Path directory = Files.createTempDirectory("rakestone-training");
        TrainingGateway training = new TrainingGateway();
        try {
            // Loads the library of gateway.order_path_cpus.
            var unused = Affinity.getAffinity();
            Path file = training.createReplica(directory);
            CommandLine.populateCommand(new GatewayCommand(), "--replica=0", "--config=" + file)
                    .startNode()
                    .close()
                    .run();
        } finally {
            CloseHelper.closeAll(training.reservedPorts.values());
            IoUtil.delete(directory.toFile(), true);
        }
    }

    /** Returns its configuration file. */
    private Path createReplica(Path directory) {
        ClusterConfiguration configuration = new ClusterBuilder()
                .fixVenues(ClusterBuilder.DEFAULT_VENUES.get(0)::equals, List.of())
                .addOverrides(SETTINGS)
                .addOverrides(List.of("gateway.witness_directory=" + directory))
                .build(1, directory, this::reservePort);
        Path file = directory.resolve("cluster.toml");
        configuration.write(file);
        new KeyDirectory(configuration).generateKeys(new SecureRandom());
        GatewayProcess.format(configuration, 1, 0);
        var replica = configuration.getGroup(1).getReplica(0);
        Stream.of(
                        replica.strategyAddress(),
                        replica.replicationAddress(),
                        replica.adminAddress(),
                        replica.httpAddress())
                .forEach(address -> CloseHelper.close(reservedPorts.remove(address)));
        return file;
    }

    private Address reservePort() {
        try {
            ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
            Address address = Address.ofLoopback(socket.getLocalPort());
            reservedPorts.put(address, socket);
            return address;
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot bind a loopback port", cause);
        }
    }
}
