package com.rakestone.engine;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ImageSource;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.TickEntryEncoder;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Measures the longest engine step of each admin command at its largest size, with one million working orders of one
 * strategy. Each command runs once, before the JIT has compiled it, as in a gateway. See journal/performance-0.2.0.md.
 */
public final class CommandBenchmark {
    private static final int ACCOUNT_COUNT = 600;
    private static final int SYMBOL_COUNT = 30_000;

    /** The most staged entries that a gateway journals together. */
    private static final int ENTRIES_PER_STEP = 512;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final SyntheticLoad load = new SyntheticLoad(Capacities.DEFAULTS, 1_000_000, 1);
    private final UnsafeBuffer body = new UnsafeBuffer(new byte[LogonEntryEncoder.BLOCK_LENGTH]);
    private final List<byte[]> tick = List.of(StagedRows.toFrame(new TickEntryEncoder().wrap(body, 0)));

    private CommandBenchmark() {}

    public static void main(String[] arguments) {
        CommandBenchmark benchmark = new CommandBenchmark();
        benchmark.timeFiles();
        benchmark.timeQueries();
        benchmark.timeCommand("kill, one venue", new Command.Kill(HaltTarget.ofVenue(4)));
        benchmark.timeCommand("kill, firm", new Command.Kill(HaltTarget.FIRM));
    }

    private void timeFiles() {
        int overrideCount = StagingTable.MAX_ROW_COUNT - ACCOUNT_COUNT;
        timeCommand(
                "config apply",
                new Command.ApplyTopology(EngineFixture.extendTopology(
                        EngineFixture.createTopology(Capacities.DEFAULTS),
                        generateRows(4 * ACCOUNT_COUNT, row -> new Topology.Route(getAccount(row / 4), 1 + row % 4)),
                        generateRows(ACCOUNT_COUNT, row -> new Topology.Strategy(row + 1, List.of(getAccount(row)))))));
        timeCommand("symbols apply, new symbols", createSymbols(1000));
        timeCommand("symbols apply, every band raised", createSymbols(1100));
        timeCommand("limits apply, new overrides", new Command.ApplyLimits(createLimits(overrideCount, 1), false));
        timeCommand("limits apply --dry-run", new Command.ApplyLimits(createLimits(overrideCount, 2), true));
        timeCommand("limits apply, all changed", new Command.ApplyLimits(createLimits(overrideCount, 2), false));
        timeCommand("limits show", new Command.QueryLimits(""));
        timeCommand("limits apply, all removed", new Command.ApplyLimits(createLimits(0, 2), false));
        timeCommand(
                "positions load",
                new Command.LoadPositions(generateRows(
                        StagingTable.MAX_ROW_COUNT, row -> new OpeningPosition(getAccount(row), getSymbol(row), 100))));
    }

    private void timeQueries() {
        timeCommand("limits history", new Command.QueryLimitHistory(""));
        timeCommand("exposure --positions", new Command.QueryExposure("", true));
        timeCommand("open orders of a kill", new Command.QueryOpenOrders(HaltTarget.ofStrategy(1)));
        LogonEntryEncoder logon = new LogonEntryEncoder().wrap(body, 0);
        logon.epoch(1).strategyId(1).flags().observer(true).stateImage(true);
        ImageSource images = load.engine.getImageSource();
        images.setEnabled(true);
        LongSummaryStatistics stepTimesNs = new LongSummaryStatistics();
        stepTimesNs.accept(timeStep(List.of(StagedRows.toFrame(logon))));
        for (boolean hasNextPart = true; hasNextPart; load.imageFrames.clear()) {
            long startNs = THREADS.getCurrentThreadCpuTime();
            hasNextPart = images.continueImage(0);
            stepTimesNs.accept(THREADS.getCurrentThreadCpuTime() - startNs);
        }
        printSteps("state image", stepTimesNs);
    }

    private void timeCommand(String name, Command command) {
        List<byte[]> frames = CommandEncoder.encodeFrames(load.engine.getAppliedIndex(), "benchmark", name, command);
        timeEntries(name, frames);
        if (load.lastResult.status() == CommandResult.Status.INCOMPLETE) {
            timeEntries("  its retry", frames);
        }
        if (load.lastResult.status() != CommandResult.Status.APPLIED) {
            throw new AssertionError(name + ": " + load.lastResult.detail());
        }
    }

    private void timeEntries(String name, List<byte[]> frames) {
        LongSummaryStatistics stepTimesNs = new LongSummaryStatistics();
        for (int start = 0; start < frames.size(); start += ENTRIES_PER_STEP) {
            stepTimesNs.accept(timeStep(frames.subList(start, Math.min(frames.size(), start + ENTRIES_PER_STEP))));
        }
        while (load.engine.getNextTimerNs() != Long.MAX_VALUE) {
            stepTimesNs.accept(timeStep(tick));
        }
        printSteps(name, stepTimesNs);
    }

    private static void printSteps(String name, LongSummaryStatistics stepTimesNs) {
        System.out.printf(
                "%-34s longest step %7.1f ms, %4d steps, %7.1f ms of CPU time in all%n",
                name, stepTimesNs.getMax() / 1e6, stepTimesNs.getCount(), stepTimesNs.getSum() / 1e6);
    }

    private long timeStep(List<byte[]> frames) {
        long startNs = THREADS.getCurrentThreadCpuTime();
        for (byte[] frame : frames) {
            load.engine.applyEntries(load.engine.getAppliedIndex() + 1, frame, 0, frame.length);
        }
        return THREADS.getCurrentThreadCpuTime() - startNs;
    }

    private static Command createSymbols(int bandBasisPoints) {
        return new Command.ApplySymbols(generateRows(
                SYMBOL_COUNT, row -> new SymbolDefinition("S" + row, SyntheticLoad.PRICE, 100, 100, bandBasisPoints)));
    }

    private static LimitTable createLimits(int overrideCount, int version) {
        long limit = Long.MAX_VALUE - version;
        return new LimitTable(
                generateRows(
                        ACCOUNT_COUNT,
                        row -> new AccountLimits(getAccount(row), limit, limit, limit, limit, limit, limit)),
                generateRows(overrideCount, row -> new SymbolLimits(getAccount(row), getSymbol(row), limit, limit)));
    }

    private static <T> List<T> generateRows(int rowCount, IntFunction<T> generator) {
        return IntStream.range(0, rowCount).mapToObj(generator).toList();
    }

    private static String getAccount(int row) {
        return "A" + (1 + row % ACCOUNT_COUNT);
    }

    private static String getSymbol(int row) {
        return "S" + row / ACCOUNT_COUNT;
    }
}
