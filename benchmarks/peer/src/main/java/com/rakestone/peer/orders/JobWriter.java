package com.rakestone.peer.orders;

import com.rakestone.bench.workload.TrafficOptions;
import com.rakestone.bench.workload.Workload;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.peer.harness.LoadSettings;
import com.rakestone.peer.orders.MessageFile.Direction;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.agrona.collections.Object2IntHashMap;

/**
 * Converts the trace of {@code rakestone bench} to message files. The warm-up is a second trace with its own accounts
 * and order IDs, so the measured trace starts with unused limits.
 */
final class JobWriter {
    private static final int STRATEGY_COUNT = ClusterBuilder.DEFAULT_STRATEGY_COUNT;
    private static final int SYMBOL_COUNT = 3_000;
    private static final long WARMUP_ID_OFFSET = 1L << (Message.ORDER_ID_BIT_COUNT - 1);

    private final List<Phase> phases = new ArrayList<>();
    private final List<AccountLimits> accounts = new ArrayList<>();
    private final List<SymbolDefinition> symbols;

    JobWriter(LoadSettings load, long seed, boolean hasMicrobursts) {
        Function<Integer, Workload> generator = seconds -> Workload.generate(
                new TrafficOptions(
                        load.rate(),
                        seconds,
                        seed,
                        hasMicrobursts,
                        false,
                        0,
                        0,
                        0,
                        TrafficOptions.DEFAULT_REPLACE_PERCENT,
                        false),
                STRATEGY_COUNT,
                SYMBOL_COUNT);
        if (load.warmupSeconds() > 0) {
            addPhase(generator.apply(load.warmupSeconds()).shiftIds(WARMUP_ID_OFFSET), -load.warmupSeconds());
        }
        Workload measured = generator.apply(load.durationSeconds());
        addPhase(measured, 0);
        symbols = measured.symbols();
    }

    /** Creates every participant's files, fills the strategies' outboxes, and writes the job's description. */
    Job writeJob(Path directory) throws IOException {
        int[] requestCounts = new int[STRATEGY_COUNT + ClusterBuilder.DEFAULT_VENUES.size()];
        forEachRequest(request -> {
            requestCounts[request.strategyIndex]++;
            requestCounts[request.venueIndex]++;
        });
        List<MessageFile> outboxes = new ArrayList<>();
        for (int index = 0; index < requestCounts.length; index++) {
            // A strategy receives an answer and at most one report for each request.
            Direction.INBOX.createFile(directory, index, requestCounts[index] * (index < STRATEGY_COUNT ? 2L : 1L));
            outboxes.add(Direction.OUTBOX.createFile(directory, index, requestCounts[index]));
        }
        forEachRequest(request -> outboxes.get(request.strategyIndex).appendMessage(request));
        Job job = new Job(
                STRATEGY_COUNT,
                IntStream.of(requestCounts).boxed().toList(),
                accounts,
                symbols.stream().map(SymbolDefinition::referencePrice).toList());
        job.writeTo(directory);
        return job;
    }

    private void addPhase(Workload workload, int startSeconds) {
        phases.add(new Phase(workload, TimeUnit.SECONDS.toMicros(startSeconds), accounts.size()));
        accounts.addAll(workload.limits().accounts());
    }

    private void forEachRequest(Consumer<Message> consumer) {
        phases.forEach(phase -> phase.forEachRequest(consumer));
    }

    private static <T> Object2IntHashMap<String> indexNames(List<T> items, Function<T, String> nameGetter) {
        Object2IntHashMap<String> indexes = new Object2IntHashMap<>(-1);
        items.forEach(item -> indexes.put(nameGetter.apply(item), indexes.size()));
        return indexes;
    }

    private record Phase(Workload workload, long startTimeUs, int firstAccountIndex) {
        void forEachRequest(Consumer<Message> consumer) {
            Object2IntHashMap<String> accountIndexes =
                    indexNames(workload.limits().accounts(), AccountLimits::account);
            Object2IntHashMap<String> symbolIndexes = indexNames(workload.symbols(), SymbolDefinition::symbol);
            Message request = new Message();
            workload.trace().forEachRow(row -> {
                request.action = row.action;
                request.isBuy = row.side == Side.BUY;
                request.isImmediateOrCancel = row.timeInForce == TimeInForce.IOC;
                request.strategyIndex = row.strategyId - 1;
                request.venueIndex = STRATEGY_COUNT + ClusterBuilder.DEFAULT_VENUES.indexOf(row.venue);
                request.accountIndex = firstAccountIndex + accountIndexes.getValue(row.account);
                request.symbolIndex = symbolIndexes.getValue(row.symbol);
                request.quantity = Math.toIntExact(row.quantity);
                request.price = Math.toIntExact(row.price);
                request.orderId = row.clientOrderId;
                request.targetOrderId = row.origClientOrderId;
                request.intendedTimeUs = Math.toIntExact(startTimeUs + row.timeUs);
                consumer.accept(request);
            });
        }
    }
}
