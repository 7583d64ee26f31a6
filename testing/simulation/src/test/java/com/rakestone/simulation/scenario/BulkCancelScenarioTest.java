package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.EventType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BulkCancelScenarioTest extends ClusterScenario {
    /** The cancel-all takes two steps. */
    private static final int ORDER_COUNT = 4200;

    @Test
    void cancelAllContinuesAfterAFailoverAndSkipsALaterOrder() {
        startWithRestingOrders();
        TraceRow cancelAll = createRequest(Action.CANCEL_ALL, venue.getName());
        strategy.sendRequest(cancelAll);
        TraceRow order = sendOrder();
        awaitEvent(cancelAll, EventType.ACKED);

        primary.kill();

        invariants.settleAndCheck();
        assertThat(listEventTypes(order)).containsExactly(EventType.ACKED, EventType.ACCEPTED);
    }

    /** A random run allows 15 s for the 18,000 events of 6,000 canceled orders. This is a fifth of both. */
    @Test
    void replayAfterACancelAllAtAFixVenueDelivers1200EventsPerSecond() {
        assertThat(measureReplayAfterACancelAll()).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    @ExpectedToFail(value = "a replay has one disk read in progress at a time", withExceptions = AssertionError.class)
    void replayFromASlowDiskDelaysRequestsUnderOneSecond() {
        assertThat(measureReplayAfterACancelAll()).isLessThan(Duration.ofSeconds(1));
    }

    private Duration measureReplayAfterACancelAll() {
        options.bufferScale = 4;
        options.busyStepNs = TimeUnit.MILLISECONDS.toNanos(1);
        options.threadSkipProbability = 0.4;
        options.builder.fixVenues(name -> true, List.of("sequence_reset=never"));
        startCluster();
        IntStream.range(0, 1200).forEach(index -> sendOrder());
        cluster.runUntilSettled();
        strategy.sendRequest(createRequest(Action.CANCEL_ALL, venue.getName()));
        cluster.runUntil(() -> strategy.getLog().getEvents().size() > 3600);
        primary.getDisk().setLatency(Duration.ofMillis(3));

        strategy.setResumeSequenceSelector(sequence -> 0);
        strategy.restart();

        return cluster.runUntil(strategy::isIdle);
    }

    /** A page holds about six of the 1,200 events, so one page in every second duty cycle takes over 400 ms. */
    @Test
    void replayFromTheDiskSendsAPageInEachDutyCycle() {
        options.busyStepNs = TimeUnit.MILLISECONDS.toNanos(1);
        options.builder.fixVenues(name -> true, List.of("sequence_reset=never"));
        startCluster();
        IntStream.range(0, 600).forEach(index -> sendOrder());
        cluster.runUntilSettled();

        strategy.setResumeSequenceSelector(sequence -> 0);
        strategy.restart();

        assertThat(cluster.runUntil(strategy::isIdle)).isLessThan(Duration.ofMillis(300));
    }

    private void startWithRestingOrders() {
        options.bufferScale = 16;
        startCluster();
        for (int count = 0; count < ORDER_COUNT; count++) {
            sendOrder();
        }
        cluster.runUntilSettled();
        group.replicas().forEach(replica -> replica.getDisk().setLatency(Duration.ofMillis(5)));
    }
}
