package com.rakestone.engine.venue;

import static com.rakestone.engine.state.RecoveredFillTable.AMOUNT;
import static com.rakestone.engine.state.RecoveredFillTable.BOOKED_NOTIONAL;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.RecoveredFillTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.engine.table.Column;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.Side;
import java.math.BigInteger;
import java.util.BitSet;

/**
 * Keeps the filled notional of a restore's fills right. They are booked before the operator repeats the lost multipliers
 * and exchange rates.
 */
public final class RecoveredFills {
    private final EngineServices services;
    private final State state;
    private final RecoveredFillTable fills;

    public RecoveredFills(EngineServices services) {
        this.services = services;
        state = services.state();
        fills = state.recoveredFills;
    }

    /** {@code sign} is 1 for a fill and -1 for a bust. */
    void recordExecution(VenueReport report, long sign, long bookedNotional) {
        if (state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)) {
            int row = fills.findOrAddRow(report.tradingDay, report.accountId, report.symbolId);
            addExactAmount(row, report, sign);
            addAmount(row, BOOKED_NOTIONAL, sign * bookedNotional);
            long positionChange = sign * (report.getSide() == Side.BUY ? report.quantity : -report.quantity);
            if (sign < 0) {
                fills.add(row, RecoveredFillTable.BUST_CHANGE, positionChange);
            }
            if (sign > 0 && report.executionId != 0) {
                state.recoveredCounts.countFill(
                        state.sessions.getInt(report.sessionId, SessionTable.VENUE_ID), report.tradingDay);
            }
        }
    }

    /**
     * Returns what {@code change} adds to the account's filled notional, which is never negative. A replay can book a bust
     * before the statement books its fill, so what the bust cannot release is subtracted from the next fills.
     */
    long offsetExcessBusts(int accountId, long change) {
        if (!state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)) {
            return change;
        }
        int row = fills.findOrAddAccountRow(accountId);
        long filledNotional = state.accounts.get(accountId, AccountTable.FILLED_NOTIONAL);
        long total =
                Amounts.addSaturated(filledNotional - fills.get(row, RecoveredFillTable.EXCESS_BUST_NOTIONAL), change);
        fills.set(row, RecoveredFillTable.EXCESS_BUST_NOTIONAL, -Math.max(-Long.MAX_VALUE, Math.min(0, total)));
        return Math.max(0, total) - filledNotional;
    }

    /** Precedes the erasure of outdated accounts. No journal shows whether their new holders have the recovered busts. */
    public void reportLateExecutions(BitSet accountIds) {
        fills.streamRows()
                .filter(row ->
                        accountIds.get(fills.getAccountId(row)) && fills.isSet(row, RecoveredFillTable.BUST_CHANGE))
                .forEach(row -> services.alarms()
                        .raiseAlarm(
                                Alarm.Kind.MOVED_ACCOUNT_EXECUTION,
                                "account " + state.accounts.getName(fills.getAccountId(row))
                                        + " has left this group, and its position in "
                                        + state.symbols.getName(fills.getSymbolId(row)) + " may lack busts of "
                                        + fills.get(row, RecoveredFillTable.BUST_CHANGE)
                                        + "; compare it with the venue"));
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

    /** The factor is applied later, and would multiply the rounding of each fill in a symbol with its own scale. */
    private void addExactAmount(int row, VenueReport report, long sign) {
        BigInteger divisor =
                BigInteger.valueOf(state.symbols.getScale(report.symbolId).getNotionalDivisor());
        BigInteger[] parts = BigInteger.valueOf(sign * report.quantity)
                .multiply(BigInteger.valueOf(report.price).abs())
                .add(BigInteger.valueOf(fills.get(row, AMOUNT)).multiply(divisor))
                .add(BigInteger.valueOf(fills.get(row, RecoveredFillTable.REMAINDER)))
                .max(BigInteger.valueOf(getMinAmount(row)))
                .divideAndRemainder(divisor);
        fills.set(row, AMOUNT, parts[0].min(BigInteger.valueOf(Long.MAX_VALUE)).longValue());
        fills.set(row, RecoveredFillTable.REMAINDER, parts[1].longValue());
    }

    private void raiseNotional(int row) {
        long amount = Math.max(0, fills.get(row, AMOUNT));
        long notional = state.symbols.convertPrice(fills.getSymbolId(row), SymbolTable.FACTOR, amount);
        if (amount > 0 && notional > fills.get(row, BOOKED_NOTIONAL)) {
            bookNotional(row, notional);
        }
    }

    private void bookNotional(int row, long notional) {
        long change = notional - fills.get(row, BOOKED_NOTIONAL);
        fills.set(row, BOOKED_NOTIONAL, notional);
        int position = findPosition(row);
        services.exposure().bookExecution(position, 0, change);
        services.allocations().reviewPosition(position);
    }

    private int findPosition(int row) {
        return state.positions.findOrAddPosition(fills.getAccountId(row), fills.getSymbolId(row));
    }

    private void addAmount(int row, Column column, long change) {
        fills.set(row, column, Math.max(getMinAmount(row), Amounts.addSaturated(fills.get(row, column), change)));
    }

    /** A bust may be of a fill in the backup, which no row has. On a lost day, it can only precede its fill. */
    private long getMinAmount(int row) {
        return state.dates.isLostDay(fills.getTradingDay(row)) ? -Long.MAX_VALUE : 0;
    }
}
