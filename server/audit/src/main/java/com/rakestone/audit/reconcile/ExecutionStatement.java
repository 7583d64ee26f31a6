package com.rakestone.audit.reconcile;

import com.rakestone.audit.reconcile.VenueExecution.OrderKey;
import com.rakestone.config.csv.StatementCsv;
import com.rakestone.engine.api.ReferenceSnapshot.Permission;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.ShortOrderIds;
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
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A FIX or OUCH venue's own record of its executions and, unless it is CSV, its orders. It has neither the request numbers nor the report sequence of the
 * journal, so the two are matched by execution ID, and the record is held in memory.
 */
public final class ExecutionStatement {
    record Replace(OrderKey order, VenueTerms terms) {}

    final String venue;
    final Map<String, String> venueSymbols;
    final List<VenueExecution> executions = new ArrayList<>();

    /** By their first ID. */
    final Map<OrderKey, VenueOrder> orders = new LinkedHashMap<>();

    /** The ClOrdIDs of accepted orders that no gateway made. */
    final Set<String> foreignOrderIds = new LinkedHashSet<>();

    /** The replaces that the venue has confirmed, by their own ID. */
    final Map<OrderKey, Replace> replaces = new LinkedHashMap<>();

    Set<String> otherGroupCompIds = Set.of();
    boolean hasCsvFile;

    /** Null unless one group of several at this venue is read. */
    @Nullable
    GroupSelection groupSelection;

    boolean hasConstantAccount;

    /** The ClOrdIDs state no trading day, so each has the selected one. */
    boolean hasUndatedIds;

    private UnaryOperator<String> toFixOrderId = UnaryOperator.identity();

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
        LedgerOrders ledgerOrders = new LedgerOrders(statement);
        try (LedgerReader reader = LedgerReader.open(ledger.path())) {
            for (LedgerRow row = reader.readRow(); row != null; row = reader.readRow()) {
                if (row.getType().isExecution()) {
                    statement.executions.add(convertRow(row, reader.getNames()));
                    statement.settledCount += reader.getBlockOffset() < ledger.length() ? 1 : 0;
                }
                if (row.getType().isReport()) {
                    ledgerOrders.readRow(row, reader.getNames(), reader.getBlockOffset() < ledger.length());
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
        hasCsvFile = true;
        StatementCsv.readRows(
                file,
                row -> addExecution(new VenueExecution(
                        file.getFileName() + " line " + row.lineNumber(),
                        row.isBust(),
                        InboundMessage.toExecutionId(row.executionId()),
                        0,
                        parseClOrdId(row.clOrdId()),
                        row.account(),
                        row.symbol(),
                        row.side() == Side.BUY,
                        new VenueAmounts(row.quantity(), row.price(), false),
                        VenueExecution.selectIdText(row.executionId()),
                        row.venueTimeNs())));
        return this;
    }

    /** For a venue with {@code short_client_order_ids}. It must precede the files. */
    public ExecutionStatement setShortIds(boolean hasShortIds) {
        toFixOrderId = hasShortIds ? ShortOrderIds::expandId : UnaryOperator.identity();
        return this;
    }

    /** For an OUCH venue. {@code toFixOrderId} adds the selected day to a ClOrdID. It must precede the files. */
    public ExecutionStatement setUndatedIds(UnaryOperator<String> toFixOrderId) {
        hasUndatedIds = true;
        this.toFixOrderId = toFixOrderId;
        return this;
    }

    @Nullable
    OrderKey parseClOrdId(String text) {
        return OrderKey.parseClOrdId(toFixOrderId.apply(text));
    }

    /** With a constant Account in its orders, the venue's record does not name the gateway's accounts. */
    public ExecutionStatement setConstantAccount(boolean hasConstantAccount) {
        this.hasConstantAccount = hasConstantAccount;
        return this;
    }

    /** The sessions at this venue of the groups that are not read. It must precede {@link #addFixLogs}, which skips them. */
    public ExecutionStatement setOtherGroupCompIds(Set<String> compIds) {
        otherGroupCompIds = Set.copyOf(compIds);
        return this;
    }

    /** The permissions that the configuration routes to this venue, by which the other groups' CSV rows are skipped. */
    public ExecutionStatement setPermissions(List<Permission> ofSelectedGroup, List<Permission> ofOtherGroups) {
        groupSelection = ofOtherGroups.isEmpty() ? null : new GroupSelection(ofSelectedGroup, ofOtherGroups);
        return this;
    }

    /** Returns the order, which it adds if it is absent. */
    VenueOrder addOrder(OrderKey key) {
        return orders.computeIfAbsent(key, unused -> new VenueOrder());
    }

    /** Returns false for a repetition. */
    boolean addReplace(OrderKey order, long clientOrderId, VenueTerms terms) {
        OrderKey key = new OrderKey(order.tradingDay(), order.strategyId(), clientOrderId);
        return replaces.putIfAbsent(key, new Replace(order, terms)) == null;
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
                VenueAmounts.ofLedgerRow(row),
                "",
                0);
    }
}
