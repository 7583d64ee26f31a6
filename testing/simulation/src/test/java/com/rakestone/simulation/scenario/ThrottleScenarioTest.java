package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quickfix.field.GapFillFlag;

/** A saturated FIX session. Its venue fails the run if any second has more messages than the throttle. */
class ThrottleScenarioTest extends ClusterScenario {
    private static final int THROTTLE = 400;

    private void saturateSession(int throttle) {
        options.limits = ClusterOptions::createAmpleLimits;
        options.builder.fixVenues("ALPHA"::equals, List.of("max_requests_per_second=" + throttle));
        startCluster();
        sendOrders(Duration.ofMillis(1500));
    }

    @Test
    void undisturbedSessionReachesItsThrottle() {
        saturateSession(THROTTLE);
        assertThat(sendOrders(Duration.ofSeconds(2))).isGreaterThan(2 * THROTTLE * 95 / 100);
    }

    @Test
    void burstAfterAStalledPathIsWithinTheThrottle() {
        saturateSession(THROTTLE);
        cluster.getLink(primary, venue).setBlocked(true);
        sendOrders(Duration.ofMillis(400));
        cluster.getLink(primary, venue).setBlocked(false);

        assertThat(sendOrders(Duration.ofSeconds(2))).isGreaterThan(2 * THROTTLE * 90 / 100);
    }

    @Test
    void successorCountsTheBurstOfItsPredecessor() {
        saturateSession(THROTTLE);
        cluster.getLink(primary, venue).setBlocked(true);
        sendOrders(Duration.ofMillis(400));
        cluster.getLink(primary, venue).setBlocked(false);
        primary.kill();

        assertThat(sendOrders(Duration.ofSeconds(2))).isGreaterThan(2 * THROTTLE * 70 / 100);
    }

    @Test
    void gapFillsOfAHaltAreWithinTheThrottle() {
        saturateSession(THROTTLE);
        AtomicLong gapFillCount = countFrames(frame -> frame.schema() == WireFrame.Schema.FIX
                && frame.getFixField(GapFillFlag.FIELD).equals("Y"));
        executeCommand(new Command.Halt(HaltTarget.ofStrategy(strategy.getStrategyId())));
        strategy = otherStrategy;

        assertThat(sendOrders(Duration.ofSeconds(2))).isGreaterThan(2 * THROTTLE * 90 / 100);
        assertThat(gapFillCount).hasPositiveValue();
    }

    @ParameterizedTest
    @CsvSource({"10, 900", "10, 2000", "30, 900"})
    void burstAfterAStalledPathIsWithinALowThrottle(int throttle, int stallMs) {
        saturateSession(throttle);
        cluster.getLink(primary, venue).setBlocked(true);
        sendOrders(Duration.ofMillis(stallMs));
        cluster.getLink(primary, venue).setBlocked(false);

        assertThat(sendOrders(Duration.ofSeconds(4))).isGreaterThan(throttle);
    }

    /** The stall outlasts the connection and moves the role. Nothing bounds what a venue still reads from an old connection. */
    @ParameterizedTest
    @CsvSource({"10, 4", "400, 2"})
    void venueThatDiscardsAStalledConnectionGetsNoBurst(int throttle, int recoverySeconds) {
        saturateSession(throttle);
        cluster.getLink(primary, venue).setBlocked(true);
        sendOrders(Duration.ofSeconds(8));
        cluster.resetConnections(venue, primary);
        cluster.getLink(primary, venue).setBlocked(false);

        assertThat(sendOrders(Duration.ofSeconds(recoverySeconds))).isGreaterThan(throttle);
    }

    @Test
    @ExpectedToFail(
            value = "the venue reads the former primary's connection after the successor's logon",
            withExceptions = AssertionError.class)
    void burstFromAStalledConnectionIsWithinTheSuccessorsThrottle() {
        burstAfterAStalledPathIsWithinALowThrottle(10, 8000);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 60})
    void successorCountsABurstThatItsPredecessorHasSeenConfirmed(int throttle) {
        saturateSession(throttle);
        cluster.getLink(primary, venue).setBlocked(true);
        sendOrders(Duration.ofMillis(400));
        cluster.getLink(primary, venue).setBlocked(false);
        int arrivalCount = venue.getRows().size();
        cluster.runUntil(() -> venue.getRows().size() > arrivalCount);
        sendOrders(Duration.ofMillis(50));
        primary.kill();

        assertThat(sendOrders(Duration.ofSeconds(4))).isGreaterThan(throttle);
    }

    /** Offers 500 orders a second, and returns how many have arrived meanwhile. */
    private int sendOrders(Duration duration) {
        int initialCount = venue.listRows(LedgerRowType.NEW).size();
        for (long endTimeNs = cluster.getTimeNs() + duration.toNanos(); cluster.getTimeNs() < endTimeNs; ) {
            sendOrder();
            cluster.runFor(Duration.ofMillis(2));
        }
        return venue.listRows(LedgerRowType.NEW).size() - initialCount;
    }
}
