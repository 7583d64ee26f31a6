package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolLimits;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.openjdk.jmh.annotations.AuxCounters;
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

/**
 * Replays the journal entries of one large operation in compiled code. An entry's time is the least of all replays so far,
 * which excludes the host's noise.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 2)
@Measurement(iterations = 1)
@Fork(value = 1, jvmArgsAppend = "-Xmx6g")
public class EntryWorkBenchmark {
    private static final long ORDER_INTERVAL_NS = 5000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** Each operation follows those before it in its group: shared limits, a detached session, or working orders. */
    public enum Operation {
        SHARED_NEW_OVERRIDES,
        SHARED_CUT_OVERRIDES,
        SHARED_ORDER_RATE,
        SHARED_CUT_DEFAULT,
        SHARED_RAISED_DEFAULT,
        SESSION_DETACH,
        DAY_OPEN_WITH_EXPOSURE,
        RATE_WINDOW_EXPIRY,
        PENDING_REPLACES,
        REPLACE_CHAIN_END,
        FIRM_OPEN_ORDERS,
        SYMBOL_OPEN_ORDERS,
        SYMBOL_KILL,
        CANCEL_ALL_THEN_KILL,
        DAY_CLOSE,
        DAY_OPEN
    }

    @State(Scope.Thread)
    @AuxCounters(AuxCounters.Type.EVENTS)
    public static class LongestEntry {
        public double cpuTimeMs;
        public int templateId;
    }

    @Param
    public Operation operation;

    @Param("1000000")
    public int orderCount;

    @Param("30000")
    public int symbolCount;

    private final GroupsFixture groups = new GroupsFixture();
    private EngineFixture fixture;
    private int firstEntryIndex;
    private long[] minTimesNs;
    private Engine engine;

    @Setup
    public void recordJournal() {
        Operation firstOperation;
        if (operation.compareTo(Operation.SESSION_DETACH) < 0) {
            firstOperation = Operation.SHARED_NEW_OVERRIDES;
            fixture = groups.getGroup(GroupsFixture.HOME);
            groups.applyCommand(createSymbols());
        } else if (operation.compareTo(Operation.RATE_WINDOW_EXPIRY) < 0) {
            firstOperation = Operation.SESSION_DETACH;
            openOrders();
            fixture.applyCommand(new Command.CloseDay());
        } else {
            firstOperation = Operation.RATE_WINDOW_EXPIRY;
            openOrders();
        }
        EnumSet.range(firstOperation, operation).forEach(this::recordOperation);
        minTimesNs = new long[fixture.journal.size() - firstEntryIndex];
        Arrays.fill(minTimesNs, Long.MAX_VALUE);
    }

    @Setup(Level.Iteration)
    public void replayPrecedingEntries() {
        DiscardingOutput output = new DiscardingOutput();
        engine = new Engine(Capacities.DEFAULTS, output, output);
        fixture.journal.subList(0, firstEntryIndex).forEach(entry -> entry.applyTo(engine));
    }

    @Benchmark
    public void replayOperation(LongestEntry longestEntry) {
        int longestIndex = 0;
        for (int index = 0; index < minTimesNs.length; index++) {
            long startNs = THREADS.getCurrentThreadCpuTime();
            fixture.journal.get(firstEntryIndex + index).applyTo(engine);
            minTimesNs[index] = Math.min(minTimesNs[index], THREADS.getCurrentThreadCpuTime() - startNs);
            longestIndex = minTimesNs[index] > minTimesNs[longestIndex] ? index : longestIndex;
        }
        longestEntry.cpuTimeMs = minTimesNs[longestIndex] / 1e6;
        longestEntry.templateId = Frame.getType(
                fixture.journal.get(firstEntryIndex + longestIndex).frame(), 0);
    }

    private void recordOperation(Operation next) {
        if (next == Operation.REPLACE_CHAIN_END) {
            sendReplaces(3 * orderCount, orderCount, 99);
        }
        firstEntryIndex = fixture.journal.size();
        switch (next) {
            case SHARED_NEW_OVERRIDES -> groups.applyCommand(createOverrides(4000));
            case SHARED_CUT_OVERRIDES -> groups.applyCommand(createOverrides(400));
            case SHARED_ORDER_RATE -> groups.setLimit(LimitType.MAX_ORDERS_PER_SECOND, 9);
            case SHARED_CUT_DEFAULT -> groups.setLimit(LimitType.MAX_LONG_POSITION, 400);
            case SHARED_RAISED_DEFAULT -> groups.setLimit(LimitType.MAX_LONG_POSITION, 40_000);
            case SESSION_DETACH -> fixture.applyCommand(new Command.DetachSessions(1));
            case DAY_OPEN_WITH_EXPOSURE -> fixture.applyCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + 1));
            case RATE_WINDOW_EXPIRY -> {
                while (fixture.engine.getNextTimerNs() != Long.MAX_VALUE) {
                    fixture.advanceTime(fixture.engine.getNextTimerNs() - fixture.journalTimeNs);
                }
                fixture.advanceTime(EngineFixture.SECOND_NS);
            }
            case PENDING_REPLACES -> sendReplaces(2 * orderCount, 16_384, 20);
            case REPLACE_CHAIN_END -> fixture.cancelOrder(4L * orderCount, 1);
            case FIRM_OPEN_ORDERS -> fixture.applyCommand(new Command.QueryOpenOrders(HaltTarget.FIRM));
            case SYMBOL_OPEN_ORDERS -> fixture.applyCommand(new Command.QueryOpenOrders(HaltTarget.ofSymbol("S7")));
            case SYMBOL_KILL -> fixture.applyCommand(new Command.Kill(HaltTarget.ofSymbol("S7")));
            case CANCEL_ALL_THEN_KILL -> {
                fixture.cancelAll(1, 5L * orderCount);
                fixture.finishPendingWork();
                fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
            }
            case DAY_CLOSE -> fixture.applyCommand(new Command.CloseDay());
            case DAY_OPEN -> {
                fixture.wallClockNs += 86_400 * EngineFixture.SECOND_NS;
                fixture.applyCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + 1));
            }
        }
        while (groups.hasPendingCut()) {
            groups.advanceTime(EngineFixture.SECOND_NS / 200);
        }
        fixture.finishPendingWork();
        IntStream.rangeClosed(1, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        fixture.finishPendingWork();
    }

    private void openOrders() {
        fixture = new EngineFixture();
        fixture.applyCommand(createSymbols());
        for (int id = 1; id <= orderCount; id++) {
            fixture.journalTimeNs += ORDER_INTERVAL_NS;
            fixture.openOrder(buy(id, 1, 20).withNames("MAIN", "S" + id % symbolCount));
        }
    }

    private void sendReplaces(int firstId, int count, long price) {
        LongStream.range(firstId, firstId + count).forEach(id -> fixture.replaceOrder(buy(id, 2, price), 1));
    }

    private Command createSymbols() {
        return new Command.ApplySymbols(IntStream.range(0, symbolCount)
                .mapToObj(index -> new SymbolDefinition("S" + index, 20, 1, 1, 5000))
                .toList());
    }

    private Command createOverrides(long limit) {
        List<SymbolLimits> overrides = IntStream.range(0, symbolCount)
                .mapToObj(index -> new SymbolLimits("MAIN", "S" + index, limit, limit))
                .toList();
        AccountLimits defaults = new AccountLimits("MAIN", 4000, 4000, 4000, 4000, 4000, 4000);
        return new Command.ApplyLimits(new LimitTable(List.of(defaults), overrides), false);
    }
}
