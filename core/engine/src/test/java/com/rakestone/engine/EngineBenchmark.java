package com.rakestone.engine;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.table.SnapshotCursor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.LongSummaryStatistics;
import org.agrona.concurrent.UnsafeBuffer;

/** Times the engine alone with one million working orders. journal/performance-0.2.0.md has the command and the results. */
public final class EngineBenchmark {
    private static final int BATCH_COUNT = 50_000;
    private static final int SNAPSHOT_READ_LENGTH = 65_536;
    private static final int USUAL_OLD_ORDER_PERCENT = 10;

    private final SyntheticLoad load = new SyntheticLoad(Capacities.DEFAULTS, 1_000_000);

    private EngineBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        EngineBenchmark benchmark = new EngineBenchmark();
        System.gc();
        System.out.printf(
                "heap in use: %d MiB%n",
                (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20);
        benchmark.load.runBatches(2 * BATCH_COUNT, USUAL_OLD_ORDER_PERCENT);
        benchmark.timeEntries(USUAL_OLD_ORDER_PERCENT);
        benchmark.timeEntries(100);
        for (int run = 0; run < 3; run++) {
            benchmark.timeSnapshot();
        }
        benchmark.timeEntries(USUAL_OLD_ORDER_PERCENT);
    }

    private void timeEntries(int oldOrderPercent) {
        resetTimer();
        load.runBatches(BATCH_COUNT, oldOrderPercent);
        System.out.printf(
                "%d%% of cancels for old orders: %d ns per entry%n",
                oldOrderPercent, load.applyTimeNs / load.entryCount);
    }

    private void timeSnapshot() throws IOException {
        UnsafeBuffer snapshot = new UnsafeBuffer(new byte[100 << 20]);
        int length = 0;
        LongSummaryStatistics readTimesUs = new LongSummaryStatistics();
        resetTimer();
        try (SnapshotCursor cursor = load.engine.startSnapshot()) {
            while (!cursor.isComplete()) {
                load.runBatches(4, USUAL_OLD_ORDER_PERCENT);
                long startNs = System.nanoTime();
                length += cursor.read(snapshot, length, SNAPSHOT_READ_LENGTH);
                readTimesUs.accept((System.nanoTime() - startNs) / 1000);
            }
        }
        long loadStartNs = System.nanoTime();
        new Engine(Capacities.MINIMAL, load, load).loadSnapshot(new ByteArrayInputStream(snapshot.byteArray()));
        System.out.printf(
                "snapshot: %d MiB, %d ns per entry meanwhile, read mean %.0f us, max %d us, load %d ms%n",
                length >> 20,
                load.applyTimeNs / load.entryCount,
                readTimesUs.getAverage(),
                readTimesUs.getMax(),
                (System.nanoTime() - loadStartNs) / 1_000_000);
    }

    private void resetTimer() {
        load.applyTimeNs = 0;
        load.entryCount = 0;
    }
}
