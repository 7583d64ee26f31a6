package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.config.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RemovedStrategyTest extends ClusterTestBase {
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.venueNames(List.of("ALPHA"))
                .strategies(List.of(
                        new StrategyConfiguration(1, List.of("ACCOUNT1")),
                        new StrategyConfiguration(2, List.of("ACCOUNT1"))));
    }

    @Test
    void dropCopyReadsARemovedStrategyOnlyWithItsCurrentObserverKey() throws IOException {
        KeyDirectory keys = new KeyDirectory(cluster.getConfiguration());
        Path keyFile = keys.getObserverKeyFile(2);
        String firstKey = TextFiles.read(keyFile);
        String tradingKey = TextFiles.read(keys.getStrategyKeyFile(2));
        submitRestingOrder(2, 1).expectDone();
        run("day close").expectDone();
        String text = TextFiles.read(cluster.getConfigurationFile());
        TextFiles.write(cluster.getConfigurationFile(), text.replaceFirst("\\[\\[strategies]]\nid = 2\n(.+\n)+", ""));

        Path movedSecretFile = Files.move(keys.getClusterSecretFile(), directory.resolve("moved.secret"));
        run("config apply").expectDone().expectOutput("drop-copy cannot read removed strategy 2");
        Files.move(movedSecretFile, keys.getClusterSecretFile());
        run("config apply").expectDone().expectOutput(keyFile.toString());
        String secondKey = TextFiles.read(keyFile);
        assertDropCopyHasStrategy();
        assertThat(keys.getStrategyKeyFile(2)).hasContent(tradingKey);

        run("keys revoke --strategy 2").expectDone();
        assertDropCopyHasStrategy();
        for (String revokedKey : List.of(firstKey, secondKey)) {
            TextFiles.writeSecret(keyFile, revokedKey);
            CommandRun dropCopy = run("drop-copy --account ACCOUNT1");
            assertThat(dropCopy.exitCode()).isEqualTo(ExitCodes.REFUSED);
            assertThat(dropCopy.output()).doesNotContain("\"strategy\":2");
        }
    }

    private void assertDropCopyHasStrategy() {
        run("drop-copy --account ACCOUNT1").expectDone().expectOutput("ACKED", "\"strategy\":2", "CANCELED");
    }
}
