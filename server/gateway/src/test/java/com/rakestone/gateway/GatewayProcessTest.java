package com.rakestone.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.gateway.pipeline.PipelineFixture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayProcessTest {
    /** No other test binds this address or connects from it, so a released port stays free. */
    private static final String HOST = "127.0.1.3";

    /** Every configured port is held by this test until it is released for the gateway. */
    private final Map<Address, ServerSocket> reservedPorts = new HashMap<>();

    @AfterEach
    void releasePorts() {
        CloseHelper.closeAll(reservedPorts.values());
    }

    @Test
    void startThatFailsOnItsLastPortReleasesTheOthers(@TempDir Path directory) throws IOException {
        ClusterConfiguration configuration = new ClusterBuilder()
                .build(1, directory, this::reservePort)
                .withOverrides(List.of(
                        "gateway.segment_size_mib=4",
                        "gateway.preallocation=off",
                        "gateway.witness_directory=" + directory));
        new KeyDirectory(configuration).generateKeys(new Random(1));
        GatewayProcess.format(configuration, 1, 0);
        ReplicaConfiguration replica = configuration.getGroup(1).getReplica(0);
        List<Address> freeAddresses =
                List.of(replica.strategyAddress(), replica.replicationAddress(), replica.adminAddress());
        freeAddresses.forEach(address -> CloseHelper.close(reservedPorts.remove(address)));

        assertThatThrownBy(() -> GatewayProcess.start(
                        configuration, 1, 0, protocol -> PipelineFixture.UNUSED_VENUE_PROTOCOL, () -> {}))
                .hasMessageContaining(":" + replica.httpAddress().port());

        for (Address address : freeAddresses) {
            try (ServerSocket socket = bindPort(address.port())) {
                assertThat(socket.isBound()).isTrue();
            }
        }
    }

    private Address reservePort() {
        ServerSocket socket = bindPort(0);
        Address address = new Address(HOST, socket.getLocalPort());
        reservedPorts.put(address, socket);
        return address;
    }

    private static ServerSocket bindPort(int port) {
        try {
            return new ServerSocket(port, 1, InetAddress.getByName(HOST));
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot bind port " + port, cause);
        }
    }
}
