package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.AdminClient;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.Outcome;
import com.rakestone.config.AdminRole;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.KeyDirectory;
import com.rakestone.transport.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The procedure in docs/operating/maintenance.md for a leaked cluster secret. */
@Tag("slow")
class SecretRotationTest extends ClusterTestBase {
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.venueNames(List.of("ALPHA"));
    }

    @Test
    void newSecretKeepsTheOrdersAndEndsEveryOldKey() throws IOException {
        submitRestingOrder(1, 1).expectDone();
        KeyDirectory keys = new KeyDirectory(cluster.getConfiguration());
        Credential oldKey = keys.loadAdminKey(AdminRole.OPERATE);

        cluster.stop();
        Files.delete(keys.getClusterSecretFile());
        run("keys init").expectDone();
        startNodes();

        run("order cancel --strategy 1 --id 2 --orig-id 1 --wait 30").expectOutput("CANCELED");
        try (AdminClient client = new AdminClient(
                cluster.getConfiguration(), oldKey, AdminClient.createTransport(cluster.getConfiguration()))) {
            assertThat(client.sendToReplica(1, 0, new AdminRequest.GetStatus(), TIMEOUT)
                            .outcome())
                    .isEqualTo(Outcome.REFUSED);
        }
    }
}
