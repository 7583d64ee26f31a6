package com.rakestone.engine;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ImageSource;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.TickEntryEncoder;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Each admin command at its largest size, with one million working orders of one strategy. A command runs once after the
 * preceding ones, before the JIT has compiled it, as in a gateway.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 0)
@Measurement(iterations = 1)
@Fork(value = 1, jvmArgsAppend = "-Xmx3g")
public class CommandBenchmark {
    private static final int ACCOUNT_COUNT = 600;
    private static final int SYMBOL_COUNT = 30_000;
    private static final int POSITION_COUNT = 990_000;

    /** The most staged entries that a gateway journals together. */
    private static final int ENTRIES_PER_STEP = 512;

    private static final int OVERRIDE_COUNT = StagingTable.MAX_ROW_COUNT - ACCOUNT_COUNT;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    public enum Operation {
        CONFIG_APPLY,
        NEW_SYMBOLS,
        RAISED_BANDS,
        NEW_OVERRIDES,
        LIMITS_DRY_RUN,
        CHANGED_OVERRIDES,
        LIMITS_SHOW,
        REMOVED_OVERRIDES,
        POSITIONS_LOAD,
        FIRM_OPEN_NOTIONAL,
        PRICE_UPDATE,
        REPEATED_PRICE_UPDATE,
        SELF_TRADE_MODE,
        LIMITS_HISTORY,
        EXPOSURE,
        OPEN_ORDERS,
        STATE_IMAGE,
        VENUE_KILL,
        FIRM_KILL
    }

    /** The engine's CPU time. Unlike the score, it excludes creating and encoding the command. */
    @State(Scope.Thread)
    @AuxCounters(AuxCounters.Type.EVENTS)
    public static class Steps {
        public double longestStepMs;
        public double totalStepMs;
        public long stepCount;
    }

    @Param
    public Operation operation;

    private final SyntheticLoad load = new SyntheticLoad(Capacities.DEFAULTS, 1_000_000, 1);
    private final UnsafeBuffer body = new UnsafeBuffer(new byte[LogonEntryEncoder.BLOCK_LENGTH]);
    private final List<byte[]> tick = List.of(StagedRows.toFrame(new TickEntryEncoder().wrap(body, 0)));

    @Setup
    public void runPrecedingOperations() {
        Stream.of(Operation.values()).takeWhile(next -> next != operation).forEach(this::runOperation);
    }

    @Benchmark
    public void applyCommand(Steps steps) {
        LongSummaryStatistics stepTimesNs = runOperation(operation);
        steps.longestStepMs = stepTimesNs.getMax() / 1e6;
        steps.totalStepMs = stepTimesNs.getSum() / 1e6;
        steps.stepCount = stepTimesNs.getCount();
    }

    private LongSummaryStatistics runOperation(Operation next) {
        return switch (next) {
            case CONFIG_APPLY -> timeCommand(createTopology());
            case NEW_SYMBOLS -> timeCommand(createSymbols(1000));
            case RAISED_BANDS -> timeCommand(createSymbols(1100));
            case NEW_OVERRIDES -> timeCommand(new Command.ApplyLimits(createLimits(OVERRIDE_COUNT, 1), false));
            case LIMITS_DRY_RUN -> timeCommand(new Command.ApplyLimits(createLimits(OVERRIDE_COUNT, 2), true));
            case CHANGED_OVERRIDES -> timeCommand(new Command.ApplyLimits(createLimits(OVERRIDE_COUNT, 2), false));
            case LIMITS_SHOW -> timeCommand(new Command.QueryLimits(""));
            case REMOVED_OVERRIDES -> timeCommand(new Command.ApplyLimits(createLimits(0, 2), false));
            case POSITIONS_LOAD ->
                timeCommand(new Command.LoadPositions(generateRows(
                        StagingTable.MAX_ROW_COUNT, row -> new OpeningPosition(getAccount(row), getSymbol(row), 100))));
            case FIRM_OPEN_NOTIONAL -> {
                fillPositionTable();
                yield timeCommand(new Command.SetScopeLimits(
                        HaltTarget.FIRM, Map.of(ScopeLimitType.MAX_OPEN_NOTIONAL, Long.MAX_VALUE - 1)));
            }
            case PRICE_UPDATE -> timeCommand(createPrices(SyntheticLoad.PRICE - 100));
            case REPEATED_PRICE_UPDATE -> timeCommand(createPrices(SyntheticLoad.PRICE - 200));
            case SELF_TRADE_MODE ->
                timeCommand(new Command.SetLimits(LimitValues.of(
                        "A1",
                        LimitValues.ALL_SYMBOLS,
                        type -> type == LimitType.PREVENT_SELF_TRADES ? 1 : LimitType.UNSET)));
            case LIMITS_HISTORY -> timeCommand(new Command.QueryLimitHistory(""));
            case EXPOSURE -> timeCommand(new Command.QueryExposure("", true));
            case OPEN_ORDERS -> timeCommand(new Command.QueryOpenOrders(HaltTarget.ofStrategy(1)));
            case STATE_IMAGE -> timeStateImage();
            case VENUE_KILL -> timeCommand(new Command.Kill(HaltTarget.ofVenue(4)));
            case FIRM_KILL -> timeCommand(new Command.Kill(HaltTarget.FIRM));
        };
    }

