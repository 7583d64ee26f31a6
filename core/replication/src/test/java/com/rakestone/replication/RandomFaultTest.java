package com.rakestone.replication;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs groups under load, random scheduling and random faults. {@link CommitHistory} checks throughout that no committed
 * entry changes and that no epoch is led twice. Once the faults stop, all replicas must hold every committed entry and
 * commit another. The system properties {@code firstSeed} and {@code seedCount} select the runs.
 */
class RandomFaultTest {
    private static final int STEP_COUNT = 4000;

    @ParameterizedTest(name = "memoryDurability={0}, voters={1}, learners={2}, changesVoters={3}")
    @CsvSource({
        "false,3,0,false,100",
        "true,3,0,false,100",
        "false,3,2,false,30",
        "false,5,1,false,50",
        "true,5,0,false,20",
        "false,5,1,true,30",
        "true,5,0,true,10"
    })
    void committedEntriesSurviveAndProgressResumes(
            boolean isMemoryDurability, int voterCount, int learnerCount, boolean changesVoters, int seedCount) {
        long firstSeed = Long.getLong("firstSeed", 1);
        LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", seedCount))
                .parallel()
                .forEach(seed -> {
                    try {
                        runSeed(
                                new TestGroup(
                                        seed,
                                        TestGroup.createOptions().memoryDurability(isMemoryDurability),
                                        voterCount,
                                        learnerCount),
                                changesVoters);
                    } catch (RuntimeException | AssertionError failure) {
                        throw new AssertionError("failed with -DfirstSeed=" + seed + " -DseedCount=1", failure);
                    }
                });
    }

    private static void runSeed(TestGroup group, boolean changesVoters) {
        group.mayHaveThreeVoters = changesVoters;
        RandomFaults faults = new RandomFaults(group);
        int stepsPerFault = 4 << group.random.nextInt(7);
        int stepsPerRepair = stepsPerFault * group.random.nextInt(1, 4);
        int stepsPerSnapshot = 20 << group.random.nextInt(8);
        for (int step = 0; step < STEP_COUNT; step++) {
            group.timeNs += group.random.nextLong(3_000_000);
            if (group.random.nextInt(stepsPerFault) == 0) {
                faults.injectFault();
            }
            for (TestNode node : group.nodes) {
                if (group.random.nextInt(stepsPerRepair) == 0) {
                    faults.healNode(node);
                }
                if (node.isRunning() && group.random.nextInt(stepsPerSnapshot) == 0) {
                    node.application.beginSnapshot();
                }
                if (changesVoters && node.isActivePrimary() && group.random.nextInt(10) == 0) {
                    node.replica.changeVoters(group.random.nextBoolean() ? 3 : 5);
                }
                runRandomDutyCycle(group, node);
            }
        }
        requireProgress(group, faults);
    }

    private static void runRandomDutyCycle(TestGroup group, TestNode node) {
        while (node.isActivePrimary() && group.random.nextInt(3) == 0) {
            group.appendEntry(node);
        }
        if (group.random.nextInt(4) > 0) {
            node.runReplica();
        }
        if (group.random.nextBoolean()) {
            node.runStorage();
        }
    }

    private static void requireProgress(TestGroup group, RandomFaults faults) {
        // The second round restarts the replicas that were shutting down during the first.
        for (int round = 0; round < 2; round++) {
            group.nodes.forEach(faults::healNode);
            group.runFor(400);
        }
        group.awaitConvergence();
        group.commitEntry();
        group.awaitConvergence();
    }
}
