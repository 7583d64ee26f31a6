package com.rakestone.engine.venue;

import static com.rakestone.engine.state.CarriedExposureTable.NOTIONAL;
import static com.rakestone.engine.state.CarriedExposureTable.QUANTITY;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.CarriedExposureTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.Side;
import java.util.stream.IntStream;
import org.agrona.collections.MutableLong;

/** Keeps the exposure of a detached session reserved after its orders are deleted. */
public final class CarriedExposure {
    private final EngineServices services;
    private final State state;
    private final CarriedExposureTable rows;

    public CarriedExposure(EngineServices services) {
        this.services = services;
        state = services.state();
        rows = state.carriedExposure;
    }

    /** Finishes an open order without an event, because its outcome is unknown, and keeps its reservation. */
    public void carryOrder(int order) {
        OrderTable orders = state.orders;
        int row = rows.findOrInsertRow(orders.getInt(order, OrderTable.SESSION_ID), getKey(order));
        long quantity = orders.get(order, OrderTable.RESERVED_QUANTITY);
        long notional = state.getReservedNotional(order);
        rows.raisePriority(row, state.ownBooks.computePriority(order));
        if (orders.isUnprotected(order)) {
            rows.setFlag(row, CarriedExposureTable.HAS_UNPROTECTED_ORDER, true);
        }
        new DetachedOutcomes(services).recordOrder(order);
        services.lifecycle().finishOrder(order);
        rows.set(row, CarriedExposureTable.FACTOR, 0);
        addAmounts(row, quantity, notional);
    }

    /** Must precede the end of an open order whose fills are unknown. Its reservation then outlasts it. */
    public void keepUnsettledOrder(int order) {
        OrderTable orders = state.orders;
        int sessionId = orders.getInt(order, OrderTable.SESSION_ID);
        int row = findOrAddUnsettledRow(sessionId, getKey(order));
        addOrderQuantity(row, order, orders.get(order, OrderTable.RESERVED_QUANTITY));
        int strategyId = orders.getInt(order, OrderTable.STRATEGY_ID);
        reportUnknownFills(sessionId, orders.getCurrentId(order), strategyId);
        if (orders.getCurrentId(order) != orders.get(order, OrderTable.ORDER_ID)) {
            // The final event has the ID of the last replace, whose quantity an import needs.
            services.events()
                    .indexNextEvent(strategyId, state.group.getTradingDay(), orders.get(order, OrderTable.ORDER_ID));
        }
    }

    /** Makes the session's reservation in this position and side outlast its reset, because an order's fills are unknown. */
    public void markUnknownFills(int sessionId, int position, Side side, long clientOrderId, int strategyId) {
        int row = rows.findRow(sessionId, CarriedExposureTable.toKey(position, side));
        if (row != SlotTable.NO_ROW && !rows.isSet(row, CarriedExposureTable.HAS_UNKNOWN_FILLS)) {
            rows.setFlag(row, CarriedExposureTable.HAS_UNKNOWN_FILLS, true);
            reportUnknownFills(sessionId, clientOrderId, strategyId);
        }
    }

    /** Releases the venue's unsettled rows whose orders had ended by {@code timeNs}. Returns the number that remain. */
    public long settleVenue(int venueId, long timeNs) {
        int owner = CarriedExposureTable.UNSETTLED + venueId;
        IntStream.of(rows.streamSessionRows(owner)
                        .filter(row -> rows.get(row, CarriedExposureTable.TIME_NS) <= timeNs)
                        .toArray())
                .forEach(this::releaseRow);
        state.group.setFlag(
                GroupTable.HAS_UNSETTLED_FILLS,
                rows.streamUnsettledRows().findAny().isPresent());
        return rows.streamSessionRows(owner).count();
    }

    /** Adds {@code quantity} at the valuation price of an open order, unless the working notional would overflow. */
    public void addOrderQuantity(int row, int order, long quantity) {
        long notional = state.symbols.computeNotional(
                state.getSymbolId(order), quantity, state.orders.get(order, OrderTable.VALUATION_PRICE));
        if (services.exposure().canAddReservation(state.orders.getInt(order, OrderTable.ACCOUNT_ID), notional)) {
            rows.set(row, CarriedExposureTable.FACTOR, 0);
            if (state.orders.isUnprotected(order)) {
                rows.setFlag(row, CarriedExposureTable.HAS_UNPROTECTED_ORDER, true);
            }
            addAmounts(row, quantity, notional);
            services.allocations().reviewPosition(rows.getPosition(row));
        }
    }

    /** Deletes {@code row}. The account's totals do not change. */
    public void mergeRow(int row, int targetRow) {
        rows.set(targetRow, CarriedExposureTable.FACTOR, 0);
        if (rows.isSet(row, CarriedExposureTable.HAS_UNPROTECTED_ORDER)) {
            rows.setFlag(targetRow, CarriedExposureTable.HAS_UNPROTECTED_ORDER, true);
        }
        rows.add(targetRow, QUANTITY, rows.get(row, QUANTITY));
        rows.add(targetRow, NOTIONAL, rows.get(row, NOTIONAL));
        rows.deleteRow(row);
    }

    /** Returns the highest magnitude of a fill's price that the reservation of an open order covers. */
    public long computeHighestPrice(int order) {
        OrderTable orders = state.orders;
        MutableLong price = new MutableLong(Math.max(
                Math.abs(orders.get(order, OrderTable.PRICE)),
                state.isValuedAtBandTop(order) ? orders.getHighestBandTop(order, state.symbols) : 0));
        if (orders.getPendingReplaceCount(order) > 0) {
            state.replaceChainIndex.pending.forEachAlias(
                    order,
                    alias -> price.set(Math.max(price.get(), state.replaceChains.get(alias, ReplaceChainTable.PRICE))));
        }
        return price.get();
    }

