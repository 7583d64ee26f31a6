package com.rakestone.checker;

import static com.rakestone.checker.HistoryRecorder.START_TIME_NS;
import static com.rakestone.checker.HistoryRecorder.UNLIMITED;
import static com.rakestone.checker.HistoryRecorder.createSymbol;
import static com.rakestone.checker.HistoryRecorder.toPrice;

import com.rakestone.checker.csv.HistoryDirectory;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.History;
import com.rakestone.checker.history.RowReader;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.checker.result.CheckResult;
import com.rakestone.checker.result.TimingListener;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.sbe.Side;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;

/**
 * Times the checker on a correct history: one skewed block of requests, repeated with new IDs and times.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
public class CheckerBenchmark {
    private static final int MAX_BLOCK_REQUESTS = 20_000;
    private static final int STRATEGY_COUNT = 60;
    private static final int ACCOUNT_COUNT = 40;
    private static final List<String> VENUES = List.of("ALPHA", "BRAVO", "CHARLIE", "DELTA");

    private final HistoryRecorder block = new HistoryRecorder();
    private final Random random = new Random(1);
    private final List<TraceRow> openOrders = new ArrayList<>();

    @Param({"500", "1000000"})
    public int requestCount;

    @Param({"false", "true"})
    public boolean hasRandomIds;

    /** If not empty, the history is written to this directory and checked from its CSV files. */
    @Param("")
    public String csvDirectory;

    private History history;
    private Executor executor;

    @Setup
    public void prepareHistory() {
        history = createHistory();
        executor = requestCount > MAX_BLOCK_REQUESTS ? ForkJoinPool.commonPool() : Runnable::run;
        if (!csvDirectory.isEmpty()) {
            HistoryDirectory.writeHistory(Path.of(csvDirectory), history, executor);
            history = HistoryDirectory.readHistory(Path.of(csvDirectory));
        }
    }

    @Benchmark
    public CheckResult checkHistory() {
        return new HistoryChecker(executor, strategyId -> TimingListener.NONE).checkHistory(history);
    }

    private History createHistory() {
        int blockRequestCount = Math.min(requestCount, MAX_BLOCK_REQUESTS);
        block.symbols = IntStream.range(0, Math.min(3000, requestCount))
                .mapToObj(index -> createSymbol("S" + index))
                .toList();
        block.limits = new LimitTable(
                IntStream.range(0, ACCOUNT_COUNT)
                        .mapToObj(index -> new AccountLimits(
                                "A" + index, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED))
                        .toList(),
                List.of());
        for (int index = 1; index <= blockRequestCount; index++) {
            addRequest(hasRandomIds ? random.nextLong(1, 1L << 62) : index);
        }
        return repeatBlock(
                requestCount / blockRequestCount, hasRandomIds ? random.nextLong(1L << 44) : blockRequestCount);
    }

    private void addRequest(long clientOrderId) {
        int percentile = random.nextInt(100);
        if (percentile < 50 || openOrders.isEmpty()) {
            addNewOrder(clientOrderId, percentile < 3);
            return;
        }
        TraceRow order = openOrders.remove(random.nextInt(openOrders.size()));
        if (percentile < 57) {
            openOrders.add(
                    block.completeRequest(block.sendReplace(clientOrderId, order, order.quantity + 100, order.price)));
        } else {
            block.recordArrival(block.receiveAck(block.sendCancel(clientOrderId, order)));
            block.completeReport(order, VenueRowType.CANCELED);
        }
    }

    private void addNewOrder(long clientOrderId, boolean isFilled) {
        TraceRow order = block.sendNew(
                clientOrderId,
                VENUES.get(drawSkewedIndex(VENUES.size())),
                random.nextBoolean() ? Side.BUY : Side.SELL,
                100L * random.nextInt(1, 20));
        order.strategyId = 1 + drawSkewedIndex(STRATEGY_COUNT);
        order.account = block.limits
                .accounts()
                .get((order.strategyId + drawSkewedIndex(3)) % ACCOUNT_COUNT)
                .account();
        order.symbol = block.symbols.get(drawSkewedIndex(block.symbols.size())).symbol();
        order.price = toPrice(random.nextInt(10, 31));
        block.completeRequest(order);
        if (isFilled) {
            block.completeFill(order, order.quantity);
        } else {
            openOrders.add(order);
        }
    }

    /** Approximates a Zipf distribution with exponent 1. */
    private int drawSkewedIndex(int count) {
        return (int) Math.pow(count + 1, random.nextDouble()) - 1;
    }

    private History repeatBlock(int cycleCount, long idStep) {
        long timeStepNs = block.timeNs - START_TIME_NS;
        long[] sequenceSteps = new long[STRATEGY_COUNT + 1];
        block.events.forEach(row -> sequenceSteps[row.strategyId]++);
        RowSource<TraceRow> trace = repeatRows(block.trace, cycleCount, (row, cycle) -> {
            row.timeUs += cycle * timeStepNs / 1000;
            row.clientOrderId += cycle * idStep;
            row.origClientOrderId += row.origClientOrderId == 0 ? 0 : cycle * idStep;
        });
        RowSource<EventRow> events = repeatRows(block.events, cycleCount, (row, cycle) -> {
            row.receiveTimeNs += cycle * timeStepNs;
            row.event.journalTimeNs += cycle * timeStepNs;
            row.event.journalIndex += cycle * block.events.size();
            row.event.sequence += cycle * sequenceSteps[row.strategyId];
            row.event.clientOrderId += cycle * idStep;
        });
        RowSource<VenueRow> ledgers = repeatRows(block.ledger, cycleCount, (row, cycle) -> {
            row.timeNs += cycle * timeStepNs;
            row.clientOrderId += cycle * idStep;
            row.origClientOrderId += row.origClientOrderId == 0 ? 0 : cycle * idStep;
        });
        return new History(
                List.of(trace), List.of(events), List.of(ledgers), block.symbols, block.limits, block.metadata.build());
    }

    /** Shifts each row by its cycle number, and shifts it back before the next row is read. */
    private static <R> RowSource<R> repeatRows(List<R> rows, int cycleCount, ObjLongConsumer<R> shifter) {
        return () -> new RowReader<>() {
            private int readCount;

            @Override
            public R readRow() {
                if (readCount > 0) {
                    shifter.accept(rows.get((readCount - 1) % rows.size()), -((readCount - 1) / rows.size()));
                }
                int cycle = readCount / rows.size();
                if (cycle == cycleCount) {
                    return null;
                }
                R row = rows.get(readCount++ % rows.size());
                shifter.accept(row, cycle);
                return row;
            }
        };
    }
}
