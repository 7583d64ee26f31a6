package com.rakestone.engine.venue;

import static com.rakestone.engine.state.RecoveredFillTable.AMOUNT;
import static com.rakestone.engine.state.RecoveredFillTable.BOOKED_NOTIONAL;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.RecoveredFillTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.engine.table.Column;
import com.rakestone.protocol.Rule;
import com.rakestone.protocol.VenueReport;

/**
 * Keeps the filled notional of a restore's fills right. They are booked before the operator repeats the lost multipliers
 * and exchange rates, and possibly before their trading day is known to be the current one.
 */
final class RecoveredFills {
    private final EngineServices services;
    private final State state;
    private final RecoveredFillTable fills;

    RecoveredFills(EngineServices services) {
        this.services = services;
        state = services.state();
        fills = state.recoveredFills;
    }

    /** {@code sign} is 1 for a fill and -1 for a bust. */
    void recordExecution(VenueReport report, long sign, long bookedNotional) {
        if (state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                && state.group.isActive(Rule.RECOVERED_FILL_REVALUATION)) {
            int row = fills.findOrAddRow(report.tradingDay, report.accountId, report.symbolId);
            addAmount(row, AMOUNT, sign * Amounts.multiplySaturated(report.quantity, report.price));
            addAmount(row, BOOKED_NOTIONAL, sign * bookedNotional);
        }
    }

    /** The time of a lost rate is unknown, so a fill keeps the highest value that it has had. */
    void revalueFills() {
        if (fills.size() == 0) {
            return;
        }
        fills.streamRows()
                .filter(row -> state.dates.isPartOfCurrentDay(fills.getTradingDay(row)))
                .forEach(this::raiseNotional);
        if (!state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)) {
            fills.deleteAllRows();
        }
    }

    private void raiseNotional(int row) {
        int symbolId = fills.getSymbolId(row);
        long notional = state.symbols.convertPrice(symbolId, SymbolTable.FACTOR, fills.get(row, AMOUNT));
        long increase = notional - fills.get(row, BOOKED_NOTIONAL);
        if (increase > 0) {
            fills.set(row, BOOKED_NOTIONAL, notional);
            int position = state.positions.findOrAddPosition(fills.getAccountId(row), symbolId);
            services.exposure().bookExecution(position, 0, increase);
            services.allocations().reviewPosition(position);
        }
    }

    /** A bust may be of a fill in the backup, which no row has. */
    private void addAmount(int row, Column column, long change) {
        fills.set(row, column, Math.max(0, Amounts.addSaturated(fills.get(row, column), change)));
    }
}
