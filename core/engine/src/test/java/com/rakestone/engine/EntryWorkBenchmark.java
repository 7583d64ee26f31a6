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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Records the journal of each large operation, and measures its longest entry in compiled code. An entry's time is the
 * least of three replays, which excludes the host's noise. See journal/performance-0.2.0.md.
 */
public final class EntryWorkBenchmark {
    private static final int ORDER_COUNT = Integer.getInteger("orderCount", 1_000_000);
    private static final int SYMBOL_COUNT = Integer.getInteger("symbolCount", 30_000);
    private static final int REPLAY_COUNT = 3;
    private static final long ORDER_INTERVAL_NS = 5000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private record Phase(String name, int firstEntry, int endEntry) {}

    private final EngineFixture fixture;
    private final List<Phase> phases = new ArrayList<>();

    private EntryWorkBenchmark(EngineFixture fixture) {
        this.fixture = fixture;
    }

    public static void main(String[] arguments) {
        GroupsFixture groups = new GroupsFixture();
        new EntryWorkBenchmark(groups.getGroup(GroupsFixture.HOME)).measureSharedLimits(groups);
        new EntryWorkBenchmark(new EngineFixture()).measureOrders();
        new EntryWorkBenchmark(new EngineFixture()).measureDetachment();
    }

    private void measureSharedLimits(GroupsFixture groups) {
        groups.applyCommand(createSymbols());
        recordSharedChange("shared: add overrides", groups, () -> groups.applyCommand(createOverrides(4000)));
        recordSharedChange("shared: cut overrides", groups, () -> groups.applyCommand(createOverrides(400)));
        recordSharedChange("shared: set order rate", groups, () -> groups.setLimit(LimitType.MAX_ORDERS_PER_SECOND, 9));
        recordSharedChange("shared: cut default", groups, () -> groups.setLimit(LimitType.MAX_LONG_POSITION, 400));
        recordSharedChange("shared: raise default", groups, () -> groups.setLimit(LimitType.MAX_LONG_POSITION, 40_000));
        printLongestEntries();
    }

    private void measureDetachment() {
        openOrders();
        fixture.applyCommand(new Command.CloseDay());
        recordCommand("session detach", new Command.DetachSessions(1));
        recordCommand("day open, carried exposure", new Command.OpenDay(EngineFixture.FIRST_DAY + 1));
        printLongestEntries();
    }

    private void openOrders() {
        fixture.applyCommand(createSymbols());
        for (int id = 1; id <= ORDER_COUNT; id++) {
            fixture.journalTimeNs += ORDER_INTERVAL_NS;
            fixture.openOrder(buy(id, 1, 20).withNames("MAIN", "S" + id % SYMBOL_COUNT));
        }
    }

    private void measureOrders() {
        openOrders();
        recordPhase("rate window after 1 s", () -> {
            while (fixture.engine.getNextTimerNs() != Long.MAX_VALUE) {
                fixture.advanceTime(fixture.engine.getNextTimerNs() - fixture.journalTimeNs);
            }
            fixture.advanceTime(EngineFixture.SECOND_NS);
        });
        recordPhase("16,384 pending replaces", () -> sendReplaces(2 * ORDER_COUNT, 16_384, 20));
        sendReplaces(3 * ORDER_COUNT, ORDER_COUNT, 99);
        recordPhase("end of a chain of a million", () -> fixture.cancelOrder(4L * ORDER_COUNT, 1));
        recordCommand("open orders, firm", new Command.QueryOpenOrders(HaltTarget.FIRM));
        recordCommand("open orders, symbol", new Command.QueryOpenOrders(HaltTarget.ofSymbol("S7")));
        recordCommand("kill, symbol", new Command.Kill(HaltTarget.ofSymbol("S7")));
        recordPhase("cancel-all, then kill", () -> {
            fixture.cancelAll(1, 5L * ORDER_COUNT);
            fixture.finishPendingWork();
            fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
        });
        recordCommand("day close", new Command.CloseDay());
        fixture.wallClockNs += 86_400 * EngineFixture.SECOND_NS;
        recordCommand("day open", new Command.OpenDay(EngineFixture.FIRST_DAY + 1));
        printLongestEntries();
    }

    private void sendReplaces(int firstId, int count, long price) {
        LongStream.range(firstId, firstId + count).forEach(id -> fixture.replaceOrder(buy(id, 2, price), 1));
    }

    private void recordCommand(String name, Command command) {
        recordPhase(name, () -> fixture.applyCommand(command));
    }

    private void recordSharedChange(String name, GroupsFixture groups, Runnable change) {
        recordPhase(name, () -> {
            change.run();
            while (groups.hasPendingCut()) {
                groups.advanceTime(EngineFixture.SECOND_NS / 200);
            }
        });
    }

    private void recordPhase(String name, Runnable action) {
        int firstEntry = fixture.journal.size();
        action.run();
        fixture.finishPendingWork();
        IntStream.rangeClosed(1, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        fixture.finishPendingWork();
        phases.add(new Phase(name, firstEntry, fixture.journal.size()));
    }

    private void printLongestEntries() {
        long[] timesNs = new long[fixture.journal.size()];
        Arrays.fill(timesNs, Long.MAX_VALUE);
        for (int replay = 0; replay < REPLAY_COUNT; replay++) {
            DiscardingOutput output = new DiscardingOutput();
            Engine engine = new Engine(Capacities.DEFAULTS, output, output);
            for (int index = 0; index < timesNs.length; index++) {
                long startNs = THREADS.getCurrentThreadCpuTime();
                fixture.journal.get(index).applyTo(engine);
                timesNs[index] = Math.min(timesNs[index], THREADS.getCurrentThreadCpuTime() - startNs);
            }
        }
        for (Phase phase : phases) {
            Map<Integer, Long> longestUsByType = new TreeMap<>();
            for (int index = phase.firstEntry(); index < phase.endEntry(); index++) {
                longestUsByType.merge(
                        Frame.getType(fixture.journal.get(index).frame(), 0), timesNs[index] / 1000, Math::max);
            }
            System.out.printf("%-30s longest entry of each type, in microseconds: %s%n", phase.name(), longestUsByType);
        }
    }

    private static Command createSymbols() {
        return new Command.ApplySymbols(IntStream.range(0, SYMBOL_COUNT)
                .mapToObj(index -> new SymbolDefinition("S" + index, 20, 1, 1, 5000))
                .toList());
    }

    private static Command createOverrides(long limit) {
        List<SymbolLimits> overrides = IntStream.range(0, SYMBOL_COUNT)
                .mapToObj(index -> new SymbolLimits("MAIN", "S" + index, limit, limit))
                .toList();
        AccountLimits defaults = new AccountLimits("MAIN", 4000, 4000, 4000, 4000, 4000, 4000);
        return new Command.ApplyLimits(new LimitTable(List.of(defaults), overrides), false);
    }
}
