package com.rakestone.engine.risk;

import static com.rakestone.engine.risk.Amounts.addSaturated;
import static com.rakestone.engine.risk.Amounts.multiplySaturated;
import static com.rakestone.engine.state.Strides.POSITIONS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.Limits;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.reference.LimitType;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Maintains the open notional of the accounts that have a limit on it, or of all if the firm has one: the sum, over the symbols, of the largest position
 * that the working orders can lead to, at the top of the band. See journal/open-notional.md.
 */
public final class OpenNotionals {
    /** A lookup by key costs about as much as this many rows of a sequential scan. */
    private static final int SCANNED_ROWS_PER_LOOKUP = 8;

    private final AccountTable accounts;
    private final GroupTable group;
    private final PositionTable positions;
    private final SymbolTable symbols;
    private final Limits limits;

    public OpenNotionals(
            GroupTable group, AccountTable accounts, PositionTable positions, SymbolTable symbols, Limits limits) {
        this.accounts = accounts;
        this.group = group;
        this.positions = positions;
        this.symbols = symbols;
        this.limits = limits;
    }

    /** Follows a change of the account's limits, or of the firm's. */
    public void reviewLimit(int accountId) {
        boolean hasLimit = limits.isEnabled(accountId, LimitType.MAX_OPEN_NOTIONAL)
                || group.isSet(GroupTable.HAS_FIRM_OPEN_NOTIONAL_LIMIT);
        if (hasLimit != hasLimit(accountId)) {
            accounts.setFlag(accountId, AccountTable.HAS_OPEN_NOTIONAL_LIMIT, hasLimit);
            positions
                    .streamPositions(accountId)
                    .forEach(position -> setTerm(accountId, position, hasLimit ? computeTerm(position) : 0));
        }
    }

    /** Follows a change of the position's quantities. */
    public void updatePosition(int accountId, int position) {
        if (hasLimit(accountId)) {
            setTerm(accountId, position, computeTerm(position));
        } else if (group.isSet(GroupTable.HAS_FIRM_OPEN_NOTIONAL_LIMIT)) {
            // The account was added after the firm's limit, and has no limits yet.
            reviewLimit(accountId);
        }
    }

    /** Follows a move of these symbols' bands. Returns the IDs of the accounts that may have changed. */
    public int[] revalueSymbols(BitSet symbolIds) {
        int[] accountIds =
                IntStream.range(0, accounts.size()).filter(this::hasLimit).toArray();
        if ((long) accountIds.length * symbolIds.cardinality() * SCANNED_ROWS_PER_LOOKUP > positions.getRowLimit()) {
            positions.forEachRow(position -> {
                if (symbolIds.get(positions.getInt(position, PositionTable.SYMBOL_ID))) {
                    updatePosition(positions.getInt(position, PositionTable.ACCOUNT_ID), position);
                }
            });
            return accountIds;
        }
        for (int accountId : accountIds) {
            symbolIds.stream()
                    .map(symbolId -> positions.findRow(accountId, symbolId))
                    .filter(position -> position != NO_ROW)
                    .forEach(position -> updatePosition(accountId, position));
        }
        return accountIds;
    }

    boolean exceedsLimit(int accountId) {
        return hasLimit(accountId)
                && limits.isEnabled(accountId, LimitType.MAX_OPEN_NOTIONAL)
                && accounts.getOpenNotional(accountId) > limits.getAccountLimit(accountId, LimitType.MAX_OPEN_NOTIONAL);
    }

    /** Returns what the open notional gains if one side of {@code position}, which may be {@code NO_ROW}, reaches {@code quantity}. */
    long computeIncrease(int position, int symbolId, long quantity) {
        long term = PositionTable.OPEN_NOTIONAL.get(positions.getWords(), POSITIONS.getOffset(position));
        return Math.max(0, computeNotional(symbolId, quantity) - term);
    }

    private boolean hasLimit(int accountId) {
        return accounts.isSet(accountId, AccountTable.HAS_OPEN_NOTIONAL_LIMIT);
    }

    private long computeTerm(int position) {
        long[] words = positions.getWords();
        long offset = POSITIONS.getOffset(position);
        long netQuantity = PositionTable.NET_QUANTITY.get(words, offset);
        long longQuantity = addSaturated(PositionTable.WORKING_BUYS.get(words, offset), netQuantity);
        long shortQuantity = addSaturated(PositionTable.WORKING_SELLS.get(words, offset), -netQuantity);
        return computeNotional(PositionTable.SYMBOL_ID.getInt(words, offset), Math.max(longQuantity, shortQuantity));
    }

    private long computeNotional(int symbolId, long quantity) {
        return multiplySaturated(quantity, symbols.getBandTopValue(symbolId));
    }

    private void setTerm(int accountId, int position, long term) {
        long oldTerm = positions.replaceOpenNotional(position, term);
        accounts.replaceOpenNotionalTerm(accountId, oldTerm, term);
        group.replaceOpenNotionalTerm(oldTerm, term);
    }
}
