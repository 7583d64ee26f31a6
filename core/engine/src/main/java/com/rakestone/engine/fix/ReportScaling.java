package com.rakestone.engine.fix;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.state.Alarms;
import com.rakestone.engine.state.DetachedOrderTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.FixedPoint;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.BreakCause;

/**
 * Converts the amounts of a report to the scale of its order's symbol. The adapter journals them with as many decimal places as
 * they have, because a report may omit its symbol, or have another name for it.
 */
final class ReportScaling {
    private final State state;
    private final Alarms alarms;
    private final InboundMessage message;
    private final OrderIdentityTable identities;
    private final ExecutedOrders executedOrders;
    private final StringBuilder roundingNote = new StringBuilder();

    /** {@code message} holds each message while it is applied. */
    ReportScaling(FixServices fix, InboundMessage message) {
        this.message = message;
        state = fix.state;
        alarms = fix.services.alarms();
        identities = fix.orderIdentities;
        executedOrders = new ExecutedOrders(fix);
    }

    /**
     * Returns false, after a break, if the symbol cannot express the message's execution or restated terms. A message of an unknown
     * symbol keeps its scale while any symbol has one, because a search may still find its order. A second call changes nothing.
     */
    boolean tryConvertMessage(int sessionId) {
        if (!state.symbols.hasScales()) {
            return message.scaleCode == Scale.DEFAULT_CODE || tryConvertTo(sessionId, Scale.DEFAULT);
        }
        int symbolId = findSymbolId(sessionId);
        return symbolId < 0
                || message.scaleCode == state.symbols.getScaleCode(symbolId)
                || tryConvertTo(sessionId, state.symbols.getScale(symbolId));
    }

    private boolean tryConvertTo(int sessionId, Scale scale) {
        Scale oldScale = Scale.ofCode(message.scaleCode);
        long quantity =
                FixedPoint.rescaleExactly(message.quantity, oldScale.quantityDecimals(), scale.quantityDecimals());
        long price = FixedPoint.rescaleRounded(message.price, oldScale.priceDecimals(), scale.priceDecimals());
        if (quantity == FixedPoint.INEXPRESSIBLE || price == FixedPoint.INEXPRESSIBLE) {
            alarms.raiseBreak(
                    sessionId,
                    BreakCause.CONTRADICTORY_REPORT,
                    message.sequenceNumber,
                    "quantity " + oldScale.formatQuantity(message.quantity) + " at price "
                            + oldScale.formatPrice(message.price)
                            + " of order " + message.clientOrderId + " of strategy " + message.strategyId
                            + " is not booked, because its symbol has " + scale);
            return false;
        }
        if (FixedPoint.rescaleExactly(message.price, oldScale.priceDecimals(), scale.priceDecimals()) != price) {
            noteRounding(oldScale);
        }
        message.quantity = quantity;
        message.price = price;
        message.orderQuantity = convertQuantity(message.orderQuantity, oldScale, scale);
        message.cumulativeQuantity = convertQuantity(message.cumulativeQuantity, oldScale, scale);
        message.leavesQuantity = convertQuantity(message.leavesQuantity, oldScale, scale);
        message.orderPrice = convertPrice(message.orderPrice, oldScale, scale);
        message.averagePrice = convertPrice(message.averagePrice, oldScale, scale);
        message.scaleCode = scale.getCode();
        return true;
    }

    /** A fill at a finer price than the symbol's, such as a midpoint, must still change the position. */
    private void noteRounding(Scale oldScale) {
        roundingNote.setLength(0);
        FixedPoint.appendDecimal(roundingNote.append("rounded from "), message.price, oldScale.priceDecimals());
        message.text = message.text.isEmpty()
                ? roundingNote
                : roundingNote.append("; ").append(message.text);
    }

    private static long convertQuantity(long quantity, Scale oldScale, Scale scale) {
        return quantity == InboundMessage.ABSENT
                ? quantity
                : Math.max(
                        InboundMessage.ABSENT,
                        FixedPoint.rescaleExactly(quantity, oldScale.quantityDecimals(), scale.quantityDecimals()));
    }

    private static long convertPrice(long price, Scale oldScale, Scale scale) {
        return price == InboundMessage.ABSENT
                ? price
                : Math.max(
                        InboundMessage.ABSENT,
                        FixedPoint.rescaleRounded(price, oldScale.priceDecimals(), scale.priceDecimals()));
    }

    /** Returns a negative number if neither the order nor the reported symbol is known. */
    private int findSymbolId(int sessionId) {
        int symbolId = findOrderSymbolId(sessionId, message.strategyId, message.clientOrderId);
        if (symbolId < 0 && message.originalId.isStrategyId()) {
            symbolId = findOrderSymbolId(
                    sessionId, message.originalId.getStrategyId(), message.originalId.getClientOrderId());
        }
        if (symbolId >= 0) {
            return symbolId;
        }
        int cancelRow = identities.findId(message.strategyId, message.tradingDay, message.clientOrderId);
        if (cancelRow != NO_ROW) {
            symbolId = findOrderSymbolId(
                    sessionId,
                    identities.getInt(cancelRow, OrderIdentityTable.STRATEGY_ID),
                    identities.get(cancelRow, OrderIdentityTable.ORDER_ID));
        }
        if (symbolId >= 0) {
            return symbolId;
        }
        return message.symbolId >= 0 && message.symbolId < state.symbols.size()
                ? message.symbolId
                : state.symbols.findId(message.unknownSymbol.toString());
    }

    private int findOrderSymbolId(int sessionId, int strategyId, long clientOrderId) {
        int reportedStrategyId = message.strategyId;
        long reportedId = message.clientOrderId;
        message.strategyId = strategyId;
        message.clientOrderId = clientOrderId;
        executedOrders.identifyOrder(message, executedOrders.findLiveOrder(sessionId, message));
        message.strategyId = reportedStrategyId;
        message.clientOrderId = reportedId;
        if (executedOrders.isKnown()) {
            return OrderKeys.getSymbolId(executedOrders.orderKey);
        }
        int row = state.detachedOrders.findOrder(strategyId, message.tradingDay, clientOrderId);
        return row == NO_ROW
                ? InboundMessage.UNKNOWN_ID
                : OrderTerms.getSymbolId(state.detachedOrders.get(row, DetachedOrderTable.ATTRIBUTES));
    }
}
