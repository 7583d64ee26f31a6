package com.rakestone.engine.admin;

import com.rakestone.engine.api.ResultData.OpenOrder;
import com.rakestone.engine.state.CarriedExposureTable;
import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the deleted orders in a kill's scope that may still work at a venue. A sequenced session keeps each ID. Another
 * session keeps only sums, so each account, symbol and side counts as one order, of every strategy of that account.
 */
final class DetachedOrderQuery {
    private final State state;
    private final DetachedOrderTable orders;
    private final CarriedExposureTable sums;
    private final HaltScope scope;
    private final int targetId;

    DetachedOrderQuery(State state, HaltScope scope, int targetId) {
        this.state = state;
        this.scope = scope;
        this.targetId = targetId;
        orders = state.detachedOrders;
        sums = state.carriedExposure;
    }

    long countOrders() {
        return streamOrderRows().count() + streamSumRows().count();
    }

    Stream<OpenOrder> streamOrders() {
        return Stream.concat(
                streamOrderRows().mapToObj(this::describeOrder), streamSumRows().mapToObj(this::describeSum));
    }

    private IntStream streamOrderRows() {
        return orders.streamRows()
                .filter(row -> scope == HaltScope.STRATEGY
                        ? orders.getInt(row, DetachedOrderTable.OWNER) == targetId
                        : isInScope(
                                orders.getInt(row, DetachedOrderTable.SESSION_ID),
                                orders.getInt(row, DetachedOrderTable.ACCOUNT_ID),
                                OrderTerms.getSymbolId(orders.get(row, DetachedOrderTable.ATTRIBUTES))));
    }

    private IntStream streamSumRows() {
        return sums.streamRows()
                .filter(sums::isOfSession)
                .filter(row -> !state.layers
                        .getSessionLayer(sums.getInt(row, CarriedExposureTable.OWNER))
                        .cancelsDetachedOrders())
                .filter(row -> isInScope(
                        sums.getInt(row, CarriedExposureTable.OWNER),
                        state.positions.getInt(sums.getPosition(row), PositionTable.ACCOUNT_ID),
                        state.positions.getInt(sums.getPosition(row), PositionTable.SYMBOL_ID)));
    }

    private boolean isInScope(int sessionId, int accountId, int symbolId) {
        return switch (scope) {
            case ACCOUNT -> accountId == targetId;
            case SYMBOL -> symbolId == targetId;
            case VENUE -> getVenueId(sessionId) == targetId;
            case STRATEGY -> state.permissions.isPermitted(targetId, accountId);
            default -> true;
        };
    }

    private OpenOrder describeOrder(int row) {
        return new OpenOrder(
                orders.getInt(row, DetachedOrderTable.OWNER),
                orders.getClientOrderId(row),
                getVenueId(orders.getInt(row, DetachedOrderTable.SESSION_ID)),
                state.accounts.getName(orders.getInt(row, DetachedOrderTable.ACCOUNT_ID)),
                state.symbols.getName(OrderTerms.getSymbolId(orders.get(row, DetachedOrderTable.ATTRIBUTES))),
                orders.get(row, DetachedOrderTable.QUANTITY),
                true,
                state.symbols.getScaleCode(OrderTerms.getSymbolId(orders.get(row, DetachedOrderTable.ATTRIBUTES))));
    }

    private OpenOrder describeSum(int row) {
        PositionKey key = PositionKey.ofPosition(state, sums.getPosition(row));
        return new OpenOrder(
                0,
                0,
                getVenueId(sums.getInt(row, CarriedExposureTable.OWNER)),
                key.account(),
                key.symbol(),
                sums.get(row, CarriedExposureTable.QUANTITY),
                true,
                state.symbols.getScaleCode(state.symbols.findId(key.symbol())));
    }

    private int getVenueId(int sessionId) {
        return state.sessions.getInt(sessionId, SessionTable.VENUE_ID);
    }
}
