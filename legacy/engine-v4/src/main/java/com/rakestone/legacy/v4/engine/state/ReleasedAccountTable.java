package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The positions and limits that each account had when the group released it, keyed by (account ID, symbol and field). */
public final class ReleasedAccountTable extends KeyedTable {
    public static final int MAX_ROW_COUNT = 65_536;

    /** The symbol of the fields that belong to the whole account. */
    public static final int NO_SYMBOL = -1;

    /** The fields from 0 are the indexes of the {@link LimitType} constants. */
    public static final int POSITION = -1;

    /** Exists, with the value 1 for a halted account, if the copy is complete. */
    public static final int HALT = -2;

    /** How often the group has exported the account. */
    public static final int EXPORT_COUNT = -3;

    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final Column VALUE = LAYOUT.addLong("value");

    ReleasedAccountTable() {
        super(LAYOUT, 0);
    }

    public int findField(int accountId, int symbolId, int field) {
        return findRow(accountId, computeKey(symbolId, field));
    }

    /** Returns false if the table is full. */
    public boolean tryPutField(int accountId, int symbolId, int field, long value) {
        boolean hasSpace = size() < MAX_ROW_COUNT;
        if (hasSpace) {
            set(findOrInsertRow(accountId, computeKey(symbolId, field)), VALUE, value);
        }
        return hasSpace;
    }

    /** A second export may follow a stay in another group, whose fills a restore would add to the copy again. */
    public boolean hasUsableCopy(int accountId) {
        return findField(accountId, NO_SYMBOL, HALT) != NO_ROW
                && get(findField(accountId, NO_SYMBOL, EXPORT_COUNT), VALUE) == 1;
    }

    public IntStream streamAccountRows(int accountId) {
        return streamRows().filter(row -> getInt(row, OWNER) == accountId);
    }

    /** Keeps the export counts. */
    public void deleteCopies(BitSet accountIds) {
        IntStream.of(streamRows()
                        .filter(row -> accountIds.get(getInt(row, OWNER)) && getField(row) != EXPORT_COUNT)
                        .toArray())
                .forEach(this::deleteRow);
    }

    public int getSymbolId(int row) {
        return (int) (get(row, KEY) >> Integer.SIZE);
    }

    public int getField(int row) {
        return (int) get(row, KEY);
    }

    private static long computeKey(int symbolId, int field) {
        return (long) symbolId << Integer.SIZE | Integer.toUnsignedLong(field);
    }
}
