package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A FIX session with a throttle of 10 is offered 30 orders a second. Its venue fails the run if any second has more than 10 messages. */
class ThrottledFailoverScenarioTest extends ClusterScenario {
    private static final Duration ORDER_INTERVAL = Duration.ofMillis(33);

    private final Map<Long, Long> sendTimesNs = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"false, 2000", "false, 2300", "true, 2000", "true, 2300"})
    void ordersResumeWithinOneSecond(boolean isHandover, int faultTimeMs) {
        runFailover(isHandover, Duration.ofMillis(faultTimeMs));

        assertThat(findLongestGap()).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    @ExpectedToFail(
            value = "a queued order waits for the failover and then for its turn",
            withExceptions = AssertionError.class)
    void queuedOrderArrivesWithinOneSecond() {
        runFailover(false, Duration.ofSeconds(2));

        assertThat(venue.listRows(LedgerRowType.NEW))
                .allMatch(row -> Duration.ofNanos(row.getTimeNs() - sendTimesNs.get(row.getClientOrderId()))
                                .toSeconds()
                        < 1);
    }

    /** The halt turns the numbers that the first primary has not written into adjacent gap fills. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void venueThatRequestsAResendInRangesRecoversWithoutAStall(int rangeLength) {
        options.fixRequestChunkSize = rangeLength;
        saturateSession(Duration.ofSeconds(2));
        executeCommand(new Command.Halt(HaltTarget.ofStrategy(strategy.getStrategyId())));
        primary.kill();
        strategy = otherStrategy;
        int initialCount = venue.listRows(LedgerRowType.NEW).size();

        sendOrders(Duration.ofSeconds(4));

        assertThat(venue.listRows(LedgerRowType.NEW)).hasSizeGreaterThan(initialCount);
    }

    private void saturateSession(Duration duration) {
        options.limits = ClusterOptions::createAmpleLimits;
        options.builder.fixVenues("ALPHA"::equals, List.of("max_requests_per_second=10"));
        startCluster();
        sendOrders(duration);
    }

    private void runFailover(boolean isHandover, Duration faultTime) {
        saturateSession(faultTime);
        if (isHandover) {
            cluster.getOperator()
                    .getClient()
                    .transferPrimary(group.id(), standbyA.getIdentity().replicaId(), Duration.ofSeconds(1));
        } else {
            primary.kill();
        }
        sendOrders(Duration.ofSeconds(4));
    }

    private void sendOrders(Duration duration) {
        for (long count = duration.dividedBy(ORDER_INTERVAL); count > 0; count--) {
            sendTimesNs.put(sendOrder().clientOrderId, cluster.getTimeNs());
            cluster.runFor(ORDER_INTERVAL);
        }
    }

    /** Returns the longest time without an order's arrival at the venue, from the first one until now. */
    private Duration findLongestGap() {
        long[] timesNs = LongStream.concat(
                        venue.listRows(LedgerRowType.NEW).stream().mapToLong(LedgerRow::getTimeNs),
                        LongStream.of(cluster.getTimeNs()))
                .toArray();
        return Duration.ofNanos(IntStream.range(1, timesNs.length)
                .mapToLong(index -> timesNs[index] - timesNs[index - 1])
                .max()
                .orElseThrow());
    }
}
