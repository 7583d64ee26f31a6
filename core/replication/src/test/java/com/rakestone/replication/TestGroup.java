package com.rakestone.replication;

import com.rakestone.protocol.Frame;
import com.rakestone.replication.election.Handover;
import com.rakestone.storage.LogPosition;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.memory.MemoryNetwork;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/** A group on a simulated clock, network and disks, run in steps of one millisecond. */
final class TestGroup {
    static final int GROUP_ID = 1;
    static final ClusterSecret SECRET = ClusterSecret.generate(7, new SplittableRandom(7));
    static final List<InetSocketAddress> ADDRESSES = IntStream.range(0, Quorum.MAX_MEMBER_COUNT)
            .mapToObj(id -> InetSocketAddress.createUnresolved("replica" + id, 7000))
            .toList();
    static final long REFUSED = -1;
    private static final int ENTRY_TYPE = 1;
    private static final int ENTRY_LENGTH = 200;

    Quorum quorum;
    final List<InetSocketAddress> addresses;
    final CommitHistory history;
    final List<TestNode> nodes = new ArrayList<>();
    final ReplicaOptions options;
    final SplittableRandom random;
    final MemoryNetwork network;

    /** Whether two of the first three replicas may be a quorum. */
    boolean mayHaveThreeVoters;

    long timeNs;
    private final UnsafeBuffer entry = new UnsafeBuffer(new byte[Frame.HEADER_LENGTH + ENTRY_LENGTH]);
    private long lastValue;

    TestGroup(long seed, ReplicaOptions options) {
        this(seed, options, 3, 0);
    }

    TestGroup(long seed, ReplicaOptions options, int voterCount, int learnerCount) {
        quorum = new Quorum(voterCount);
        addresses = ADDRESSES.subList(0, voterCount + learnerCount);
        history = new CommitHistory();
        this.options = options;
        random = new SplittableRandom(seed);
        network = new MemoryNetwork(() -> timeNs, 8192);
        for (int id = 0; id < addresses.size(); id++) {
            nodes.add(new TestNode(this, id, ADDRESSES.get(id)));
        }
        nodes.forEach(TestNode::start);
    }

    static ReplicaOptions createOptions() {
        return new ReplicaOptions().maxUnappliedEntries(48).chunkLength(1024);
    }

    /** Returns a group whose primary is replica 0. */
    static TestGroup startConverged(ReplicaOptions options) {
        return startConverged(options, 3, 0);
    }

    static TestGroup startConverged(ReplicaOptions options, int voterCount, int learnerCount) {
        TestGroup group = new TestGroup(1, options, voterCount, learnerCount);
        group.awaitConvergence();
        group.getPrimary().replica.transferPrimary(0, "the test needs a known primary");
        group.runUntil(group.nodes.get(0)::isActivePrimary);
        group.awaitConvergence();
        group.runFor(TimeUnit.NANOSECONDS.toMillis(Handover.HOLD_DOWN_NS));
        return group;
    }

    void runStep() {
        timeNs += TimeUnit.MILLISECONDS.toNanos(1);
        nodes.forEach(TestNode::runStorage);
        nodes.forEach(TestNode::runReplica);
    }

    void runFor(long durationMs) {
        for (long step = 0; step < durationMs; step++) {
            runStep();
        }
    }

    /** Returns the simulated milliseconds until {@code condition} was true. */
    int runUntil(BooleanSupplier condition) {
        for (int elapsedMs = 0; elapsedMs < 5000; elapsedMs++) {
            if (condition.getAsBoolean()) {
                return elapsedMs;
            }
            runStep();
        }
        throw new AssertionError("the condition is false after 5 simulated seconds:\n"
                + nodes.stream()
                        .filter(TestNode::isRunning)
                        .map(node -> node.getStatus().toString())
                        .collect(Collectors.joining("\n")));
    }

    /** Appends an entry per step, and returns the longest time in milliseconds without a commit. */
    int runWithLoad(int durationMs) {
        int longestGapMs = 0;
        int gapMs = 0;
        for (int step = 0; step < durationMs; step++) {
            long commitIndex = history.getLastIndex();
            nodes.stream().filter(TestNode::isActivePrimary).forEach(this::appendEntry);
            runStep();
            gapMs = history.getLastIndex() == commitIndex ? gapMs + 1 : 0;
            longestGapMs = Math.max(longestGapMs, gapMs);
        }
        return longestGapMs;
    }

    /** Returns the primary of the highest epoch among the running, unpaused replicas, or null. */
    TestNode getPrimary() {
        return nodes.stream()
                .filter(TestNode::isActivePrimary)
                .max(Comparator.comparingLong(node -> node.replica.getPrimaryEpoch()))
                .orElse(null);
    }

    /** Returns the entry's value, or {@link #REFUSED}. */
    long appendEntry(TestNode node) {
        entry.putLong(Frame.putHeader(entry, 0, ENTRY_TYPE, ENTRY_LENGTH), ++lastValue);
        return node.replica.appendFrames(entry, 0, entry.capacity(), 0) > 0 ? lastValue : REFUSED;
    }

    /** Commits one entry through the current primary and returns its index. */
    long commitEntry() {
        runUntil(() -> getPrimary() != null && appendEntry(getPrimary()) != REFUSED);
        runUntil(() -> history.isCommitted(lastValue));
        return history.getLastIndex();
    }

    /** Runs until every running replica has a primary and has applied everything that was ever committed. */
    void awaitConvergence() {
        runUntil(() -> getPrimary() != null
                && nodes.stream().filter(TestNode::isRunning).allMatch(this::isConverged));
    }

    void setBlocked(TestNode source, TestNode destination, boolean isBlocked) {
        network.getLink(source.host, destination.host).setBlocked(isBlocked);
    }

    void partition(TestNode first, TestNode second) {
        network.setPartitioned(first.host, second.host, true);
    }

    void isolate(TestNode node) {
        nodes.forEach(other -> partition(node, other));
    }

    void requireSyncedByQuorum(LogPosition position) {
        if (options.memoryDurability() || position.index() <= history.getLastIndex()) {
            return;
        }
        List<TestNode> holders = nodes.stream()
                .filter(node -> node.syncedIndexes.tailMap(position.epoch()).values().stream()
                        .anyMatch(index -> index >= position.index()))
                .toList();
        if (!isMajority(holders, quorum.voterCount()) && !(mayHaveThreeVoters && isMajority(holders, 3))) {
            throw new AssertionError(position + " was delivered with " + holders.size() + " synced copies");
        }
    }

    private static boolean isMajority(List<TestNode> holders, int voterCount) {
        return holders.stream().filter(node -> node.id < voterCount).count() > voterCount / 2;
    }

    /** Repeats the command, under load, until a primary reports it complete. */
    void changeVoters(int voterCount) {
        mayHaveThreeVoters = true;
        runUntil(() -> {
            nodes.stream().filter(TestNode::isActivePrimary).forEach(this::appendEntry);
            return getPrimary() != null
                    && getPrimary().replica.changeVoters(voterCount).isAccepted();
        });
    }

    private boolean isConverged(TestNode node) {
        ReplicaStatus status = node.getStatus();
        return status.isCaughtUp()
                && status.detail().isEmpty()
                && status.promisedEpoch() == getPrimary().replica.getPrimaryEpoch()
                && status.appliedIndex() == history.getLastIndex()
                && status.syncedIndex() == history.getLastIndex()
                && node.replica.getLastIndex() == history.getLastIndex()
                && node.application.digest
                        == history.getEntry(history.getLastIndex()).digest();
    }
}
