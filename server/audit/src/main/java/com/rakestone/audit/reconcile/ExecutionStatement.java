package com.rakestone.audit.reconcile;

import com.rakestone.audit.reconcile.VenueExecution.OrderKey;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.venue.ledger.LedgerNames;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A FIX venue's own record of its executions and, unless it is CSV, its orders. FIX has neither the request numbers nor the report sequence of the
 * journal, so the two are matched by execution ID, and the record is held in memory.
 */
public final class ExecutionStatement {
    final String venue;
    final Map<String, String> venueSymbols;
    final List<VenueExecution> executions = new ArrayList<>();

    /** By their first ID. */
    final Map<OrderKey, VenueOrder> orders = new LinkedHashMap<>();

    /** The ClOrdIDs of accepted orders that no gateway made. */
    final Set<String> foreignOrderIds = new LinkedHashSet<>();

    boolean hasConstantAccount;

    /** The executions from this index were written after the comparison began, so the journal may lack them. */
    int settledCount;

    /** {@code venueSymbols} has the venue's name for each symbol that has another one there. */
    public ExecutionStatement(String venue, Map<String, String> venueSymbols) {
        this.venue = venue;
        this.venueSymbols = Map.copyOf(venueSymbols);
    }

    /** Reads the ledger of a local FIX venue, which has the gateway's symbol names. */
    public static ExecutionStatement readLedger(LedgerFile ledger) {
        ExecutionStatement statement = new ExecutionStatement(ledger.venue(), Map.of());
        try (LedgerReader reader = LedgerReader.open(ledger.path())) {
            for (LedgerRow row = reader.readRow(); row != null; row = reader.readRow()) {
                if (row.getType().isExecution()) {
                    statement.executions.add(convertRow(row, reader.getNames()));
                    statement.settledCount += reader.getBlockOffset() < ledger.length() ? 1 : 0;
                } else if (row.getType() == LedgerRowType.ACCEPTED) {
                    OrderKey key = new OrderKey(row.getTradingDay(), row.getStrategyId(), row.getOrderId());
                    statement.addOrder(key);
                    if (reader.getBlockOffset() < ledger.length()) {
                        statement.addAcceptance(key, row.getSessionId(), Long.toString(row.getSequence()));
                    }
                }
            }
        }
        return statement;
    }

    /** Adds the executions in the logs of the venue's sessions. A message that they repeat counts once. */
    public ExecutionStatement addFixLogs(List<Path> files) {
        FixLogReader reader = new FixLogReader(this);
        files.forEach(reader::readLog);
        return this;
    }

    public ExecutionStatement addCsvFile(Path file) {
        ExecutionCsv.readExecutions(file, this::addExecution);
        return this;
    }

    /** With a constant Account in its orders, the venue's record does not name the gateway's accounts. */
    public ExecutionStatement setConstantAccount(boolean hasConstantAccount) {
        this.hasConstantAccount = hasConstantAccount;
        return this;
    }

    void addOrder(OrderKey key) {
        orders.putIfAbsent(key, VenueOrder.WITHOUT_ACCEPTANCE);
    }

    /** An acceptance that repeats the previous {@code venueOrderId} counts once. */
    void addAcceptance(OrderKey key, int sessionId, String venueOrderId) {
        VenueOrder order = orders.getOrDefault(key, VenueOrder.WITHOUT_ACCEPTANCE);
        if (order.acceptanceCount() == 0 || !order.venueOrderId().equals(venueOrderId)) {
            orders.put(key, new VenueOrder(sessionId, venueOrderId, order.acceptanceCount() + 1));
        }
    }

    void addExecution(VenueExecution execution) {
        executions.add(execution);
        settledCount++;
    }

    private static VenueExecution convertRow(LedgerRow row, LedgerNames names) {
        return new VenueExecution(
                "report " + row.getSequence(),
                row.getType() == LedgerRowType.BUSTED,
                row.getExecutionId(),
                row.getSessionId(),
                new OrderKey(row.getTradingDay(), row.getStrategyId(), row.getClientOrderId()),
                names.accounts().getNameOrEmpty(row.getAccountId()),
                names.symbols().getNameOrEmpty(row.getSymbolId()),
                row.getSide() == Side.BUY,
                row.getQuantity(),
                row.getPrice());
    }
}
