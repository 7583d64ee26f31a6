package com.rakestone.replication;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects seeded faults that stay within the fault model: at most a minority of the voters has lost data at a time. */
final class RandomFaults {
    private static final Logger LOG = LoggerFactory.getLogger(RandomFaults.class);

    private enum Fault {
        KILL,
        CRASH_IN_DISK_OPERATION,
        POWER_LOSS,
        POWER_LOSS_ON_ALL,
        WIPE,
        BACK_UP,
        ROLL_BACK,
        FLIP_BIT,
        SHUT_DOWN,
        PLANNED_REBOOT,
        PAUSE,
        STALL_DISK,
        STALL_PIPELINE,
        BACK_PRESSURE,
        BLOCK_LINK,
        PARTITION,
        ISOLATE,
        DELAY_LINK,
        RESET_CONNECTION,
        TRANSFER,
        STEP_DOWN,
        LOSE_VENUE
    }

    private final TestGroup group;
    private final SplittableRandom random;
    private final MemoryDisk[] backups = new MemoryDisk[Quorum.MAX_MEMBER_COUNT];
    private final List<Fault> enabledFaults;
    private final Set<TestNode> faultyNodes = new HashSet<>();

    /** A flipped bit may never be read, so its replica counts as faulty until the end. */
    private final Set<TestNode> damagedNodes = new HashSet<>();

    /** Each run enables a random subset of the faults, which reaches rarer states than a uniform mix does. */
    RandomFaults(TestGroup group) {
        this.group = group;
        random = group.random;
        enabledFaults = Stream.of(Fault.values())
                .filter(fault -> fault == Fault.BACK_UP || random.nextBoolean())
                .toList();
        group.nodes.forEach(node -> backups[node.id] = node.disk.copy());
    }

    void injectFault() {
        faultyNodes.removeIf(faultyNode -> !damagedNodes.contains(faultyNode)
                && faultyNode.isRunning()
                && faultyNode.getRole() != ReplicaRole.RECOVERING
                && faultyNode.getRole() != ReplicaRole.STOPPED);
        int nodeCount = group.nodes.size();
        TestNode node = group.nodes.get(random.nextInt(nodeCount));
        TestNode other = group.nodes.get((node.id + random.nextInt(1, nodeCount)) % nodeCount);
        Fault fault = enabledFaults.get(random.nextInt(enabledFaults.size()));
        if (node.isRunning()) {
            LOG.info("At {} ns: {} on replica {} (other replica {})", group.timeNs, fault, node.id, other.id);
            applyFault(fault, node, other);
        }
    }

    void healNode(TestNode node) {
        if (!node.isRunning()) {
            node.start();
        }
        node.disk.cancelScheduledFaults();
        node.isPaused = false;
        node.isDiskStalled = false;
        node.application.isBackPressured = false;
        node.replica.setPipelineStalled(false);
        node.replica.setReachability(4, true);
        for (TestNode other : group.nodes) {
            group.network.setPartitioned(node.host, other.host, false);
            group.network.getLink(node.host, other.host).setDelayNs(0);
        }
    }

    private void applyFault(Fault fault, TestNode node, TestNode other) {
        switch (fault) {
            case KILL -> crashNode(node, node::kill);
            case POWER_LOSS -> crashNode(node, node::losePower);
            case CRASH_IN_DISK_OPERATION ->
                runWithDiskDurability(() -> node.disk.crashAtOperation(random.nextInt(1, 30)));
            case POWER_LOSS_ON_ALL -> runWithDiskDurability(() -> group.nodes.forEach(TestNode::losePower));
            case WIPE -> loseData(node, node::wipeDisk);
            case BACK_UP -> backups[node.id] = node.disk.copy();
            case ROLL_BACK -> loseData(node, () -> node.rollBackDisk(backups[node.id]));
            case FLIP_BIT -> loseData(node, () -> flipJournalBit(node));
            case SHUT_DOWN -> node.replica.beginShutdown();
            case PLANNED_REBOOT -> {
                node.isRebootPlanned = node.replica.prepareReboot().isAccepted();
                node.replica.beginShutdown();
            }
            case PAUSE -> node.isPaused = true;
            case STALL_DISK -> node.isDiskStalled = true;
            case STALL_PIPELINE -> node.replica.setPipelineStalled(true);
            case BACK_PRESSURE -> node.application.isBackPressured = true;
            case BLOCK_LINK -> group.setBlocked(node, other, true);
            case PARTITION -> group.partition(node, other);
            case ISOLATE -> group.isolate(node);
            case DELAY_LINK -> group.network.getLink(node.host, other.host).setDelayNs(random.nextLong(60_000_000));
            case RESET_CONNECTION -> group.network.resetConnections(node.host, other.host);
            case TRANSFER -> node.replica.transferPrimary(other.id, "random transfer");
            case STEP_DOWN ->
                node.replica.stepDown(node.replica.getPrimaryEpoch() + random.nextInt(9), "logon refused");
            case LOSE_VENUE -> node.replica.setReachability(3, true);
        }
    }

    private void runWithDiskDurability(Runnable fault) {
        if (!group.options.memoryDurability()) {
            fault.run();
        }
    }

    private void crashNode(TestNode node, Runnable crash) {
        if (group.options.memoryDurability()) {
            loseData(node, crash);
        } else {
            crash.run();
        }
    }

    private void loseData(TestNode node, Runnable fault) {
        if (!group.quorum.isVoter(node.id)) {
            fault.run();
        } else if (faultyNodes.contains(node)
                || faultyNodes.size() < (group.mayHaveThreeVoters ? 1 : group.quorum.voterCount() / 2)) {
            faultyNodes.add(node);
            fault.run();
        }
    }

    private void flipJournalBit(TestNode node) {
        MemoryDisk disk = node.disk;
        List<String> segmentNames = disk.list("journal-");
        if (!segmentNames.isEmpty()) {
            damagedNodes.add(node);
            String segmentName = segmentNames.get(random.nextInt(segmentNames.size()));
            disk.flipBit(segmentName, random.nextInt(StorageOptions.small().getSegmentLength()), random.nextInt(8));
        }
    }
}
