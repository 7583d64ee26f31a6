package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.client.StateImage;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ObserverNode;
import com.rakestone.simulation.operator.ConfigurationEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AddedVenueScenarioTest extends GroupChangeScenario {
    /** The case of seed 9020032619 in journal/simulation.md. */
    @Test
    void observerThatStartedBeforeAVenueWasAddedGetsItsOrdersWithAPlaceholder() {
        startCluster();
        List<StateImage.OpenOrder> observedOrders = new ArrayList<>();
        cluster.addListener(new ClusterListener() {
            @Override
            public void onStateImage(ObserverNode receiver, int groupId, StateImage image) {
                observedOrders.addAll(image.openOrders());
            }
        });
        ObserverNode observer = cluster.addObserver(strategy.getStrategyId());
        observer.setPaused(true);
        ClusterConfiguration edited =
                ConfigurationEdit.ADD_VENUE.applyTo(cluster.getConfiguration(), cluster.getRandom());
        new ConfigurationChange(createRequests(edited, this::createOrigin), Set.of()).applyChange(createOrigin());
        cluster.setConfiguration(edited);
        cluster.runUntilSettled();
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        awaitEvent(sendOrder(strategy, cluster.getVenues().get(2), RESTING_PRICE), EventType.ACCEPTED);

        observer.setPaused(false);
        cluster.runUntil(() -> !observedOrders.isEmpty());

        assertThat(observedOrders).map(StateImage.OpenOrder::venue).containsExactlyInAnyOrder("ALPHA", "venue 3");
        invariants.settleAndCheck();
    }
}
