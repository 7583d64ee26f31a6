package com.rakestone.engine.allocation;

import static com.rakestone.engine.risk.Amounts.addSaturated;
import static com.rakestone.engine.state.AllocationTable.AMOUNT;
import static com.rakestone.engine.state.AllocationTable.NO_SYMBOL;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.risk.Exposure;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.AllocationTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.Limits;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.reference.LimitType;
import java.util.stream.IntStream;

/** Computes this group's allocation and usage of a limit. A symbol needs no allocation row of its own. */
final class Balances {
    /** The most of a limit that is allocated. The rest of the range keeps sums of signed allocations exact. */
    private static final long MAX_LIMIT = Long.MAX_VALUE / 4;

    private final GroupTable group;
    private final AccountTable accounts;
    private final Limits limits;
    private final PositionTable positions;
    private final AllocationTable allocations;
    private final Exposure exposure;
    private final PositionCaps caps;

    Balances(State state, Exposure exposure) {
        this.exposure = exposure;
        group = state.group;
        accounts = state.accounts;
        limits = state.limits;
        positions = state.positions;
        allocations = state.shared.allocations;
        caps = new PositionCaps(state, exposure.getOpenNotionals());
    }

    PositionCaps getCaps() {
        return caps;
    }

    boolean isHome(int accountId) {
        return accounts.isSet(accountId, AccountTable.IS_HOME);
    }

    /** Returns the firm-wide limit as this group knows it, or {@code UNSET}. */
    long getLimit(int accountId, LimitType type, int symbolId) {
        return limits.getPositionLimit(accountId, symbolId, findPosition(accountId, symbolId), type);
    }

    long getLimit(int row) {
        return getLimit(allocations.getAccountId(row), allocations.getType(row), allocations.getSymbolId(row));
    }

    /** As {@link #getLimit}, but in the home group at most the cap that the open notional leaves. */
    long getCappedLimit(int row) {
        int accountId = allocations.getAccountId(row);
        int symbolId = allocations.getSymbolId(row);
        return getCappedLimit(accountId, allocations.getType(row), symbolId, findPosition(accountId, symbolId));
    }

    private long getCappedLimit(int accountId, LimitType type, int symbolId, int position) {
        long limit = limits.getPositionLimit(accountId, symbolId, position, type);
        return caps.isCapped(accountId, type) ? Math.min(limit, caps.computeCap(accountId, symbolId, position)) : limit;
    }

    /** Returns, in the home group, its own usage plus what it has granted. */
    long getHeldAmount(int row) {
        return addSaturated(toAllocatable(getCappedLimit(row)), -getUnused(row));
    }

    boolean isZeroedByReduceOnly(int row) {
        return limits.isZeroedByReduceOnly(allocations.getAccountId(row), allocations.getType(row));
    }

    long getAllocation(int accountId, LimitType type, int symbolId) {
        return sumAllocation(
                accountId,
                type,
                allocations.findAllocation(accountId, type, NO_SYMBOL),
                symbolId,
                findPosition(accountId, symbolId));
    }

    private long sumAllocation(int accountId, LimitType type, int baseRow, int symbolId, int position) {
        long amount = allocations.get(baseRow, AMOUNT);
        if (symbolId != NO_SYMBOL) {
            amount = addSaturated(
                    amount, allocations.get(allocations.findAllocation(accountId, type, symbolId), AMOUNT));
        }
        return isHome(accountId)
                ? addSaturated(amount, toAllocatable(getCappedLimit(accountId, type, symbolId, position)))
                : amount;
    }

    long getUsage(int accountId, LimitType type, int symbolId) {
        return switch (type) {
            case MAX_GROSS_NOTIONAL -> exposure.getGrossNotional(accountId);
            case MAX_ORDERS_PER_SECOND -> accounts.get(accountId, AccountTable.ORDERS_IN_WINDOW);
            default -> exposure.getPositionUsage(findPosition(accountId, symbolId), type);
        };
    }

    long getUsage(int row) {
        return getUsage(allocations.getAccountId(row), allocations.getType(row), allocations.getSymbolId(row));
    }

