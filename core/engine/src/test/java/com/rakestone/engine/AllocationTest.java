package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class AllocationTest {
    @Test
    void orderPathAllocatesNothingPerOrder() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        SyntheticLoad load = new SyntheticLoad(new Capacities(8192, 64, 64, 4096, 64, 100_000, 100_000, 64, 1), 5000);
        load.runBatches(500, 50);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        load.runBatches(2000, 50);
        // One object for each of the 2,000 batches would already take 32,000 bytes.
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(16_000);
    }
}
