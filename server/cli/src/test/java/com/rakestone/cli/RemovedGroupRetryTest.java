package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.Layout;
import com.rakestone.config.StrategyConfiguration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A late retry after a move from group 2 to group 1, which has never traded, and the removal of group 2. */
@Tag("slow")
class RemovedGroupRetryTest extends ClusterTestBase {
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.layout(Layout.PER_ACCOUNT)
                .venueNames(List.of("ALPHA"))
                .strategies(ClusterBuilder.createStrategies(2));
    }

    @Test
    void retryWithoutDayIsRefused() {
        submitRestingOrder(2, 1).expectDone();
        run("day close").expectDone();
        removeSecondGroup(cluster.getConfiguration());
        run("config apply --abandon-group 2").expectDone();
        assertThat(new KeyDirectory(cluster.getConfiguration()).loadRemovedSessionIds())
                .containsExactly(2);
        openNextDay();

        submitRestingOrder(2, 1).expectErrorLine(ExitCodes.REFUSED, "a group that has been removed may have used ID 1");
    }

    private void removeSecondGroup(ClusterConfiguration base) {
        new ClusterConfiguration(
                        base.version(),
                        base.clusterId(),
                        base.keyDirectory(),
                        base.symbolsFile(),
                        base.limitsFile(),
                        base.durability(),
                        base.tls(),
                        base.tlsOptional(),
                        base.gateway(),
                        base.capacities(),
                        List.of(base.getGroup(1)),
                        base.venues(),
                        base.getSessionsOfGroup(1),
                        base.adminKeys(),
                        List.of(base.getStrategy(1), new StrategyConfiguration(2, List.of("ACCOUNT1"))))
                .write(cluster.getConfigurationFile());
    }
}
