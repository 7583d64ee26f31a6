package com.rakestone.engine;

import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Replays a {@link FloorJournal} on a {@link StateMachineFloor}. */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 1)
@Measurement(iterations = 3)
@Fork(value = 1, jvmArgsAppend = "-Xmx4g")
public class StateMachineFloorBenchmark {
    @Param({"20000", "1000000"})
    public int workingOrderCount;

    private long[] entries;
    private StateMachineFloor floor;

    @Setup
    public void generateEntries() {
        entries = FloorJournal.generateEntries(workingOrderCount);
    }

    @Setup(Level.Iteration)
    public void createFloor() {
        floor = new StateMachineFloor();
    }

    @Benchmark
    public long applyEntries(ReplayTotals totals) {
        totals.startTimer();
        for (int offset = 0; offset < entries.length; offset += StateMachineFloor.WINDOW_WORDS) {
            floor.applyEntries(entries, offset, Math.min(entries.length, offset + StateMachineFloor.WINDOW_WORDS));
        }
        totals.stopTimer(floor.outputCount);
        return floor.loadedSum;
    }
}
