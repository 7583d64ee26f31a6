package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.config.ClusterBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the files of one real replica show to be committed. */
@Tag("slow")
class CommitRecordTest extends ClusterTestBase {
    private static final int BLOCK_LENGTH = 4096;

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.venueNames(List.of("ALPHA")).addOverrides(List.of("gateway.segment_size_mib=4"));
    }

    @Test
    void oneReplicaShowsItsCommitsAndItsZeroedLastBlocks() throws IOException {
        int replicaId = awaitPrimaryId();
        submitRestingOrder(1, 7).expectDone();

        CommandRun export = run("audit export --json --replica", replicaId, "--output", directory.resolve("audit.csv"))
                .expectDone();

        assertThat(export.getJson("/journals/0/known_committed").asBoolean()).isTrue();
        assertThat(directory.resolve("audit.csv")).content().contains(",EVENT,ACKED,");

        cluster.getGateway(1, replicaId).findProcess().orElseThrow().destroyForcibly();
        await().atMost(TIMEOUT).until(() -> !cluster.getGateway(1, replicaId).isRunning());
        run("journal verify --replica", replicaId).expectDone();
        zeroLaterBlocks(
                cluster.getConfiguration().getGroup(1).getReplica(replicaId).dataDirectory());

        CommandRun verification = run("journal verify --replica", replicaId);

        assertThat(verification.output()).contains("which the replica had synced, are missing");
    }

    private static void zeroLaterBlocks(Path dataDirectory) throws IOException {
        Path segment = dataDirectory.resolve("journal-000000000001.seg");
        byte[] bytes = Files.readAllBytes(segment);
        Arrays.fill(bytes, 2 * BLOCK_LENGTH, bytes.length, (byte) 0);
        Files.write(segment, bytes);
    }
}
