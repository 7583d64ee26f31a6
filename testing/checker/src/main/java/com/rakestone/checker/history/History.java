package com.rakestone.checker.history;

import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.util.List;

/**
 * The records of one trading day, from its first request until every report has been delivered. The checker reads each
 * source once, concurrently if it has an executor. If several sources hold rows of one strategy, they are concatenated
 * in list order.
 *
 * @param ledgers each venue's rows are in one source, in ledger order. An empty list means that the ledgers were not
 *     collected, and skips the checks that need them.
 * @param limits the limits at the start
 */
public record History(
        List<RowSource<TraceRow>> traces,
        List<RowSource<EventRow>> events,
        List<RowSource<VenueRow>> ledgers,
        List<SymbolDefinition> symbols,
        LimitTable limits,
        RunMetadata metadata) {

    public History withoutCommonClock() {
        return new History(traces, events, ledgers, symbols, limits, metadata.withoutCommonClock());
    }
}
