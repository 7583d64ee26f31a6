package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.Topology;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the work of one engine step by the bytes that it allocates. */
class LargeTopologyTest {
    private static final int STRATEGY_COUNT = 100;
    private static final int ACCOUNT_COUNT = 400;
    private static final long MAX_BYTES_PER_STEP = 8L * STRATEGY_COUNT * ACCOUNT_COUNT;

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final EngineFixture fixture = new EngineFixture(createTopology());

    @Test
    void repeatedQueryAndReferenceDataVisitNoPermission() {
        Runnable readPermissions = () -> {
            fixture.applyCommand(new Command.QueryGroupState());
            fixture.engine.copyReferenceData();
        };
        readPermissions.run();

        assertThat(measureAllocatedBytes(readPermissions)).isLessThan(MAX_BYTES_PER_STEP);
    }

    @Test
    void lastEntryOfATopologyVisitsFewPermissions() {
        // The first change of a topology in a JVM allocates for its classes and lambdas.
        EngineFixture small = new EngineFixture();
        small.applyCommand(new Command.ApplyTopology(EngineFixture.createTopology(Capacities.DEFAULTS)));
        List<byte[]> frames = CommandEncoder.encodeFrames(1, "", "", new Command.ApplyTopology(createTopology()));
        frames.subList(0, frames.size() - 1).forEach(this::applyFrame);

        assertThat(measureAllocatedBytes(() -> applyFrame(frames.get(frames.size() - 1))))
                .isLessThan(MAX_BYTES_PER_STEP);
    }

    private void applyFrame(byte[] frame) {
        fixture.engine.applyEntries(fixture.engine.getAppliedIndex() + 1, frame, 0, frame.length);
    }

    private long measureAllocatedBytes(Runnable step) {
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        step.run();
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    private static Topology createTopology() {
        List<String> accounts =
                IntStream.range(0, ACCOUNT_COUNT).mapToObj(index -> "A" + index).toList();
        return EngineFixture.extendTopology(
                EngineFixture.createTopology(Capacities.DEFAULTS),
                List.of(),
                IntStream.range(100, 100 + STRATEGY_COUNT)
                        .mapToObj(strategyId -> new Topology.Strategy(strategyId, accounts))
                        .toList());
    }
}
