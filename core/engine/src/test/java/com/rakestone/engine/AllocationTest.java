package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.fix.OrderIdentityTable;
import com.rakestone.engine.ledger.RecentExecutionTable;
import com.rakestone.protocol.sbe.InboundType;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class AllocationTest {
    @Test
    void orderPathAllocatesNothingPerOrder() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        SyntheticLoad load = new SyntheticLoad(new Capacities(8192, 8192, 64, 4096, 64, 100_000, 100_000, 64, 1), 5000);
        load.runBatches(500, 50);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        load.runBatches(2000, 50);
        // One object for each of the 2,000 batches would already take 32,000 bytes.
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(16_000);
    }

    /** The ledger's cache of executions grows meanwhile, in a few large steps. */
    @Test
    void ouchSessionAllocatesNothingPerOrder() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        SyntheticLoad load = new SyntheticLoad(5000, false, SyntheticProtocol.OUCH, (timeNs, entries, length) -> {});
        load.runBatches(1000, 50);
        long minBytes = Long.MAX_VALUE;
        for (int attempt = 0; attempt < 4; attempt++) {
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            load.runBatches(200, 50);
            minBytes = Math.min(minBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
        }

        // One object for each of about 320 fills would already take 5,000 bytes.
        assertThat(minBytes).isLessThan(2500);
    }

    /** Replays a journal, because the fixture itself allocates. The bounded tables are full at the start. */
    @Test
    void sequencedSessionAllocatesNothingPerOrder() {
        EngineFixture fixture = new EngineFixture();
        SequencedLink link = new SequencedLink(fixture);
        link.logOn();
        fixture.submitOrder(TestOrder.buy(1, 1_000_000, 20));
        for (int executionId = 1; executionId <= RecentExecutionTable.MAX_ROW_COUNT; executionId++) {
            link.receiveExecution(InboundType.FILLED, 1, executionId, 0, 1);
        }
        int startIndex = 0;
        // Each order has three IDs.
        int firstMeasuredId = 2 + 3 * (OrderIdentityTable.MAX_ROW_COUNT / 3 + 1000);
        for (int id = 2; id < firstMeasuredId + 6000; id += 3) {
            startIndex = id == firstMeasuredId ? fixture.journal.size() : startIndex;
            fixture.advanceTime(EngineFixture.SECOND_NS / 100);
            fixture.submitOrder(TestOrder.buy(id, 10, 20));
            fixture.replaceOrder(TestOrder.buy(id + 1, 8, 20), id);
            fixture.cancelOrder(id + 2, id);
            link.receiveExecution(InboundType.FILLED, id, RecentExecutionTable.MAX_ROW_COUNT + id, 0, 1);
            link.receive(InboundType.REPLACED, id + 1);
            link.receive(InboundType.CANCELED, id + 1);
        }
        DiscardingOutput output = new DiscardingOutput();
        Engine engine = new Engine(Capacities.MINIMAL, output, output);
        fixture.journal.subList(0, startIndex).forEach(entry -> entry.applyTo(engine));
        List<EngineFixture.JournalEntry> measuredEntries = fixture.journal.subList(startIndex, fixture.journal.size());

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (EngineFixture.JournalEntry entry : measuredEntries) {
            entry.applyTo(engine);
        }
        // One object for each of the 2,000 orders would already take 32,000 bytes.
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(16_000);
        assertThat(engine.getDigest()).isEqualTo(fixture.engine.getDigest());
        assertThat(link.receiveExecution(InboundType.FILLED, 1, RecentExecutionTable.MAX_ROW_COUNT, 0, 1))
                .isEmpty();
        assertThat(link.receiveExecution(InboundType.FILLED, 1, 1, 0, 1))
                .as("the oldest execution is evicted")
                .hasSize(1);
    }
}
