package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BlockedCommandsTest extends GroupFixture {
    @Test
    void primaryHandsOverOnceToAStandbyThatReachesLess() {
        primary.replica.setReachability(2, true);
        standbyA.replica.setReachability(2, true);
        standbyB.replica.setReachability(1, true);
        standbyB.replica.setImpaired(true);
        primary.replica.setCommandsBlocked(true);
        standbyA.replica.setCommandsBlocked(true);

        assertThat(group.runUntil(standbyB::isActivePrimary)).isLessThan(200);
        group.runWithLoad(2000);
        assertThat(getTakeoverCount()).isOne();
    }

    @Test
    void commonCauseCausesNoHandover() {
        group.nodes.forEach(node -> node.replica.setCommandsBlocked(true));
        group.runWithLoad(2000);

        assertThat(getTakeoverCount()).isZero();
    }
}