    /** Returns the allocation minus the usage. */
    long getUnused(int accountId, LimitType type, int symbolId) {
        return addSaturated(getAllocation(accountId, type, symbolId), -getUsage(accountId, type, symbolId));
    }

    long getUnused(int row) {
        return getUnused(allocations.getAccountId(row), allocations.getType(row), allocations.getSymbolId(row));
    }

    /**
     * Returns what a member may give back to the home group. An unconfirmed restore can lack fills and working orders that
     * use the allocation, so it gives back nothing.
     */
    long getReleasable(int accountId, LimitType type, int symbolId) {
        return group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED) ? 0 : Math.max(0, getUnused(accountId, type, symbolId));
    }

    /** A frozen base row freezes every symbol. */
    boolean isFrozen(int accountId, LimitType type, int symbolId) {
        return allocations.isSet(allocations.findAllocation(accountId, type, symbolId), AllocationTable.IS_FROZEN)
                || (symbolId != NO_SYMBOL && isFrozen(accountId, type, NO_SYMBOL));
    }

    void addAmount(int row, long amount) {
        allocations.set(row, AMOUNT, addSaturated(allocations.get(row, AMOUNT), amount));
        if (caps.isCapped(row)) {
            exposure.getOpenNotionals().updateGrants(allocations.getAccountId(row), allocations.getSymbolId(row));
        }
    }

    boolean isLow(int row) {
        return Math.max(0, getUnused(row)) < allocations.get(row, AllocationTable.LOW_WATERMARK);
    }

    /** The watermark halves with the unused amount, so exhausting a limit takes a logarithmic number of transfers. */
    void resetWatermark(int row) {
        allocations.set(row, AllocationTable.LOW_WATERMARK, Math.max(0, getUnused(row) / 2));
    }

    /** Returns the symbols of a base row whose allocation or usage may differ from that of the base row. */
    IntStream streamSymbolIds(int baseRow) {
        IntStream positionSymbols = positions
                .streamPositions(allocations.getAccountId(baseRow))
                .map(position -> positions.getInt(position, PositionTable.SYMBOL_ID));
        return IntStream.concat(positionSymbols, streamSymbolsWithoutPosition(baseRow));
    }

    private IntStream streamSymbolsWithoutPosition(int baseRow) {
        return allocations
                .streamSymbolRows(baseRow)
                .map(allocations::getSymbolId)
                .filter(symbolId -> findPosition(allocations.getAccountId(baseRow), symbolId) == NO_ROW);
    }

    IntStream streamSymbolIdsBelow(int baseRow, long minUnused) {
        int accountId = allocations.getAccountId(baseRow);
        LimitType type = allocations.getType(baseRow);
        IntStream.Builder symbolIds = IntStream.builder();
        for (int position = accounts.getInt(accountId, AccountTable.FIRST_POSITION);
                position != NO_ROW;
                position = positions.getInt(position, PositionTable.NEXT_POSITION)) {
            int symbolId = positions.getInt(position, PositionTable.SYMBOL_ID);
            if (addSaturated(
                            sumAllocation(accountId, type, baseRow, symbolId, position),
                            -exposure.getPositionUsage(position, type))
                    < minUnused) {
                symbolIds.add(symbolId);
            }
        }
        streamSymbolsWithoutPosition(baseRow)
                .filter(symbolId -> getUnused(accountId, type, symbolId) < minUnused)
                .forEach(symbolIds);
        return symbolIds.build();
    }

    /** Returns the rows, added if necessary, of a base row's symbols with less than {@code minUnused} unused. */
    int[] findSymbolRowsBelow(int baseRow, long minUnused) {
        int accountId = allocations.getAccountId(baseRow);
        LimitType type = allocations.getType(baseRow);
        int[] symbolIds = streamSymbolIdsBelow(baseRow, minUnused).toArray();
        return IntStream.of(symbolIds)
                .map(symbolId -> allocations.findOrAddAllocation(accountId, type, symbolId))
                .toArray();
    }

    static long toAllocatable(long limit) {
        return Math.max(0, Math.min(limit, MAX_LIMIT));
    }

    private int findPosition(int accountId, int symbolId) {
        return symbolId == NO_SYMBOL ? NO_ROW : positions.findRow(accountId, symbolId);
    }
}
