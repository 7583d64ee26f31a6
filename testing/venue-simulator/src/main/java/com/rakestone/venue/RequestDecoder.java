package com.rakestone.venue;

import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.protocol.sbe.VenueCancelOrderDecoder;
import com.rakestone.protocol.sbe.VenueEndOfDayDecoder;
import com.rakestone.protocol.sbe.VenueNewOrderDecoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderDecoder;
import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import org.agrona.DirectBuffer;

/** Converts a gateway's request frames to ledger rows. */
final class RequestDecoder {
    private final VenueNewOrderDecoder newOrder = new VenueNewOrderDecoder();
    private final VenueCancelOrderDecoder cancel = new VenueCancelOrderDecoder();
    private final VenueReplaceOrderDecoder replace = new VenueReplaceOrderDecoder();
    private final VenueEndOfDayDecoder endOfDay = new VenueEndOfDayDecoder();
    private final Ledger ledger;

    RequestDecoder(Ledger ledger) {
        this.ledger = ledger;
    }

    /** Copies a request's fields to {@code row}. Returns false if the frame is not a well-formed request. */
    boolean decodeRequest(int type, DirectBuffer buffer, int offset, int length, LedgerRow row) {
        if (type == VenueNewOrderDecoder.TEMPLATE_ID && length >= VenueNewOrderDecoder.BLOCK_LENGTH) {
            newOrder.wrap(buffer, offset, length, VenueNewOrderDecoder.SCHEMA_VERSION);
            row.setInstructions(
                    OrderInstructions.decodeSuffix(buffer, offset, length, VenueNewOrderDecoder.BLOCK_LENGTH));
            return decodeNewOrder(row);
        } else if (type == VenueCancelOrderDecoder.TEMPLATE_ID && length >= VenueCancelOrderDecoder.BLOCK_LENGTH) {
            cancel.wrap(buffer, offset, length, VenueCancelOrderDecoder.SCHEMA_VERSION);
            decodeCancel(row);
        } else if (type == VenueReplaceOrderDecoder.TEMPLATE_ID && length >= VenueReplaceOrderDecoder.BLOCK_LENGTH) {
            replace.wrap(buffer, offset, length, VenueReplaceOrderDecoder.SCHEMA_VERSION);
            decodeReplace(row);
        } else if (type == VenueEndOfDayDecoder.TEMPLATE_ID && length >= VenueEndOfDayDecoder.BLOCK_LENGTH) {
            endOfDay.wrap(buffer, offset, length, VenueEndOfDayDecoder.SCHEMA_VERSION);
            row.setField(LedgerField.REQUEST_NUMBER, endOfDay.requestNumber())
                    .setField(LedgerField.TRADING_DAY, endOfDay.tradingDay());
        } else {
            return false;
        }
        return true;
    }

    /** Returns the time in force of the new order that was just decoded. */
    TimeInForce getTimeInForce() {
        return newOrder.timeInForce();
    }

    private boolean decodeNewOrder(LedgerRow row) {
        if (!OrderTerms.hasDefinedCodes(OrderTerms.createAttributes(0, 0, newOrder.side(), getTimeInForce()))) {
            return false;
        }
        int accountOffset = newOrder.offset() + VenueNewOrderDecoder.accountEncodingOffset();
        int symbolOffset = newOrder.offset() + VenueNewOrderDecoder.symbolEncodingOffset();
        row.setField(LedgerField.REQUEST_NUMBER, newOrder.requestNumber())
                .setField(LedgerField.TRADING_DAY, newOrder.tradingDay())
                .setField(LedgerField.STRATEGY_ID, newOrder.strategyId())
                .setField(LedgerField.CLIENT_ORDER_ID, newOrder.clientOrderId())
                .setField(LedgerField.ORDER_ID, newOrder.clientOrderId())
                .setField(LedgerField.ACCOUNT_ID, ledger.internAccount(newOrder.buffer(), accountOffset))
                .setField(LedgerField.SYMBOL_ID, ledger.internSymbol(newOrder.buffer(), symbolOffset))
                .setField(LedgerField.SIDE, newOrder.sideRaw())
                .setField(LedgerField.QUANTITY, newOrder.quantity())
                .setField(LedgerField.PRICE, newOrder.price());
        return true;
    }

    private void decodeCancel(LedgerRow row) {
        row.setField(LedgerField.REQUEST_NUMBER, cancel.requestNumber())
                .setField(LedgerField.TRADING_DAY, cancel.tradingDay())
                .setField(LedgerField.STRATEGY_ID, cancel.strategyId())
                .setField(LedgerField.CLIENT_ORDER_ID, cancel.clientOrderId())
                .setField(LedgerField.ORDER_ID, cancel.orderId());
    }

    private void decodeReplace(LedgerRow row) {
        row.setField(LedgerField.REQUEST_NUMBER, replace.requestNumber())
                .setField(LedgerField.TRADING_DAY, replace.tradingDay())
                .setField(LedgerField.STRATEGY_ID, replace.strategyId())
                .setField(LedgerField.CLIENT_ORDER_ID, replace.clientOrderId())
                .setField(LedgerField.ORDER_ID, replace.orderId())
                .setField(LedgerField.QUANTITY, replace.quantity())
                .setField(LedgerField.PRICE, replace.price());
    }
}
