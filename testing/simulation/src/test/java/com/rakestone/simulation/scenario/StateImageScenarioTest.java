package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.client.StateImage;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ImageOrderDecoder;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ObserverNode;
import com.rakestone.simulation.cluster.WireFrame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StateImageScenarioTest extends ClusterScenario implements ClusterListener {
    private static final int ORDER_COUNT = 700;

    private final Map<ObserverNode, StateImage> imagesByObserver = new HashMap<>();
    private final List<EventType> observedEventTypes = new ArrayList<>();
    private TraceRow lastOrder;
    private ObserverNode observer;

    @BeforeEach
    void pauseObserverDuringItsImage() {
        options.bufferScale = 4;
        startCluster();
        cluster.addListener(this);
        for (int count = 0; count < ORDER_COUNT; count++) {
            lastOrder = sendOrder();
        }
        cluster.runUntilSettled();

        observer = cluster.addObserver(strategy.getStrategyId());
        AtomicLong frameCount =
                countFrames(frame -> frame.hasType(WireFrame.Schema.STRATEGY, ImageOrderDecoder.TEMPLATE_ID));
        cluster.runUntil(() -> frameCount.get() > 0);
        observer.setPaused(true);
    }

    @Test
    void stalledImageKeepsTheStateOfItsLogonAndDelaysNoOtherImage() {
        sendCancel(lastOrder);
        awaitEvent(lastOrder, EventType.CANCELED);
        assertThat(awaitImage(cluster.addObserver(strategy.getStrategyId())).openOrders())
                .hasSize(ORDER_COUNT - 1);

        assertThat(awaitImage(observer).openOrders()).hasSize(ORDER_COUNT);
        cluster.runUntil(() -> observedEventTypes.size() == 2);
        assertThat(observedEventTypes).containsExactly(EventType.ACKED, EventType.CANCELED);
    }

    @Test
    void imageRestartsAfterPositionLoad() {
        executeCommand(new Command.LoadPositions(List.of(new OpeningPosition("ACCOUNT1", "BBB", 7))));

        StateImage image = awaitImage(observer);
        assertThat(image.openOrders()).hasSize(ORDER_COUNT);
        assertThat(image.positions()).containsExactly(new StateImage.Position("ACCOUNT1", "BBB", 7));
    }

    @Test
    void imageRestartsAfterFailover() {
        primary.kill();
        assertThat(awaitImage(observer).openOrders()).hasSize(ORDER_COUNT);
    }

    @Override
    public void onStateImage(ObserverNode receiver, int groupId, StateImage image) {
        imagesByObserver.putIfAbsent(receiver, image);
    }

    @Override
    public void onObservedEvent(ObserverNode receiver, int groupId, Event event) {
        if (receiver.equals(observer)) {
            observedEventTypes.add(event.type);
        }
    }

    private StateImage awaitImage(ObserverNode receiver) {
        receiver.setPaused(false);
        cluster.runUntil(() -> imagesByObserver.containsKey(receiver));
        return imagesByObserver.get(receiver);
    }
}
