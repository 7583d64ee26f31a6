package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CommitTest extends GroupFixture {
    @Test
    void entryCommitsOnAnyTwoSyncedCopies() {
        primary.isDiskStalled = true;
        standbyB.isDiskStalled = true;
        long value = group.appendEntry(primary);
        group.runFor(100);
        assertThat(group.history.isCommitted(value)).isFalse();

        standbyB.isDiskStalled = false;
        group.runFor(5);

        assertThat(group.history.isCommitted(value)).isTrue();
        assertThat(primary.getStatus().syncedIndex())
                .isLessThan(primary.getStatus().commitIndex());
    }

    @Test
    void entriesOfEarlierEpochCommitOnlyWithEpochStarted() {
        group.nodes.forEach(group::isolate);
        long commitIndex = group.history.getLastIndex();
        group.runWithLoad(500);
        group.network.resetConnections(primary.host, standbyA.host);
        group.network.setPartitioned(primary.host, standbyA.host, false);
        group.runUntil(() -> standbyA.getStatus().syncedIndex() > commitIndex);
        standbyA.isDiskStalled = true;
        group.runFor(50);

        assertThat(standbyA.getStatus().syncedIndex())
                .isLessThan(group.history.getLastTakeover().epochStartIndex());
        assertThat(group.history.getLastIndex()).isEqualTo(commitIndex);
    }

    @Test
    void batchesArePipelinedUpToWindow() {
        group.nodes.forEach(node -> node.isDiskStalled = true);
        group.runWithLoad(100);

        assertThat(standbyA.replica.getLastIndex())
                .isEqualTo(group.history.getLastIndex() + group.options.maxUnappliedEntries());
        assertThat(primary.replica.getWindowSpace()).isZero();
        assertThat(group.appendEntry(primary)).isEqualTo(TestGroup.REFUSED);
    }

    @Test
    void fullBatchIsSealedByNextAppend() {
        long expectedIndex = primary.replica.getLastIndex() + 30;
        for (int count = 0; count < 30; count++) {
            group.appendEntry(primary);
        }
        group.awaitConvergence();

        assertThat(group.history.getLastIndex()).isEqualTo(expectedIndex);
    }

    @Test
    void pausedStandbyDoesNotDelayCommits() {
        standbyB.isPaused = true;

        assertThat(group.runWithLoad(2000)).isLessThanOrEqualTo(2);
        assertThat(primary.getStatus().peers().get(1).lagEntries()).isGreaterThan(1900);

        standbyB.isPaused = false;
        group.awaitConvergence();
        assertThat(getTakeoverCount()).isZero();
    }

    /** The clocks of the test's hosts are minutes apart. */
    @Test
    void journalTimeFollowsElapsedTimeAcrossFailover() {
        long startTimeNs = group.timeNs;
        long firstTimeNs = group.history.getEntry(group.commitEntry()).journalTimeNs();
        group.runFor(500);
        primary.kill();
        long secondTimeNs = group.history.getEntry(group.commitEntry()).journalTimeNs();

        assertThat(secondTimeNs - firstTimeNs)
                .isBetween(TimeUnit.MILLISECONDS.toNanos(500), group.timeNs - startTimeNs);
    }

    @Test
    void journalTimeFollowsElapsedTimeAcrossARollingRestart() {
        long startTimeNs = group.timeNs;
        long firstTimeNs = group.history.getEntry(group.commitEntry()).journalTimeNs();
        for (TestNode standby : List.of(standbyA, standbyB)) {
            group.runFor(1000);
            standby.kill();
            standby.start();
            group.awaitConvergence();
        }
        primary.kill();
        long secondTimeNs = group.history.getEntry(group.commitEntry()).journalTimeNs();

        assertThat(secondTimeNs - firstTimeNs).isBetween(TimeUnit.SECONDS.toNanos(2), group.timeNs - startTimeNs);
    }

    @Test
    void rateWindowOfOneSecondEndsDuringAnOutage() {
        long firstTimeNs = group.history.getEntry(group.commitEntry()).journalTimeNs();
        group.nodes.forEach(TestNode::kill);
        group.runFor(2000);
        group.nodes.forEach(TestNode::start);

        assertThat(group.history.getEntry(group.commitEntry()).journalTimeNs() - firstTimeNs)
                .isGreaterThan(TimeUnit.SECONDS.toNanos(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 500, 5000})
    void journalTimeCountsAnOutageUpToItsDurationAndItsBound(int outageMs) {
        long startTimeNs = group.timeNs;
        long index = group.commitEntry();
        group.nodes.forEach(TestNode::kill);
        group.runFor(outageMs);
        group.nodes.forEach(TestNode::start);
        group.awaitConvergence();

        assertThat(group.history.getEntry(index + 1).journalTimeNs()
                        - group.history.getEntry(index).journalTimeNs())
                .isBetween(
                        TimeUnit.MILLISECONDS.toNanos(Math.min(outageMs, 1100)),
                        Math.min(group.timeNs - startTimeNs, TimeUnit.MILLISECONDS.toNanos(1100)));
    }

    @Test
    @ExpectedToFail(value = "no monotonic clock spans a reboot", withExceptions = AssertionError.class)
    void rateWindowOfOneSecondEndsDuringARebootOfEveryHost() {
        long firstTimeNs = group.history.getEntry(group.commitEntry()).journalTimeNs();
        group.nodes.forEach(TestNode::kill);
        group.nodes.forEach(node -> node.syncMarker.delete());
        group.runFor(2000);
        group.nodes.forEach(TestNode::start);

        assertThat(group.history.getEntry(group.commitEntry()).journalTimeNs() - firstTimeNs)
                .isGreaterThan(TimeUnit.SECONDS.toNanos(1));
    }
}
