package com.rakestone.engine.fix;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.InboundType;

/** Gives the orders of a backup the replaces that the venue's replay shows, so that their cancels name the right version. */
final class RestoredReplaces {
    private final EngineServices services;
    private final State state;
    private final OrderTable orders;

    RestoredReplaces(FixServices fix) {
        services = fix.services;
        state = fix.state;
        orders = state.orders;
    }

    /** The ID of {@code message} must name no order of the session, and must have been fenced. */
    void applyReport(int sessionId, InboundMessage message) {
        if (message.type != InboundType.REPLACED
                || !state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                || message.tradingDay != state.group.getTradingDay()
                || message.originalId.getStrategyId() != message.strategyId
                || state.replaceChains.findRow(message.strategyId, message.clientOrderId) != NO_ROW) {
            return;
        }
        long originalId = message.originalId.getClientOrderId();
        int order = orders.findRow(message.strategyId, originalId);
        order = order == NO_ROW ? state.replaceChainIndex.findOrder(message.strategyId, originalId) : order;
        if (orders.isSet(order, OrderTable.IS_OPEN) && orders.getInt(order, OrderTable.SESSION_ID) == sessionId) {
            adoptReplace(order, message);
        }
    }

    /** The order keeps its terms where the report's are absent, or would overflow the working notional. */
    private void adoptReplace(int order, InboundMessage message) {
        int accountId = orders.getInt(order, OrderTable.ACCOUNT_ID);
        int position = orders.getInt(order, OrderTable.POSITION);
        long oldQuantity = orders.get(order, OrderTable.QUANTITY);
        long oldPrice = orders.get(order, OrderTable.PRICE);
        long quantity = message.orderQuantity > 0 ? message.orderQuantity : oldQuantity;
        long price = message.orderPrice > 0 ? message.orderPrice : oldPrice;
        long valuationPrice = Math.max(
                orders.get(order, OrderTable.VALUATION_PRICE),
                state.symbols.convertPrice(state.getSymbolId(order), SymbolTable.BUY_FACTOR, Math.abs(price)));
        boolean fits = services.exposure()
                .canAddReservation(
                        accountId,
                        state.symbols.computeNotional(
                                state.getSymbolId(order),
                                Math.max(quantity, orders.get(order, OrderTable.RESERVED_QUANTITY)),
                                valuationPrice));
        services.lifecycle()
                .adoptReplace(order, message.clientOrderId, fits ? quantity : oldQuantity, fits ? price : oldPrice);
        services.exposure().reviewPosition(position);
        services.exposure().reviewAccount(accountId);
    }
}
