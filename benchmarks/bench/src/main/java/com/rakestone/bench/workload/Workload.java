package com.rakestone.bench.workload;

import com.rakestone.checker.csv.HistoryDirectory;
import com.rakestone.checker.csv.TraceCsv;
import com.rakestone.checker.history.RowReader;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ReferenceFiles;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolScales;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests of a run and the reference data that they need.
 *
 * @param trace sorted by time, and streamed: it may be larger than memory
 * @param generatedVenues the venues of a generated workload; empty if it is read from files
 * @param estimatedRequestCount used only to size temporary storage
 * @param hasFlood whether the strategy with the highest ID floods
 * @param closingTimeUs from when the trace has only closing cancels, or {@code Long.MAX_VALUE}
 */
public record Workload(
        RowSource<TraceRow> trace,
        List<SymbolDefinition> symbols,
        LimitTable limits,
        List<String> generatedVenues,
        long estimatedRequestCount,
        boolean hasFlood,
        long closingTimeUs) {

    private static final int TYPICAL_TRACE_ROW_LENGTH = 50;

    /** Opens trace.csv, symbols.csv and limits.csv in {@code directory}. The trace is validated as it is read. */
    public static Workload read(Path directory) {
        Path traceFile = directory.resolve(HistoryDirectory.TRACE_FILE_NAME);
        ReferenceFiles files = ReferenceFiles.read(
                directory.resolve(HistoryDirectory.SYMBOLS_FILE_NAME),
                directory.resolve(HistoryDirectory.LIMITS_FILE_NAME));
        return new Workload(
                        new TraceCsv(SymbolScales.of(files.symbols())).getSource(traceFile),
                        files.symbols(),
                        files.limits(),
                        List.of(),
                        traceFile.toFile().length() / TYPICAL_TRACE_ROW_LENGTH,
                        false,
                        Long.MAX_VALUE)
                .addScales();
    }

    /** As {@link #generate(TrafficOptions, MarketOptions)}, with the default venues and no hot account. */
    public static Workload generate(TrafficOptions traffic, int strategyCount, int symbolCount) {
        return generate(
                traffic, new MarketOptions(strategyCount, symbolCount, ClusterBuilder.DEFAULT_VENUES.size(), 0));
    }

    /** Generates symbols, accounts, limits and requests for a new cluster. */
    public static Workload generate(TrafficOptions traffic, MarketOptions market) {
        GeneratedMarket generated = new GeneratedMarket(traffic, market);
        return generate(traffic, generated.getMarket(), generated.createLimits());
    }

    /** Generates requests for an existing market. */
    public static Workload generate(TrafficOptions traffic, Market market, LimitTable limits) {
        long requestCount = (long) (traffic.getTotalRate() * traffic.durationSeconds());
        return new Workload(
                        () -> new TraceGenerator(traffic, market),
                        market.symbols(),
                        limits,
                        market.venues(),
                        requestCount,
                        traffic.floodRate() > 0,
                        traffic.cancelsAtEnd() ? Math.round(traffic.durationSeconds() * 1e6) : Long.MAX_VALUE)
                .addScales();
    }

    public boolean isGenerated() {
        return !generatedVenues.isEmpty();
    }

    /** Returns the requests of the selected strategies only. */
    public Workload filterStrategies(IntPredicate isSelected) {
        return mapRows(row -> isSelected.test(row.strategyId));
    }

    /** Adds {@code offset} to every client order ID, modulo the range of valid IDs. */
    public Workload shiftIds(long offset) {
        return mapRows(row -> {
            row.clientOrderId = shiftId(row.clientOrderId, offset);
            row.origClientOrderId = shiftId(row.origClientOrderId, offset);
            return true;
        });
    }

    private Workload addScales() {
        SymbolScales scales = SymbolScales.of(symbols);
        return scales.equals(SymbolScales.DEFAULT)
                ? this
                : mapRows(row -> {
                    row.scale = scales.getScale(row.symbol);
                    return true;
                });
    }

    private static long shiftId(long id, long offset) {
        if (id <= 0) {
            return id;
        }
        return Long.remainderUnsigned(id - 1 + offset, Long.MAX_VALUE) + 1;
    }

    /** {@code mapper} may modify a row, and returns whether to keep it. */
    private Workload mapRows(Predicate<TraceRow> mapper) {
        RowSource<TraceRow> mapped = () -> new RowReader<>() {
            private final RowReader<TraceRow> source = trace.openReader();

            @Override
            public @Nullable TraceRow readRow() {
                TraceRow row = source.readRow();
                while (row != null && !mapper.test(row)) {
                    row = source.readRow();
                }
                return row;
            }

            @Override
            public void close() {
                source.close();
            }
        };
        return new Workload(mapped, symbols, limits, generatedVenues, estimatedRequestCount, hasFlood, closingTimeUs);
    }
}
