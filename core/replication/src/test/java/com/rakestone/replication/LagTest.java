package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LagTest extends GroupFixture {
    @Test
    void oneUnappliedEntryMakesStandbyLagAndRefuseHandover() {
        standbyA.application.setStalled(true);
        group.commitEntry();
        group.runFor(700);

        assertThat(getLagMs(standbyA)).isBetween(690L, 720L);
        assertThat(standbyA.getStatus().isCaughtUp()).isFalse();
        assertThat(primary.getStatus().peers().get(0).lagNs()).isGreaterThan(group.options.maxLagNs());
        assertThat(primary.replica.transferPrimary(standbyA.id, "test").isAccepted())
                .isFalse();

        standbyA.application.setStalled(false);
        group.runFor(20);
        assertThat(primary.replica.transferPrimary(standbyA.id, "test").isAccepted())
                .isTrue();
    }

    @Test
    void idlePeriodDoesNotCountAsLag() {
        group.runFor(3000);
        standbyA.application.setStalled(true);
        group.commitEntry();
        group.runFor(30);

        assertThat(getLagMs(standbyA)).isBetween(20L, 50L);
    }

    @Test
    void restartedStandbyReportsItsDowntimeAsLagImmediately() {
        group.commitEntry();
        standbyA.kill();
        group.runWithLoad(1000);
        standbyA.start();
        standbyA.application.setStalled(true);
        group.runUntil(() -> standbyA.getStatus().primaryId() == primary.id);

        assertThat(getLagMs(standbyA)).isGreaterThanOrEqualTo(1000);
    }

    @Test
    void electionPrefersStandbyThatIsNotLagging() {
        standbyA.application.setStalled(true);
        group.commitEntry();
        group.runFor(700);

        primary.kill();
        group.commitEntry();

        assertThat(group.getPrimary()).isSameAs(standbyB);
        assertThat(getTakeoverCount()).isEqualTo(1);
    }

    @Test
    void replayingWinnerHandsOverAsSoonAsItHasSentItsEntries() {
        standbyA.application.setStalled(true);
        group.commitEntry();
        group.runFor(700);
        group.partition(primary, standbyB);
        group.commitEntry();
        primary.kill();
        group.runUntil(() -> standbyA.getStatus().primaryId() == standbyA.id);

        assertThat(group.runUntil(standbyB::isActivePrimary)).isLessThan(30);
    }

    @Test
    void laggingPrimaryHandsOver() {
        primary.application.setStalled(true);
        group.commitEntry();

        assertThat(group.runUntil(() -> !primary.isActivePrimary())).isBetween(500, 800);
    }

    @Test
    void electionPrefersStandbyWithLowerMeanLag() {
        stallPeriodically(standbyA.application::setStalled);
        primary.kill();
        group.commitEntry();

        assertThat(group.getPrimary()).isSameAs(standbyB);
        assertThat(getTakeoverCount()).isEqualTo(1);
    }

    @Test
    void handoverPrefersStandbyWhoseHostDoesNotStall() {
        stallPeriodically(isStalled -> standbyA.isPaused = isStalled);

        assertThat(primary.replica.transferPrimary(Replica.NO_REPLICA, "test").message())
                .isEqualTo("handing over to replica " + standbyB.id);
    }

    /** Stalls for 60% of a second under load, and then lets both standbys reach the same position. */
    private void stallPeriodically(Consumer<Boolean> setStalled) {
        for (int cycle = 0; cycle < 20; cycle++) {
            setStalled.accept(true);
            group.runWithLoad(30);
            setStalled.accept(false);
            group.runWithLoad(20);
        }
        group.runFor(50);
    }

    private static long getLagMs(TestNode node) {
        return TimeUnit.NANOSECONDS.toMillis(node.getStatus().lagNs());
    }
}
