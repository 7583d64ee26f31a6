package com.rakestone.engine.state;

import static com.rakestone.engine.state.Strides.POSITIONS;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.OrderTerms;
import java.util.stream.IntStream;

/** Positions and working quantities, keyed by (account ID, symbol ID). */
public final class PositionTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout().padToCacheLine();

    public static final Column ACCOUNT_ID = OWNER;
    public static final Column SYMBOL_ID = KEY;
    public static final Column NEXT_POSITION = LAYOUT.addRowNumber("next_position");
    public static final Column IS_OVER_LIMIT = LAYOUT.addFlag("is_over_limit");

    /** The opening position plus the day's executions. */
    public static final Column NET_QUANTITY = LAYOUT.addLong("net_quantity");

    public static final Column WORKING_BUYS = LAYOUT.addLong("working_buys");
    public static final Column WORKING_SELLS = LAYOUT.addLong("working_sells");

    /** The position's rows in the two {@link OverrideTable}s. */
    static final Column FIRST_OVERRIDE = LAYOUT.addRowNumber("first_override");

    static final Column SECOND_OVERRIDE = LAYOUT.addRowNumber("second_override");
    public static final Column OPENING_QUANTITY = LAYOUT.addLong("opening_quantity");

    /** The position's term of its account's open notional; 0 without {@link AccountTable#HAS_OPEN_NOTIONAL_LIMIT}. */
    public static final Column OPEN_NOTIONAL = LAYOUT.addLong("open_notional");

    /** Only orders have used the row, so it may be deleted while none of them is open. */
    private static final Column IS_RECLAIMABLE = LAYOUT.addFlag("is_reclaimable");

    private final AccountTable accounts;

    PositionTable(int initialCapacity, AccountTable accounts) {
        super(LAYOUT, initialCapacity);
        this.accounts = accounts;
    }

    /** The row stays until the day ends, so the caller may store its number. */
    public int findOrAddPosition(int accountId, int symbolId) {
        int position = findRow(accountId, symbolId);
        if (position == NO_ROW) {
            position = insertRow(accountId, symbolId);
            linkPosition(position);
        } else {
            retainPosition(position);
        }
        return position;
    }

    /** Adds a row for an order. Its number is valid only while an order of the position is open. */
    public int addReclaimablePosition(int accountId, int symbolId) {
        int position = insertRow(accountId, symbolId);
        setFlag(position, IS_RECLAIMABLE, true);
        linkPosition(position);
        return position;
    }

    /** Keeps the row until the day ends. */
    public void retainPosition(int position) {
        if (isSet(position, IS_RECLAIMABLE)) {
            setFlag(position, IS_RECLAIMABLE, false);
        }
    }

    public boolean isUnused(int position) {
        return isSet(position, IS_RECLAIMABLE)
                && !hasExposure(position)
                && !isSet(position, OPEN_NOTIONAL)
                && !isSet(position, IS_OVER_LIMIT);
    }

    /** {@code previous} precedes {@code position} in its account's list, or is {@code NO_ROW} for the first. */
    public void deletePosition(int previous, int position) {
        if (previous == NO_ROW) {
            accounts.set(getInt(position, ACCOUNT_ID), AccountTable.FIRST_POSITION, get(position, NEXT_POSITION));
        } else {
            set(previous, NEXT_POSITION, get(position, NEXT_POSITION));
        }
        deleteRow(position);
    }

    /** Writes both sides, because a branch on the side would be mispredicted half of the time. */
    public void addWorkingQuantity(int position, long attributes, long quantity) {
        long sellQuantity = quantity & OrderTerms.getSellMask(attributes);
        preserveRow(position);
        long offset = POSITIONS.getOffset(position);
        long[] words = getWords();
        endWrite(
                position,
                WORKING_BUYS.add(words, offset, quantity - sellQuantity)
                        + WORKING_SELLS.add(words, offset, sellQuantity));
    }

    /** Returns the previous value. */
    public long replaceOpenNotional(int position, long notional) {
        preserveRow(position);
        long offset = POSITIONS.getOffset(position);
        long oldNotional = OPEN_NOTIONAL.get(getWords(), offset);
        endWrite(position, OPEN_NOTIONAL.set(getWords(), offset, notional));
        return oldNotional;
    }

    public static boolean mayHaveOverride(long[] words, long offset) {
        return FIRST_OVERRIDE.isSet(words, offset) || SECOND_OVERRIDE.isSet(words, offset);
    }

    public boolean hasExposure(int position) {
        return isSet(position, NET_QUANTITY) || isSet(position, WORKING_BUYS) || isSet(position, WORKING_SELLS);
    }

    public IntStream streamPositions(int accountId) {
        return IntStream.iterate(
                accounts.getInt(accountId, AccountTable.FIRST_POSITION),
                position -> position != NO_ROW,
                position -> getInt(position, NEXT_POSITION));
    }

    /** Makes each position the next day's opening one, and deletes the rows that hold nothing. No order may be open. */
    public void carryPositionsOver(OverrideTable overrides) {
        for (int accountId = 0; accountId < accounts.size(); accountId++) {
            accounts.set(accountId, AccountTable.FIRST_POSITION, NO_ROW);
        }
        forEachRow(position -> {
            if (hasExposure(position) || isSet(position, OPEN_NOTIONAL) || overrides.findOverride(position) != NO_ROW) {
                set(position, OPENING_QUANTITY, get(position, NET_QUANTITY));

                linkPosition(position);
            } else {
                deleteRow(position);
            }
        });
    }

    private void linkPosition(int position) {
        int accountId = getInt(position, ACCOUNT_ID);
        set(position, NEXT_POSITION, accounts.get(accountId, AccountTable.FIRST_POSITION));
        accounts.set(accountId, AccountTable.FIRST_POSITION, position);
    }
}
