package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One strategy sends 20,000 requests a second, which is several times what its window admits. */
class OverloadScenarioTest extends ClusterScenario {
    private final List<TraceRow> requests = new ArrayList<>();
    private TraceRow restingOrder;

    @BeforeEach
    void startOverload() {
        options.bufferScale = 1;
        options.busyStepNs = Duration.ofMillis(1).toNanos();
        startUncheckedCluster();
        strategy.setClientSettings(builder -> builder.maxPendingRequests(65_536));
        strategy.restart();
        restingOrder = sendOrder();
        awaitEvent(restingOrder, EventType.ACCEPTED);
        sendFlood(2_000);
    }

    @Test
    void clientShedsTheExcessAndACancelOfAWorkingOrderArrivesAtOnce() {
        long firstIndex = primary.getEngine().getAppliedIndex();
        sendFlood(100);
        assertThat(primary.getEngine().getAppliedIndex() - firstIndex).isLessThan(1_000);

        sendCancel(restingOrder);
        sendFlood(100);
        assertThat(listEventTypes(restingOrder)).contains(EventType.CANCELED);
        assertThat(cluster.runUntil(strategy::isIdle)).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void everyRetryFromANewInstanceRepeatsItsOutcomeAfterAFailover() {
        primary.kill();
        sendFlood(200);
        cluster.runUntil(strategy::isIdle);
        List<Event> outcomes = listAnswers();
        assertThat(outcomes).anyMatch(event -> event.sequence == 0 && event.reason == Reason.ORDER_TOO_OLD);
        assertThat(outcomes).anyMatch(event -> event.sequence == 0 && event.reason == Reason.UNKNOWN_ORDER);
        Map<Long, Reason> reasonsById =
                outcomes.stream().collect(Collectors.toMap(event -> event.clientOrderId, event -> event.reason));
        assertThat(reasonsById).hasSize(requests.size() + 1);
        int arrivalCount = listLedgerIds(LedgerRowType.NEW).size();

        strategy.restart();
        cluster.runFor(Duration.ofSeconds(2));
        for (int index = 0; index < requests.size(); index += 7) {
            strategy.sendRequest(requests.get(index));
        }
        cluster.runUntil(strategy::isIdle);

        assertThat(listAnswers().subList(outcomes.size(), listAnswers().size()))
                .hasSize((requests.size() + 6) / 7)
                .allMatch(event -> event.sequence == 0 && event.reason == reasonsById.get(event.clientOrderId));
        assertThat(listLedgerIds(LedgerRowType.NEW)).hasSize(arrivalCount);
    }

    private void sendFlood(int durationMs) {
        for (int timeMs = 0; timeMs < durationMs; timeMs++) {
            for (int count = 0; count < 10; count++) {
                TraceRow order = sendOrder();
                requests.addAll(List.of(order, sendCancel(order)));
            }
            cluster.runFor(Duration.ofMillis(1));
        }
    }

    private List<Event> listAnswers() {
        return strategy.getLog().getEvents().stream()
                .map(row -> row.event)
                .filter(Event::isOutcome)
                .toList();
    }
}
