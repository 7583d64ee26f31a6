package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.client.NewOrder;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.GatewayNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Orders become too old outside the strategy stage. */
class TransitAgeScenarioTest extends ClusterScenario {
    @Test
    void requestThatWaitsForTheSequencerIsDeniedByItsOwnAge() {
        startUncheckedCluster();
        CachingTrader trader = new CachingTrader(cluster, 1);
        long restingId = trader.submitOrder("ALPHA", Side.BUY, 10, RESTING_PRICE);
        trader.awaitIdle();
        trader.events.clear();
        long creationTimeNs = cluster.getTimeNs() - Duration.ofMillis(880).toNanos();

        primary.setStageStalled(Stage.SEQUENCER, true);
        trader.client.submitOrder(createOrder(2).setCreationTimeNs(creationTimeNs));
        trader.client.submitOrder(createOrder(3));
        trader.client.submitOrder(createOrder(4)
                .setCreationTimeNs(creationTimeNs)
                .setUserTag("tag")
                .setSendDeadlineNs(Long.MAX_VALUE));
        trader.client.replaceOrder("ALPHA", 5, restingId, 20, RESTING_PRICE, creationTimeNs);
        cluster.runFor(Duration.ofMillis(40));
        primary.setStageStalled(Stage.SEQUENCER, false);
        trader.awaitIdle();
        trader.client.submitOrder(createOrder(4).setUserTag("tag").setSendDeadlineNs(Long.MAX_VALUE));
        trader.awaitIdle();

        assertThat(listOutcomeReasons(trader.events))
                .containsExactly(
                        Reason.ORDER_TOO_OLD,
                        Reason.NONE,
                        Reason.ORDER_TOO_OLD,
                        Reason.ORDER_TOO_OLD,
                        Reason.ORDER_TOO_OLD);
    }

    @Test
    void lastingDelayOfTheUplinkCountsAsAge() {
        startUncheckedCluster();
        for (GatewayNode replica : group.replicas()) {
            cluster.getLink(strategy, replica).setDelayNs(Duration.ofSeconds(2).toNanos());
        }
        cluster.runFor(Duration.ofSeconds(9));

        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.ORDER_TOO_OLD);
    }

    private static List<Reason> listOutcomeReasons(List<Event> events) {
        return events.stream()
                .filter(event -> event.isOutcome() || event.type == EventType.ID_CONFLICT)
                .map(event -> event.reason)
                .toList();
    }

    private static NewOrder createOrder(long clientOrderId) {
        return new NewOrder()
                .setClientOrderId(clientOrderId)
                .setVenue("ALPHA")
                .setAccount(CachingTrader.ACCOUNT)
                .setSymbol("AAA")
                .setSide(Side.BUY)
                .setQuantity(1)
                .setPrice(RESTING_PRICE);
    }
}
