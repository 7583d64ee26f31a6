package com.rakestone.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.Agent;
import org.junit.jupiter.api.Test;

class ThreadScalerTest {
    private static final int INSTANCE_COUNT = 4;
    private static final int LONG_WINDOW_COUNT = 3 * ThreadScaler.WINDOWS_PER_REDUCTION;

    private long timeNs;
    private long workingTimeNs;
    private boolean mayMerge = true;
    private final ThreadScaler scaler = new ThreadScaler(INSTANCE_COUNT, () -> mayMerge, () -> timeNs);
    private final Agent stage = new Agent() {
        @Override
        public int doWork() {
            timeNs += workingTimeNs;
            return 1;
        }

        @Override
        public String roleName() {
            return "stage";
        }
    };
    private final List<Agent> agents = IntStream.range(0, INSTANCE_COUNT)
            .mapToObj(index -> scaler.createTimedAgent(index, stage))
            .toList();

    @Test
    void threadCountFollowsTheLoad() throws Exception {
        assertThat(runWindows(LONG_WINDOW_COUNT, 0.4)).isEqualTo(4);
        assertThat(runWindows(LONG_WINDOW_COUNT, 0.25)).isEqualTo(2);
        assertThat(runWindows(LONG_WINDOW_COUNT, 0.1)).isEqualTo(1);
    }

    @Test
    void oneBusyWindowActivatesAllThreads() throws Exception {
        runWindows(LONG_WINDOW_COUNT, 0.1);

        assertThat(runWindows(LONG_WINDOW_COUNT, 0.19)).isEqualTo(1);
        assertThat(runWindows(2, 0.21)).isEqualTo(4);
    }

    @Test
    void busyThreadsWithShortDutyCyclesMerge() throws Exception {
        assertThat(runWindows(LONG_WINDOW_COUNT, 0.9, 60_000)).isEqualTo(4);
        assertThat(runWindows(LONG_WINDOW_COUNT, 0.9, 40_000)).isEqualTo(2);
        assertThat(runWindows(LONG_WINDOW_COUNT, 0.9, 240_000)).isEqualTo(2);
        assertThat(runWindows(2, 0.9, 260_000)).isEqualTo(4);
    }

    @Test
    void failedReductionDoublesTheWaitForTheNext() throws Exception {
        int windowCount = ThreadScaler.WINDOWS_PER_REDUCTION;
        assertThat(runWindows(windowCount + 1, 0.9, 40_000)).isEqualTo(2);
        assertThat(runWindows(2, 0.9, 260_000)).isEqualTo(4);
        assertThat(runWindows(windowCount + 2, 0.9, 40_000)).isEqualTo(4);
        assertThat(runWindows(windowCount, 0.9, 40_000)).isEqualTo(2);
    }

    @Test
    void allThreadsAreActiveWhileMergingIsForbidden() throws Exception {
        runWindows(LONG_WINDOW_COUNT, 0.1);
        mayMerge = false;

        assertThat(runWindows(1, 0.1)).isEqualTo(4);
    }

    @Test
    void instanceMergesIntoTheThreadWithItsRemainder() {
        assertThat(IntStream.range(1, 8).map(ThreadScaler::getParentIndex)).containsExactly(0, 0, 1, 0, 1, 2, 3);
    }

    private long runWindows(int windowCount, double utilization) throws Exception {
        return runWindows(windowCount, utilization, (long) (utilization * ThreadScaler.WINDOW_NS));
    }

    /** Each instance works for {@code utilization} of the time. Returns the number of active threads. */
    private long runWindows(int windowCount, double utilization, long cycleTimeNs) throws Exception {
        workingTimeNs = cycleTimeNs;
        long cycleCount = Math.round(utilization * ThreadScaler.WINDOW_NS / cycleTimeNs);
        for (int window = 0; window < windowCount; window++) {
            long startTimeNs = timeNs;
            for (Agent agent : agents) {
                timeNs = startTimeNs;
                for (int cycle = 0; cycle < cycleCount; cycle++) {
                    agent.doWork();
                }
            }
            timeNs = startTimeNs + ThreadScaler.WINDOW_NS;
        }
        return IntStream.range(0, INSTANCE_COUNT)
                .filter(index -> !scaler.isMerged(index))
                .count();
    }
}