    public long getKey(int order) {
        return CarriedExposureTable.toKey(state.orders.getInt(order, OrderTable.POSITION), state.orders.getSide(order));
    }

    /**
     * Reserves the quantity of a deleted order, unless the working notional would overflow. A sell, and a buy without a
     * positive {@code price}, is valued at the top of the band.
     */
    public void addOrder(int sessionId, int accountId, long attributes, long quantity, long price) {
        int symbolId = OrderTerms.getSymbolId(attributes);
        long valuationPrice =
                price > 0 && !OrderTerms.isSell(attributes) && !state.symbols.allowsNegativePrices(symbolId)
                        ? state.symbols.convertPrice(symbolId, SymbolTable.BUY_FACTOR, price)
                        : Math.max(1, state.symbols.get(symbolId, SymbolTable.SELL_VALUATION_PRICE));
        long notional = state.symbols.computeNotional(symbolId, quantity, valuationPrice);
        if (services.exposure().canAddReservation(accountId, notional)) {
            int position = state.positions.findOrAddPosition(accountId, symbolId);
            int row = rows.findOrInsertRow(
                    sessionId, CarriedExposureTable.toKey(position, OrderTerms.getSide(attributes)));
            rows.set(row, CarriedExposureTable.FACTOR, 0);
            addAmounts(row, quantity, notional);
            services.allocations().reviewPosition(position);
        }
    }

    /** Releases the quantity of a fill, which its position is about to count, at the average valuation price.
     * It releases at most the fill's value, because its order may be valued below the average. */
    void releaseFill(VenueReport fill, int position) {
        int row = rows.findRow(fill.sessionId, CarriedExposureTable.toKey(position, fill.getSide()));
        long fillQuantity = fill.quantity;
        long quantity = rows.get(row, QUANTITY);
        if (fillQuantity < quantity) {
            long maxPrice = state.symbols.convertPrice(fill.symbolId, SymbolTable.FACTOR, Math.abs(fill.price));
            long fillNotional = state.symbols.computeNotional(fill.symbolId, fillQuantity, maxPrice);
            addAmounts(row, -fillQuantity, -Math.min(fillNotional, computeAverageShare(row, fill)));
        } else if (row != SlotTable.NO_ROW) {
            releaseRow(row);
        }
    }

    /** Rounds down. A fractional unit can be worth less than 0.0001, so its share is not a multiple of an average price. */
    private long computeAverageShare(int row, VenueReport fill) {
        long quantity = rows.get(row, QUANTITY);
        long notional = rows.get(row, NOTIONAL);
        return state.symbols.getScaleCode(fill.symbolId) == Scale.DEFAULT_CODE || quantity > Long.MAX_VALUE / 2
                ? fill.quantity * (notional / quantity)
                : notional - Amounts.multiplyAndDivideUp(notional, quantity - fill.quantity, quantity);
    }

    /** Ends the session's deleted orders first. Returns whether the session has no row left. */
    public boolean releaseSession(int sessionId, int maxRowCount) {
        if (!new DetachedOutcomes(services).endOrders(sessionId, maxRowCount)) {
            return false;
        }
        int[] releasedRows =
                rows.streamSessionRows(sessionId).limit(maxRowCount).toArray();
        for (int row : releasedRows) {
            if (rows.isSet(row, CarriedExposureTable.HAS_UNKNOWN_FILLS)) {
                mergeRow(row, findOrAddUnsettledRow(sessionId, rows.get(row, CarriedExposureTable.KEY)));
            } else {
                releaseRow(row);
            }
        }
        return releasedRows.length < maxRowCount;
    }

    private int findOrAddUnsettledRow(int sessionId, long key) {
        int row = rows.findOrInsertRow(
                CarriedExposureTable.UNSETTLED + state.sessions.getInt(sessionId, SessionTable.VENUE_ID), key);
        rows.set(
                row,
                CarriedExposureTable.TIME_NS,
                Math.max(rows.get(row, CarriedExposureTable.TIME_NS), services.context().wallClockNs));
        state.group.setFlag(GroupTable.HAS_UNSETTLED_FILLS, true);
        return row;
    }

    private void reportUnknownFills(int sessionId, long clientOrderId, int strategyId) {
        services.alarms()
                .emitUnknownFills(
                        sessionId,
                        "the venue did not state the fills of order " + clientOrderId + " of strategy " + strategyId
                                + ", so the exposure of its symbol and side stays reserved until 'executions import --as-of'");
    }

    public void releaseRow(int row) {
        addAmounts(row, -rows.get(row, QUANTITY), -rows.get(row, NOTIONAL));
        rows.deleteRow(row);
    }

    private void addAmounts(int row, long quantity, long notional) {
        int position = rows.getPosition(row);
        int accountId = state.positions.getInt(position, PositionTable.ACCOUNT_ID);
        rows.add(row, QUANTITY, quantity);
        LedgerInvariants.requireReservation(rows.add(row, NOTIONAL, notional), row);
        state.accounts.add(accountId, AccountTable.WORKING_NOTIONAL, notional);
        state.positions.add(
                position, rows.isSell(row) ? PositionTable.WORKING_SELLS : PositionTable.WORKING_BUYS, quantity);
        services.exposure().reviewPosition(position);
        services.exposure().reviewAccount(accountId);
    }
}
