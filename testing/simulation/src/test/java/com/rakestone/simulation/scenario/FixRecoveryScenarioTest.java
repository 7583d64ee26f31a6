package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** QuickFIX/J rejects long ResendRequests, after a connection has lost the acceptances of 40 orders. */
class FixRecoveryScenarioTest extends ClusterScenario {
    private static final int ORDER_COUNT = 40;

    @Test
    void gapAboveTheVenuesLimitIsRecovered() {
        List<TraceRow> orders = loseAcceptances(10);

        cluster.runFor(Duration.ofSeconds(1));

        assertThat(orders).allMatch(order -> listEventTypes(order).contains(EventType.ACCEPTED));
        assertThat(primary.getEngine().getSummary().alarms()).isEmpty();
    }

    @Test
    void killReachesTheVenueBeforeTheRecoveryEnds() {
        List<TraceRow> orders = loseAcceptances(1);

        executeCommand(new Command.Kill(HaltTarget.FIRM));
        cluster.runFor(Duration.ofMillis(600));
        assertThat(venue.listRows(LedgerRowType.CANCELED)).hasSize(ORDER_COUNT);
        assertThat(orders).allMatch(order -> listEventTypes(order).equals(List.of(EventType.ACKED)));

        cluster.runUntil(() -> queryWorkingNotional() == 0);
        cluster.runUntilSettled();
        assertThat(orders)
                .allMatch(order ->
                        listEventTypes(order).equals(List.of(EventType.ACKED, EventType.ACCEPTED, EventType.CANCELED)));
    }

    private List<TraceRow> loseAcceptances(int maxResendCount) {
        options.builder.fixVenues("ALPHA"::equals, List.of("sequence_reset=never"));
        options.maxFixResendCount = maxResendCount;
        startCluster();
        cluster.getLink(venue, primary).setBlocked(true);
        List<TraceRow> orders =
                Stream.generate(this::sendOrder).limit(ORDER_COUNT).toList();
        cluster.runUntil(() -> venue.listRows(LedgerRowType.NEW).size() == ORDER_COUNT);
        cluster.resetConnections(primary, venue);
        cluster.getLink(venue, primary).setBlocked(false);
        return orders;
    }
}
