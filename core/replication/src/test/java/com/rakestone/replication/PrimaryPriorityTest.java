package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Five voters, of which replica 0 is the first primary. Every duration is simulated time. */
class PrimaryPriorityTest {
    private static final int DELAY_MS = 1000;

    private final TestGroup group = TestGroup.startConverged(createOptions(0), 5, 0);
    private final TestNode firstPrimary = group.nodes.get(0);
    private final TestNode preferred = group.nodes.get(4);

    @Test
    void roleMovesToTheHighestPriorityOnceAndStays() {
        int takeoverCount = group.history.getTakeoverCount();
        restartWithPriority(group.nodes.get(3), 1);
        restartWithPriority(preferred, 2);

        assertThat(group.runUntil(preferred::isActivePrimary)).isBetween(DELAY_MS, DELAY_MS + 100);
        assertThat(group.runWithLoad(5 * DELAY_MS)).isLessThan(10);
        assertThat(group.history.getTakeoverCount()).isEqualTo(takeoverCount + 1);
    }

    @Test
    void electionAndShutdownChooseByPriority() {
        restartWithPriority(group.nodes.get(3), 1);
        restartWithPriority(preferred, 2);
        group.awaitConvergence();
        group.runFor(50);

        firstPrimary.kill();
        group.runUntil(() -> group.getPrimary() != null);
        assertThat(group.getPrimary()).isSameAs(preferred);

        group.awaitConvergence();
        preferred.replica.beginShutdown();
        group.runFor(50);
        assertThat(group.getPrimary()).isSameAs(group.nodes.get(3));
    }

    @Test
    void standbyThatReachesLessOrKeepsFailingGetsNoHandover() {
        restartWithPriority(preferred, 1);
        group.nodes.forEach(node -> node.replica.setReachability(4, true));
        long epoch = firstPrimary.replica.getPrimaryEpoch();

        for (int round = 0; round < 5; round++) {
            preferred.replica.setReachability(3, true);
            group.runFor(round == 0 ? 2 * DELAY_MS : 30);
            preferred.replica.setReachability(4, true);
            group.runFor(DELAY_MS - 100);
        }

        assertThat(firstPrimary.replica.getPrimaryEpoch()).isEqualTo(epoch);
    }

    @Test
    void standbyThatReachesNoQuorumGetsNoHandover() {
        restartWithPriority(preferred, 1);
        group.nodes.subList(1, 4).forEach(node -> group.partition(preferred, node));
        long epoch = firstPrimary.replica.getPrimaryEpoch();

        assertThat(group.runWithLoad(3 * DELAY_MS)).isLessThan(10);
        assertThat(firstPrimary.replica.getPrimaryEpoch()).isEqualTo(epoch);
    }

    @Test
    void delayDoublesWhileThePreferredReplicaCrashesAsPrimary() {
        restartWithPriority(preferred, 1);

        for (int delayMs = DELAY_MS; delayMs <= 4 * DELAY_MS; delayMs *= 2) {
            assertThat(group.runUntil(preferred::isActivePrimary)).isBetween(delayMs, delayMs + 200);
            group.runFor(100);
            preferred.kill();
            group.runUntil(() -> group.getPrimary() != null);
            preferred.start();
        }
    }

    private static void restartWithPriority(TestNode node, int priority) {
        node.kill();
        node.options = createOptions(priority);
        node.start();
    }

    private static ReplicaOptions createOptions(int priority) {
        return TestGroup.createOptions()
                .primaryPriority(priority)
                .preferenceDelayNs(TimeUnit.MILLISECONDS.toNanos(DELAY_MS));
    }
}
