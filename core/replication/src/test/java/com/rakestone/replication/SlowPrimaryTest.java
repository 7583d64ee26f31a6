package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every duration is simulated time. */
class SlowPrimaryTest extends GroupFixture {
    @ParameterizedTest
    @CsvSource({"5, 50, 450", "10, 50, 500", "25, 50, 950", "1, 10, 650", "15, 85, 500"})
    void throttledPrimaryHandsOverWhileRequestsWait(int runMs, int periodMs, int maxDurationMs) {
        delayRequests();

        runThrottled(primary::equals, runMs, periodMs, maxDurationMs);

        assertThat(group.history.getLastTakeover().detection().isHandover()).isTrue();
        assertThat(getTakeoverCount()).isEqualTo(1);
    }

    @Test
    void throttledPrimaryStaysWhileNoRequestWaits() {
        runThrottled(primary::equals, 25, 50, 3000);

        assertThat(getTakeoverCount()).isZero();
    }

    @Test
    void throttledPrimaryChoosesTheStandbyThatIsNotThrottled() {
        delayRequests();

        runThrottled(node -> !node.equals(standbyB), 10, 50, 1000);

        assertThat(standbyB.isActivePrimary()).isTrue();
        assertThat(getTakeoverCount()).isEqualTo(1);
    }

    @Test
    void throttledPrimaryStaysIfTheStandbysReachLess() {
        delayRequests();
        primary.replica.setReachability(1, true);

        runThrottled(primary::equals, 5, 50, 2000);

        assertThat(getTakeoverCount()).isZero();
    }

    @Test
    void pauseOfTheWholeGroupCausesNoHandover() {
        delayRequests();

        runThrottled(node -> true, 500, 2500, 6000);

        assertThat(getTakeoverCount()).isZero();
    }

    @Test
    void successorUnderTheSameQuotaStaysUntilItIsSlowerStill() {
        delayRequests();
        runThrottled(node -> node.replica.isPrimary(), 25, 50, 4000);
        assertThat(getTakeoverCount()).isEqualTo(1);

        runThrottled(group.getPrimary()::equals, 2, 50, 2000);

        assertThat(getTakeoverCount()).isEqualTo(2);
    }

    @Test
    void eachThrottledPrimaryHandsOver() {
        delayRequests();
        for (int round = 1; round <= 4; round++) {
            runThrottled(group.getPrimary()::equals, 5, 50, 450);
            assertThat(getTakeoverCount()).isEqualTo(round);
            group.runWithLoad(600);
        }
    }

    @Test
    void distantPrimaryHandsOverOnlyWhileRequestsWait() {
        delayLinks(primary, 20);
        group.runWithLoad(2000);
        assertThat(getTakeoverCount()).isZero();

        delayRequests();
        group.runWithLoad(200);

        assertThat(getTakeoverCount()).isEqualTo(1);
    }

    /** The round trip exceeds the timeout of a handover. */
    @Test
    void primaryWithSlowNetworkLosesItsRole() {
        delayLinks(primary, 80);

        group.runWithLoad(600);

        assertThat(group.getPrimary()).isNotNull().isNotSameAs(primary);
        group.runWithLoad(2000);
        assertThat(getTakeoverCount()).isEqualTo(1);
    }

    /** A throttled standby sends few heartbeats, and so measures a shorter round trip on the same link. */
    @ParameterizedTest
    @CsvSource({"40, 1, 50", "20, 2, 40"})
    void slowLinkToTheOnlyStandbyCausesNoHandover(int delayMs, int runMs, int periodMs) {
        delayRequests();
        standbyB.kill();
        delayLinks(primary, delayMs);

        runThrottled(standbyA::equals, runMs, periodMs, 2000);

        assertThat(getTakeoverCount()).isZero();
    }

    @Test
    void primaryWithSlowDiskHandsOverOnlyWhileRequestsWait() {
        runWithSlowDisks(primary::equals, 1000);
        assertThat(getTakeoverCount()).isZero();

        delayRequests();
        runWithSlowDisks(primary::equals, 400);

        assertThat(getTakeoverCount()).isEqualTo(1);
    }

    /** The process and its disk run, but the replication thread also serves the strategies. */
    @Test
    void longDutyCyclesCauseNoHandover() {
        delayRequests();
        for (int timeMs = 0; timeMs < 3000; timeMs++) {
            primary.isReplicaThreadBusy = timeMs % 60 != 0;
            group.runWithLoad(1);
        }

        assertThat(getTakeoverCount()).isZero();
    }

    @Test
    void slowDisksOfTheWholeGroupCauseNoHandover() {
        runWithSlowDisks(node -> true, 3000);

        assertThat(getTakeoverCount()).isZero();
    }

    @Test
    void slowNetworkOfTheWholeGroupCausesNoHandover() {
        delayRequests();
        group.nodes.forEach(node -> delayLinks(node, 40));

        group.runWithLoad(3000);

        assertThat(getTakeoverCount()).isZero();
    }

    /** The primary applies half of the entries that arrive, because it also serves the strategies. */
    @Test
    void lagUnderOverloadCausesNoHandover() {
        primary.application.setStalled(true);
        for (int timeMs = 0; timeMs < 4000; timeMs += 2) {
            group.runWithLoad(2);
            primary.application.advanceStalledPosition();
        }

        assertThat(getTakeoverCount()).isZero();
        assertThat(primary.replica.isLagging()).isTrue();
    }

    private void delayRequests() {
        group.nodes.forEach(node -> node.replica.setRequestAgeNs(TimeUnit.MILLISECONDS.toNanos(200)));
    }

    private void runThrottled(Predicate<TestNode> isThrottled, int runMs, int periodMs, int durationMs) {
        for (int timeMs = 0; timeMs < durationMs; timeMs++) {
            for (TestNode node : group.nodes) {
                node.isPaused = timeMs % periodMs >= runMs && isThrottled.test(node);
            }
            group.runWithLoad(1);
        }
        group.nodes.forEach(node -> node.isPaused = false);
    }

    private void runWithSlowDisks(Predicate<TestNode> isSlow, int durationMs) {
        for (int timeMs = 0; timeMs < durationMs; timeMs++) {
            for (TestNode node : group.nodes) {
                node.isDiskStalled = timeMs % 120 != 0 && isSlow.test(node);
            }
            group.runWithLoad(1);
        }
    }

    private void delayLinks(TestNode node, int delayMs) {
        for (TestNode other : group.nodes) {
            group.network.getLink(node.host, other.host).setDelayNs(TimeUnit.MILLISECONDS.toNanos(delayMs));
            group.network.getLink(other.host, node.host).setDelayNs(TimeUnit.MILLISECONDS.toNanos(delayMs));
        }
    }
}