    private void fillPositionTable() {
        int rowCount = (POSITION_COUNT - StagingTable.MAX_ROW_COUNT) / 3;
        for (int firstRow = StagingTable.MAX_ROW_COUNT; firstRow + rowCount <= POSITION_COUNT; firstRow += rowCount) {
            int offset = firstRow;
            timeCommand(new Command.LoadPositions(generateRows(
                    rowCount, row -> new OpeningPosition(getAccount(offset + row), getSymbol(offset + row), 100))));
        }
    }

    private static Command createPrices(long price) {
        return new Command.SetReferencePrices(
                IntStream.range(0, SYMBOL_COUNT).boxed().collect(Collectors.toMap(row -> "S" + row, row -> price)));
    }

    private LongSummaryStatistics timeStateImage() {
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
        return stepTimesNs;
    }

    private LongSummaryStatistics timeCommand(Command command) {
        List<byte[]> frames = CommandEncoder.encodeFrames(load.engine.getAppliedIndex(), "benchmark", "", command);
        LongSummaryStatistics stepTimesNs = timeEntries(frames);
        if (load.lastResult.status() == CommandResult.Status.INCOMPLETE) {
            stepTimesNs.combine(timeEntries(frames));
        }
        if (load.lastResult.status() != CommandResult.Status.APPLIED) {
            throw new AssertionError(command.getClass().getSimpleName() + ": " + load.lastResult.detail());
        }
        return stepTimesNs;
    }

    private LongSummaryStatistics timeEntries(List<byte[]> frames) {
        LongSummaryStatistics stepTimesNs = new LongSummaryStatistics();
        for (int start = 0; start < frames.size(); start += ENTRIES_PER_STEP) {
            stepTimesNs.accept(timeStep(frames.subList(start, Math.min(frames.size(), start + ENTRIES_PER_STEP))));
        }
        while (load.engine.getNextTimerNs() != Long.MAX_VALUE) {
            stepTimesNs.accept(timeStep(tick));
        }
        return stepTimesNs;
    }

    private long timeStep(List<byte[]> frames) {
        long startNs = THREADS.getCurrentThreadCpuTime();
        for (byte[] frame : frames) {
            load.engine.applyEntries(load.engine.getAppliedIndex() + 1, frame, 0, frame.length);
        }
        return THREADS.getCurrentThreadCpuTime() - startNs;
    }

    private static Command createTopology() {
        return new Command.ApplyTopology(EngineFixture.extendTopology(
                EngineFixture.createTopology(Capacities.DEFAULTS),
                generateRows(4 * ACCOUNT_COUNT, row -> new Topology.Route(getAccount(row / 4), 1 + row % 4)),
                generateRows(ACCOUNT_COUNT, row -> new Topology.Strategy(row + 1, List.of(getAccount(row))))));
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
