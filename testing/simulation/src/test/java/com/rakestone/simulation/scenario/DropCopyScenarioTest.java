package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ALPHA is QuickFIX/J, with the order session 1 and possibly the drop copy 2. */
class DropCopyScenarioTest extends ClusterScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyADropCopyBooksTheBustThatAResetDiscards(boolean hasDropCopy) {
        options.builder
                .fixVenues("ALPHA"::equals, List.of("sequence_reset=scheduled"))
                .fixDropCopies(hasDropCopy);
        startUncheckedCluster();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.FILLED);
        cluster.setPartitioned(venue, cluster.getNodes(), true);
        group.replicas().forEach(replica -> cluster.resetConnections(replica, venue));
        cluster.runFor(Duration.ofMillis(100));
        venue.bustFill(venue.listRows(LedgerRowType.FILLED).get(0));

        venue.kill();
        venue.resetNumbers(1);
        venue.start();
        cluster.setPartitioned(venue, cluster.getNodes(), false);
        cluster.runFor(Duration.ofSeconds(1));
        group.findPrimary().orElseThrow().restart();
        cluster.runFor(Duration.ofSeconds(6));

        assertThat(listEvents(order))
                .filteredOn(event -> event.type == EventType.BUSTED)
                .extracting(event -> event.quantity)
                .isEqualTo(hasDropCopy ? List.of(QUANTITY) : List.of());
        awaitEvent(sendOrder(), EventType.ACCEPTED);
    }
}
