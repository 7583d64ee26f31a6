package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.client.ClientOptions;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.ClusterOptions;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new instance sends the previous day's orders again. See journal/retries.md. */
class PreviousDayRetryScenarioTest extends ClusterScenario {
    private static final int NEXT_DAY = ClusterOptions.FIRST_TRADING_DAY + 1;

    /** The first IDs are in the secondary index, and the later ones in the event tree. */
    private static final int ORDER_COUNT = 20;

    private List<TraceRow> orders;
    private TraceRow deniedOrder;

    @BeforeEach
    void tradeAndOpenNextDay() {
        startUncheckedCluster();
        orders = Stream.generate(() -> sendOrder(strategy, venue, CROSSING_PRICE))
                .limit(ORDER_COUNT)
                .toList();
        orders.forEach(order -> awaitEvent(order, EventType.ACCEPTED));
        executeCommand(new Command.CloseDay());
        cluster.runUntil(group::isDayClosed);
        deniedOrder = sendOrder();
        awaitEvent(deniedOrder, EventType.DENIED);
        executeCommand(new Command.OpenDay(NEXT_DAY));
    }

    @Test
    void retryWithoutAResumePointDoesNotReachTheVenue() {
        startInstance(ClientOptions.Builder::replayFromStartOfDay);

        orders.forEach(strategy::sendRequest);

        orders.forEach(order -> assertRefused(awaitOutcome(order)));
        cluster.runFor(Duration.ofSeconds(1));
        assertArrivedOrders(orders.toArray(TraceRow[]::new));
    }

    @Test
    void retryIsRefusedAfterANewOrderAndATakeover() {
        startInstance(ClientOptions.Builder::replayFromStartOfDay);
        awaitEvent(sendOrder(), EventType.ACKED);
        primary.kill();

        strategy.sendRequest(orders.get(0));

        assertRefused(awaitOutcome(orders.get(0)));
    }

    @Test
    void orderThatThePreviousDayDeniedIsNewAndDoesNotEndTheCheck() {
        startInstance(ClientOptions.Builder::replayFromStartOfDay);

        strategy.sendRequest(deniedOrder);
        assertThat(awaitOutcome(deniedOrder).type).isEqualTo(EventType.ACKED);
        strategy.sendRequest(orders.get(0));

        assertRefused(awaitOutcome(orders.get(0)));
    }

    @Test
    void programThatRestartsItsIdsCanRepeatALaterOrder() {
        startInstance(ClientOptions.Builder::replayFromStartOfDay);
        orders.get(0).quantity++;

        orders.forEach(strategy::sendRequest);

        orders.forEach(order -> assertThat(awaitOutcome(order).type).isEqualTo(EventType.ACKED));
    }

    @Test
    void sameOrderIsNewWithAResumePointOfTheNewDay() {
        startInstance(builder -> {});

        strategy.sendRequest(orders.get(0));

        assertThat(awaitOutcome(orders.get(0)).type).isEqualTo(EventType.ACKED);
    }

    private void startInstance(Consumer<ClientOptions.Builder> settings) {
        strategy.setClientSettings(settings);
        strategy.startTradingDay(NEXT_DAY);
    }

    private static void assertRefused(Event answer) {
        assertThat(answer.type).isEqualTo(EventType.ID_CONFLICT);
        assertThat(answer.reason).isEqualTo(Reason.PREVIOUS_DAY);
    }
}
