package com.rakestone.engine;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.table.SnapshotCursor;
import com.rakestone.protocol.reference.LimitType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;

/** The engine alone, with one million working orders. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
public class EngineBenchmark {
    private static final int SNAPSHOT_READ_LENGTH = 65_536;

    /** The percentage of cancels that target an old order. */
    @Param({"10", "100"})
    public int oldOrderPercent;

    /** The optional limit that every account has, too high to deny an order; STRATEGY for those of strategies; empty for none. */
    @Param({"", "MAX_OPEN_NOTIONAL", "PREVENT_SELF_TRADES", "STRATEGY"})
    public String optionalLimit = "";

    private final SyntheticLoad load = new SyntheticLoad(Capacities.DEFAULTS, 1_000_000);
    private final UnsafeBuffer snapshot = new UnsafeBuffer(new byte[100 << 20]);
    private long priceUpdateCount;

    /** Unlike the score, {@code applyTimeNs} excludes generating the entries. */
    @State(Scope.Thread)
    @AuxCounters(AuxCounters.Type.EVENTS)
    public static class Totals {
        public long applyTimeNs;
        public long entryCount;
    }

    @Setup
    public void prepareState() {
        if (optionalLimit.equals("STRATEGY")) {
            load.setStrategyLimits(LimitType.NONE - 1);
        } else if (!optionalLimit.isEmpty()) {
            LimitType type = LimitType.valueOf(optionalLimit);
            load.setLimit(type, type.isMode() ? 1 : LimitType.NONE - 1);
        }
        writeSnapshot();
        // Write barriers cost more on old objects, and a gateway's objects are old.
        System.gc();
    }

    @Benchmark
    public void applyBatch(Totals totals) {
        load.applyTimeNs = 0;
        load.entryCount = 0;
        load.runBatches(1, oldOrderPercent);
        totals.applyTimeNs += load.applyTimeNs;
        totals.entryCount += load.entryCount;
    }

    @Benchmark
    public void applyBatchesDuringSnapshot(Totals totals) {
        readCursor(() -> {
            for (int batch = 0; batch < 4; batch++) {
                applyBatch(totals);
            }
        });
    }

    /** Lowers every band, which revalues the open notionals and no working sell. */
    @Benchmark
    public void lowerReferencePrices() {
        load.setReferencePrices(SyntheticLoad.PRICE - ++priceUpdateCount);
    }

    @Benchmark
    public void writeSnapshot() {
        readCursor(() -> {});
    }

    @Benchmark
    public Engine loadSnapshot() throws IOException {
        Engine engine = new Engine(Capacities.MINIMAL, load, load);
        engine.loadSnapshot(new ByteArrayInputStream(snapshot.byteArray()));
        return engine;
    }

    private void readCursor(Runnable beforeEachRead) {
        try (SnapshotCursor cursor = load.engine.startSnapshot()) {
            for (int length = 0; !cursor.isComplete(); ) {
                beforeEachRead.run();
                length += cursor.read(snapshot, length, SNAPSHOT_READ_LENGTH);
            }
        }
    }
}
