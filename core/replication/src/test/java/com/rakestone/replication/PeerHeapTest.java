package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerHeapTest extends GroupFixture {
    @Test
    void primaryRemembersTheSmallestHeapOfItsPeers() {
        group.options.maxHeapBytes(1000);
        standbyB.kill();
        standbyB.start();
        group.awaitConvergence();
        standbyB.kill();
        group.runFor(100);

        assertThat(primary.replica.getMinPeerHeapBytes()).isEqualTo(1000);
    }
}
