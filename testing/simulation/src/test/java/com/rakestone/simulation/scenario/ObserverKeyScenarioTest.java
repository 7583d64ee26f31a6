package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.GatewayClient;
import com.rakestone.config.StrategyClients;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.OrderState;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.transport.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ObserverKeyScenarioTest extends ClusterScenario {
    private final List<Event> events = new ArrayList<>();

    @Test
    void observerKeyCannotTradeOrSupersedeItsStrategy() {
        startCluster();
        startClient(false);

        assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(1))).hasStackTraceContaining("can only observe");
        awaitEvent(sendOrder(), EventType.ACCEPTED);
    }

    @Test
    void observerKeyReceivesNamedExecutionsAcrossAFailoverUntilItIsRevoked() {
        startUncheckedCluster();
        startClient(true);
        primary.kill();
        awaitTakeover();
        cluster.runFor(Duration.ofSeconds(1));
        sendOrder(strategy, venue, CROSSING_PRICE);
        Event.ExecutedOrder expected = new Event.ExecutedOrder("ACCOUNT1", "AAA", Side.BUY);
        cluster.runUntil(() -> events.stream().anyMatch(event -> expected.equals(event.executedOrder)));

        assertThatThrownBy(() -> {
                    executeCommand(new Command.RevokeKeys(Role.STRATEGY, 1, 2));
                    cluster.runFor(Duration.ofSeconds(1));
                })
                .hasStackTraceContaining("KEY_REVOKED");
    }

    @Test
    void replayedEventsHaveTheirOrderAndTheirTimeBeforeAnOutage() {
        startUncheckedCluster();
        long startTimeNs = cluster.getWallClockTimeNs();
        TraceRow order = sendOrder();
        awaitEvent(order, EventType.ACCEPTED);
        long outageTimeNs = cluster.getWallClockTimeNs();
        group.replicas().forEach(GatewayNode::kill);
        cluster.runFor(Duration.ofSeconds(5));
        long restartTimeNs = cluster.getWallClockTimeNs();
        group.replicas().forEach(GatewayNode::start);
        sendCancel(order);
        awaitEvent(order, EventType.CANCELED);

        startClient(true);
        cluster.runUntil(() -> events.stream().anyMatch(event -> event.type == EventType.CANCELED));

        events.removeIf(event -> event.clientOrderId == 0);
        assertThat(events)
                .map(event -> Objects.requireNonNull(event.order))
                .allMatch(state -> state.orderId() == order.clientOrderId
                        && state.venue().equals(order.venue)
                        && state.account().equals(order.account)
                        && state.symbol().equals(order.symbol)
                        && state.side() == order.side
                        && state.timeInForce() == order.timeInForce
                        && state.price() == order.price)
                .map(OrderState::getRemainingQuantity)
                .containsExactly(order.quantity, order.quantity, order.quantity, 0L);
        assertThat(events.get(0).wallClockNs).isBetween(startTimeNs, outageTimeNs);
        assertThat(events.get(3).wallClockNs).isBetween(restartTimeNs, cluster.getWallClockTimeNs());
        assertThat(listEvents(order).get(0).quantity)
                .as("the quantity in the strategy's own ack")
                .isZero();
    }

    private void startClient(boolean isObserver) {
        ClientOptions clientOptions = ClientOptions.builder(
                        cluster.deriveCredential(new Principal(Role.OBSERVER, 1, 1)),
                        StrategyClients.buildRoutes(cluster.getConfiguration(), 1))
                .observer(isObserver)
                .replayFromStartOfDay()
                .build();
        GatewayClient client = new GatewayClient(
                clientOptions,
                (groupId, event) -> events.add(event.copy()),
                cluster.getNetwork().createContext("drop-copy", cluster.getRandom()));
        cluster.addListener(new ClusterListener() {
            @Override
            public void onStep() {
                client.pollAt(cluster.getTimeNs());
            }
        });
    }
}
