package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code config apply} adds the FIX venue CHARLIE, with session 3. */
class FixVenueAdditionScenarioTest extends ClusterScenario {
    @Test
    void additionIsRefusedUntilEveryReplicaHasRestartedWithTheEditedFile() {
        startUncheckedCluster();
        addFixVenueToFile();
        primary.restart();
        standbyA.restart();
        cluster.runFor(Duration.ofSeconds(1));
        String replica = "replica " + standbyB.getIdentity().replicaId() + " of group 1";

        assertThatThrownBy(this::applyFile).hasMessageContaining(replica + " started without it");
        standbyB.kill();
        assertThatThrownBy(this::applyFile).hasMessageContaining(replica + " is unreachable");
        assertThat(countSessions()).isEqualTo(2);

        standbyB.start();
        cluster.runFor(Duration.ofSeconds(1));
        applyFile();
        assertThat(countSessions()).isEqualTo(3);
    }

    private void addFixVenueToFile() {
        AtomicInteger lastPort = new AtomicInteger(20_000);
        ClusterConfiguration template = options.builder
                .venueNames(List.of("ALPHA", "BRAVO", "CHARLIE"))
                .fixVenues("CHARLIE"::equals, List.of())
                .build(1, Path.of("/simulation"), () -> Address.ofLoopback(lastPort.incrementAndGet()));
        ClusterConfiguration old = cluster.getConfiguration();
        cluster.setConfiguration(new ClusterConfiguration(
                old.version(),
                old.clusterId(),
                old.keyDirectory(),
                old.symbolsFile(),
                old.limitsFile(),
                old.durability(),
                old.tls(),
                old.tlsOptional(),
                old.gateway(),
                old.capacities(),
                old.groups(),
                Stream.concat(old.venues().stream(), Stream.of(template.getVenue("CHARLIE")))
                        .toList(),
                template.sessions(),
                old.adminKeys(),
                old.strategies()));
    }

    private void applyFile() {
        new ConfigurationChange(cluster.getOperator().createRequests(cluster.getConfiguration()), Set.of())
                .applyChange(cluster.getOperator().createOrigin())
                .forEach(GroupResult::requireDone);
    }

    private int countSessions() {
        return group.findPrimary()
                .orElseThrow()
                .getEngine()
                .getSummary()
                .sessions()
                .size();
    }
}
