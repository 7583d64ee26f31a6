package com.rakestone.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyDirectoryTest {
    @TempDir
    Path directory;

    private ClusterConfiguration configuration;
    private KeyDirectory keys;
    private List<Path> generatedFiles;

    @BeforeEach
    void generateKeys() {
        configuration = ClusterConfigurationTest.build(
                new ClusterBuilder().strategies(ClusterBuilder.createStrategies(2)), directory);
        keys = new KeyDirectory(configuration);
        generatedFiles = keys.generateKeys(new SecureRandom());
    }

    @Test
    void onlyOwnerCanReadKeys() {
        assertThat(generatedFiles)
                .hasSize(1 + 8 + 3 + 2 * 2)
                .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                        .isEqualTo("rw-------"));
    }

    @Test
    void onlyChangedKeysAreWrittenAgain() {
        ClusterBuilder builder =
                new ClusterBuilder().strategies(List.of(new StrategyConfiguration(2, List.of("ACCOUNT2"), 2)));
        KeyDirectory newKeys = new KeyDirectory(ClusterConfigurationTest.build(builder, directory));

        assertThat(newKeys.generateKeys(new SecureRandom()))
                .containsExactly(keys.getStrategyKeyFile(2), keys.getObserverKeyFile(2));
        assertThat(newKeys.loadStrategyKey(2).getPrincipal()).isEqualTo(new Principal(Role.STRATEGY, 2, 2));
    }

    @Test
    void lowestSufficientAdminKeyIsSelected() throws IOException {
        Files.delete(keys.getAdminKeyFile("risk"));

        assertThat(keys.loadAdminKey(AdminRole.VIEW).getPrincipal().role()).isEqualTo(Role.ADMIN_VIEW);
        assertThat(keys.loadAdminKey(AdminRole.RISK).getPrincipal().role()).isEqualTo(Role.ADMIN_OPERATE);
    }

    @Test
    void keyOfAnotherClusterIsRefused() {
        KeyDirectory otherKeys = new KeyDirectory(configuration.withOverrides(List.of("cluster_id=43")));

        assertThatThrownBy(() -> otherKeys.loadStrategyKey(1))
                .hasMessageEndingWith("the key belongs to cluster 42, but cluster_id is 43");
    }
}
