package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.Layout;
import com.rakestone.config.TextFiles;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A late retry after a move from group 1 to group 2, which has never traded, while group 1 is down. */
@Tag("slow")
class FormerGroupOutageTest extends ClusterTestBase {

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.layout(Layout.PER_ACCOUNT).venueNames(List.of("ALPHA"));
    }

    @Test
    void retryWithoutDayIsNotSent() {
        submitRestingOrder(1, 1).expectDone();
        writeFile(
                "cluster.toml",
                TextFiles.read(cluster.getConfigurationFile()).replace("[\"ACCOUNT1\"]", "[\"ACCOUNT2\"]"));
        run("day close").expectDone();
        run("config apply").expectDone();
        openNextDay();
        cluster.getGateways().stream()
                .filter(gateway -> gateway.getName().startsWith("gateway-1-"))
                .forEach(gateway -> gateway.getChild().kill());

        CommandRun retry = run(
                "order submit --strategy 1 --id 1 --venue ALPHA --symbol SYM2 --side BUY --quantity 10 --price 95 --timeout 10");

        assertThat(retry.output()).doesNotContain("ACKED");
    }
}
