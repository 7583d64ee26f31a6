package com.rakestone.replication;

/** A converged group. The names of the nodes are their roles at the start of a test. */
abstract class GroupFixture {
    final TestGroup group;
    final TestNode primary;
    final TestNode standbyA;
    final TestNode standbyB;
    private final int initialTakeoverCount;

    GroupFixture() {
        this(TestGroup.createOptions());
    }

    GroupFixture(ReplicaOptions options) {
        group = TestGroup.startConverged(options);
        primary = group.nodes.get(0);
        standbyA = group.nodes.get(1);
        standbyB = group.nodes.get(2);
        initialTakeoverCount = group.history.getTakeoverCount();
    }

    final int getTakeoverCount() {
        return group.history.getTakeoverCount() - initialTakeoverCount;
    }

    /** Makes the primary and standby A take snapshots and prune their journals. */
    final void pruneJournalsOfPeers() {
        for (int round = 0; round < 3; round++) {
            group.runWithLoad(200);
            primary.application.beginSnapshot();
            standbyA.application.beginSnapshot();
        }
        group.runUntil(() -> primary.storage.getJournal().getFirstIndex() > 200);
    }

    /** Commits an entry that standby B never receives, and returns its index. B stays cut from the primary. */
    final long commitWithoutStandbyB() {
        group.partition(primary, standbyB);
        long index = group.commitEntry();
        group.network.resetConnections(primary.host, standbyB.host);
        return index;
    }
}
