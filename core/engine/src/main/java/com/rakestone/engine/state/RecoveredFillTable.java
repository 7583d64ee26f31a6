package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;

/** The executions of an unconfirmed restore, summed by (account ID, trading day and symbol ID). */
public final class RecoveredFillTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    /** The sum of quantity times price, without the symbol's multiplier and exchange rate. */
    public static final Column AMOUNT = LAYOUT.addLong("amount");

    /** What the division of that sum by its scale's notional divisor has left. */
    public static final Column REMAINDER = LAYOUT.addLong("remainder");

    /** The row's part of its account's filled notional. */
    public static final Column BOOKED_NOTIONAL = LAYOUT.addLong("booked_notional");

    /** The position's change by busts, which may have followed a lost move of the account. */
    public static final Column BUST_CHANGE = LAYOUT.addLong("bust_change");

    /** Only in an account's own row: what its busts have exceeded its filled notional by, because their fills are missing. */
    public static final Column EXCESS_BUST_NOTIONAL = LAYOUT.addLong("excess_bust_notional");

    RecoveredFillTable() {
        super(LAYOUT, 0);
    }

    public int findOrAddRow(int tradingDay, int accountId, int symbolId) {
        return findOrInsertRow(accountId, ((long) tradingDay << Integer.SIZE) | symbolId);
    }

    /** Returns the account's own row, which has the trading day 0. */
    public int findOrAddAccountRow(int accountId) {
        return findOrAddRow(0, accountId, 0);
    }

    public int getTradingDay(int row) {
        return (int) (get(row, KEY) >>> Integer.SIZE);
    }

    public int getAccountId(int row) {
        return getInt(row, OWNER);
    }

    public int getSymbolId(int row) {
        return (int) get(row, KEY);
    }

    /** Follows the reset of every account's filled notional. */
    public void resetDailyAmounts() {
        streamRows().forEach(row -> {
            set(row, BOOKED_NOTIONAL, 0);
            set(row, EXCESS_BUST_NOTIONAL, 0);
        });
    }
}
