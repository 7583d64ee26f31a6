package com.rakestone.simulation.operator;

import com.rakestone.config.FixVenueSettings;
import com.rakestone.config.csv.StatementRow;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolScales;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes a FIX or OUCH venue's statement from its ledger. */
public final class Statements {
    private record FillKey(int sessionId, int tradingDay, long executionId, Side side) {}

    private Statements() {}

    /** Returns the executions of {@code sessionIds}. A partial bust is a correction, and so a bust and a new fill. */
    public static List<StatementRow> listRows(SimulatedCluster cluster, VenueNode venue, List<Integer> sessionIds) {
        List<StatementRow> rows = new ArrayList<>();
        Map<FillKey, Long> quantitiesByFill = new HashMap<>();
        for (LedgerRow row : venue.getRows()) {
            if (row.getType().isExecution() && sessionIds.contains(row.getSessionId())) {
                FillKey key = new FillKey(row.getSessionId(), row.getTradingDay(), row.getExecutionId(), row.getSide());
                long quantity = quantitiesByFill.computeIfAbsent(key, unused -> row.getQuantity());
                rows.add(convertRow(
                        cluster,
                        venue,
                        new LedgerRow().copyFrom(row).setField(LedgerField.QUANTITY, quantity),
                        rows.size() + 1));
                if (quantity > row.getQuantity()) {
                    rows.add(createRow(
                            cluster,
                            venue,
                            new LedgerRow().copyFrom(row).setField(LedgerField.QUANTITY, quantity - row.getQuantity()),
                            rows.size() + 1,
                            false,
                            "R" + row.getSessionId() + "-" + row.getSequence()));
                }
            }
        }
        return rows;
    }

    static StatementRow convertRow(SimulatedCluster cluster, VenueNode venue, LedgerRow row, int lineNumber) {
        return createRow(
                cluster,
                venue,
                row,
                lineNumber,
                row.getType() == LedgerRowType.BUSTED,
                Long.toString(row.getExecutionId()));
    }

    private static StatementRow createRow(
            SimulatedCluster cluster,
            VenueNode venue,
            LedgerRow row,
            int lineNumber,
            boolean isBust,
            String executionId) {
        Map<String, String> venueSymbols = cluster.getConfiguration()
                .getVenue(venue.getName())
                .fix()
                .map(FixVenueSettings::getVenueSymbols)
                .orElse(Map.of());
        Scale scale = SymbolScales.of(cluster.getSymbols()).getScale(venue.getSymbol(row));
        return new StatementRow(
                lineNumber,
                isBust,
                executionId,
                FixOrderId.format(row.getTradingDay(), row.getStrategyId(), row.getClientOrderId()),
                "",
                venueSymbols.getOrDefault(venue.getSymbol(row), venue.getSymbol(row)),
                row.getSide(),
                scale.toQuantityDecimal(row.getQuantity()),
                scale.toPriceDecimal(row.getPrice()),
                cluster.getWallClockTimeNs() - cluster.getTimeNs() + row.getTimeNs());
    }
}
