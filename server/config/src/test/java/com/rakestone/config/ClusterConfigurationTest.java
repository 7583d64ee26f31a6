package com.rakestone.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ClusterConfigurationTest {
    @TempDir
    Path directory;

    static ClusterConfiguration build(ClusterBuilder builder, Path directory) {
        AtomicInteger port = new AtomicInteger(7000);
        return builder.build(42, directory, () -> Address.ofLoopback(port.getAndIncrement()));
    }

    @ParameterizedTest
    @EnumSource
    void writtenLayoutIsReadBackUnchanged(Layout layout) {
        ClusterConfiguration expected = build(
                new ClusterBuilder()
                        .layout(layout)
                        .durability(Durability.MEMORY)
                        .venueSwitches(VenueSwitches.DEFAULTS.withOverrides(List.of("bust_probability=0.0001")))
                        .addOverrides(List.of("gateway.spin=off", "gateway.failure_timeout_ms=77")),
                directory);
        expected.write(directory.resolve("cluster.toml"));

        ClusterConfiguration actual = ClusterConfiguration.read(directory.resolve("cluster.toml"));

        assertThat(actual).isEqualTo(expected);
        assertThat(actual.deriveLayout()).isEqualTo(layout);
        assertThat(actual.durability()).isEqualTo(Durability.MEMORY);
        assertThat(actual.gateway().spin()).isEqualTo(GatewaySettings.Toggle.OFF);
        assertThat(actual.gateway().failureTimeoutMs()).isEqualTo(77);
        assertThat(actual.getVenue("DELTA").simulator().bustProbability()).isEqualTo(0.0001);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            cluster_id = 42 | clusterid = 42 | clusterid: unknown key
            cluster_id = 42 | cluster_id = 5.9 | cluster_id: 5.9 is not an integer
            cluster_id = 42 | cluster_id = "42" | cluster_id: "42" is not an integer
            cluster_id = 42 | cluster_id = = 42 | invalid TOML
            version = 1 | version = 2 | version: 2 is not an integer from 1 to 1
            "127.0.0.1:7006" | "127.0.0.1:70000" | groups[0].replicas[1].admin_address: port 70000
            venue = "BRAVO" | venue = "ECHO" | sessions[1].venue: no venue has the name 'ECHO'
            name = "BRAVO" | name = 'ALPHA' | venues[1].name: ALPHA is used twice
            role = "risk" | role = "root" | admin_keys[1].role: "root" is not one of view, risk, operate
            """)
    void errorNamesFileLineKeyAndValue(String original, String replacement, String expectedMessage) {
        Path file = writeEditedFile(original, replacement);
        String text = TextFiles.read(file);
        long expectedLine =
                text.substring(0, text.indexOf(replacement) + 1).lines().count();

        assertThatThrownBy(() -> ClusterConfiguration.read(file))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith(file + ": line " + expectedLine + ": " + expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name = "BRAVO" | '' | venues[1].name: required key is missing
            127.0.0.1:7006 | 127.0.0.1:7000 | address 127.0.0.1:7000 is used twice
            gateway-1-1 | gateway-1-0 | gateway-1-0 on 127.0.0.1 is used twice
            """)
    void inconsistentTablesAreRefused(String original, String replacement, String expectedMessage) {
        Path file = writeEditedFile(original, replacement);

        assertThatThrownBy(() -> ClusterConfiguration.read(file)).hasMessageContaining(expectedMessage);
    }

    @Test
    void strategyCannotReachOneVenueThroughTwoGroups() {
        ClusterBuilder builder = new ClusterBuilder()
                .layout(Layout.PER_ACCOUNT)
                .strategies(List.of(new StrategyConfiguration(7, List.of("A", "B"))));

        assertThatThrownBy(() -> build(builder, directory))
                .hasMessageContaining("strategy 7 reaches venue ALPHA through groups 1 and 2");
    }

    @Test
    void learnersFollowTheVotersAndAreNoStrategyTargets() {
        Path file = directory.resolve("cluster.toml");
        ClusterConfiguration expected = build(new ClusterBuilder().memberCounts(5, 2), directory);
        expected.write(file);

        GroupConfiguration group = ClusterConfiguration.read(file).getGroup(1);

        assertThat(group).isEqualTo(expected.getGroup(1));
        assertThat(group.getReplica(5)).isEqualTo(group.learners().get(0));
        assertThat(StrategyClients.buildRoutes(expected, 1).get(0).replicaAddresses())
                .hasSize(5);
        assertThatThrownBy(() -> group.getReplica(7)).hasMessage("replica 7 is not 0, 1, 2, 3, 4, 5 or 6");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            [[groups.learners]] | [[groups.replicas]] | group 1 has 4 replicas; expected 3 or 5
            127.0.0.1:7012 | 127.0.0.1:7000 | groups[0].learners[0]: address 127.0.0.1:7000 is used twice
            [[groups]] | [[groups]]\\nfenced_addresses = ["127.0.0.1:7004"] | fenced_addresses: address 127.0.0.1:7004 is used twice
            """)
    void invalidMembersAreRefused(String original, String replacement, String expectedMessage) {
        Path file = directory.resolve("cluster.toml");
        build(new ClusterBuilder().memberCounts(3, 1), directory).write(file);
        TextFiles.write(file, TextFiles.read(file).replace(original, replacement.translateEscapes()));

        assertThatThrownBy(() -> ClusterConfiguration.read(file)).hasMessageContaining(expectedMessage);
    }

    @Test
    void documentedExampleIsValid() {
        Path file = directory.resolve("cluster.toml");
        TextFiles.write(
                file,
                TextFiles.read(Path.of("../../docs/operating/configuration.md")).split("```(toml)?", -1)[1]);

        assertThat(ClusterConfiguration.read(file).getGroup(1).getReplica(2).adminAddress())
                .isEqualTo(new Address("gateway-c", 7002));
    }

    @Test
    void addressWithoutHostIsOnLoopback() {
        assertThat(Address.parse("7000")).isEqualTo(new Address("127.0.0.1", 7000));
        assertThat(Address.parse("[::1]:7000").host()).isEqualTo("[::1]");
    }

    private Path writeEditedFile(String original, String replacement) {
        Path file = directory.resolve("cluster.toml");
        build(new ClusterBuilder(), directory).write(file);
        TextFiles.write(file, TextFiles.read(file).replace(original, replacement));
        return file;
    }
}
