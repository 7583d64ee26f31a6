package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Automatic handovers while the standbys are as slow as the primary. Every duration is simulated time. */
class BusyGroupHandoverTest extends GroupFixture {
    @Test
    void temporaryImpairmentAfterCommonLagCausesNoHandover() {
        lagAllReplicas();

        primary.replica.setImpaired(true);
        group.runWithLoad(450);
        primary.replica.setImpaired(false);
        group.runWithLoad(1000);

        assertThat(getTakeoverCount()).isZero();
    }

    @Test
    void persistentImpairmentCausesHandoverToBusyStandby() {
        lagAllReplicas();

        primary.replica.setImpaired(true);

        assertThat(group.runUntil(() -> !primary.replica.isPrimary())).isBetween(500, 520);
    }

    @Test
    void impairmentDelayAppliesAgainAfterMeanLagHasDecayed() {
        lagAllReplicas();
        group.runFor(6000);

        primary.replica.setImpaired(true);

        assertThat(group.runUntil(() -> !primary.replica.isPrimary())).isBetween(50, 70);
    }

    private void lagAllReplicas() {
        group.nodes.forEach(node -> node.application.setStalled(true));
        group.runWithLoad(2000);
        group.nodes.forEach(node -> node.application.setStalled(false));
        group.runWithLoad(100);
    }
}
