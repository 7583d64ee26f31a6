package com.rakestone.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.client.ClientOptions;
import com.rakestone.client.GatewayClient;
import com.rakestone.transport.tls.TlsMode;
import com.rakestone.transport.tls.TlsProvider;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What needs certificate files, in a key directory that has none. */
class NodeTlsTest {
    private static final Address LOOPBACK = Address.ofLoopback(7000);
    private static final Address REMOTE = new Address("gateway-a", 7000);

    @TempDir
    Path directory;

    @Test
    void loopbackAddressesAndTheOffSettingNeedNoFile() {
        assertThat(loadTls(LOOPBACK, Optional.empty(), LOOPBACK).findCertificate())
                .isEmpty();
        assertThat(loadTls(REMOTE, Optional.of("0.0.0.0"), REMOTE, "tls=off").findCertificate())
                .isEmpty();
    }

    @Test
    void otherAddressNamesTheMissingFilesAndTheUpgradeStep() {
        assertThatThrownBy(() -> loadTls(REMOTE, Optional.empty(), LOOPBACK))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll(
                        "gateway-a:7000 uses TLS", "ca.crt", "node.crt", "node.tls.key", "keys issue", "tls = \"off\"");
    }

    @Test
    void remotePeerNeedsOnlyTheCaFile() {
        assertThatThrownBy(() -> loadTls(LOOPBACK, Optional.empty(), REMOTE))
                .hasMessageContaining("ca.crt")
                .hasMessageNotContaining("node.crt");
    }

    @Test
    void optionalTlsNeedsTheCertificate() {
        assertThatThrownBy(() -> loadTls(REMOTE, Optional.empty(), REMOTE, "tls=off", "tls_optional=true"))
                .hasMessageContaining("node.crt");
    }

    @Test
    void bindHostCannotExposeAPlaintextPortByDefault() {
        assertThatThrownBy(() -> loadTls(LOOPBACK, Optional.of("0.0.0.0"), LOOPBACK))
                .hasMessageContaining("bind_host = \"0.0.0.0\" of node would expose the plaintext port");
    }

    @Test
    void clientWithoutACaFileRefusesOtherAddressesThanLoopback() {
        ClusterConfiguration configuration = buildConfiguration();
        KeyDirectory keys = new KeyDirectory(configuration);
        keys.generateKeys(new SecureRandom());
        ClientOptions withoutCa = ClientOptions.builder(
                        keys.loadStrategyKey(1), StrategyClients.buildRoutes(configuration, 1))
                .build();
        ClientOptions withMissingCa =
                StrategyClients.buildOptions(configuration, 1).build();

        assertThatThrownBy(() -> GatewayClient.connect(withoutCa, (groupId, event) -> {}))
                .hasMessageContaining("a connection to gateway-a uses TLS, but no CA file is set");
        assertThatThrownBy(() -> GatewayClient.connect(withMissingCa, (groupId, event) -> {}))
                .hasMessageContaining("ca.crt: no such file");
    }

    @Test
    void hostNameWithAnUnderscoreIsRefusedOnlyWithTls() {
        UnaryOperator<Address> renameHost = address -> new Address("gateway_a", address.port());

        assertThatThrownBy(() -> buildConfiguration().mapAddresses(renameHost))
                .hasMessageContaining("'gateway_a', which has an underscore");
        assertThat(buildConfiguration("tls=off").mapAddresses(renameHost).tls()).isEqualTo(TlsMode.OFF);
    }

    private NodeTls loadTls(Address address, Optional<String> bindHost, Address peerAddress, String... overrides) {
        return new NodeTls(
                buildConfiguration(overrides),
                new NodeTls.Node("node", List.of(address), bindHost),
                List.of(peerAddress),
                TlsProvider.JDK,
                warning -> {});
    }

    private ClusterConfiguration buildConfiguration(String... overrides) {
        AtomicInteger port = new AtomicInteger();
        return new ClusterBuilder()
                .strategies(ClusterBuilder.createStrategies(1))
                .addOverrides(List.of(overrides))
                .build(1, directory, () -> new Address(REMOTE.host(), port.incrementAndGet()));
    }
}
