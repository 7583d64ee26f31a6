package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.fix.Decimals;
import com.rakestone.fix.InvalidFieldException;
import com.rakestone.fix.ReceivedFields;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;

/**
 * Decodes a report's prices and quantities in the default scale, or else in the coarsest one that expresses them. The state
 * machine converts them to their symbol's, because only it knows the symbol of every order.
 */
final class ReportAmounts {
    private static final int[] QUANTITY_TAGS = {
        FIX42Tags.OrderQty, FIX42Tags.CumQty, FIX42Tags.LeavesQty, FIX42Tags.LastShares
    };

    private final ReceivedFields fields;
    private final InboundMessage message;
    private final StringBuilder roundingNote = new StringBuilder();

    private int priceDecimals;
    private int quantityDecimals;

    ReportAmounts(ReceivedFields fields, InboundMessage message) {
        this.fields = fields;
        this.message = message;
    }

    /** Selects the scale, so it precedes the other methods. AvgPx has no effect on it, because it is rarely exact. */
    void decodeOrderAmounts() {
        quantityDecimals = 0;
        priceDecimals = Math.max(countPricePlaces(FIX42Tags.Price), countPricePlaces(FIX42Tags.LastPx));
        decodeOrderQuantities();
        if ((message.orderQuantity | message.cumulativeQuantity | message.leavesQuantity) < 0
                || fields.hasTag(FIX42Tags.LastShares)) {
            selectQuantityDecimals();
        }
        message.orderPrice = Math.max(InboundMessage.ABSENT, fields.findPrice(FIX42Tags.Price, priceDecimals));
        message.averagePrice = Math.max(InboundMessage.ABSENT, fields.findPrice(FIX42Tags.AvgPx, priceDecimals));
        message.scaleCode = Scale.toCode(priceDecimals, quantityDecimals);
    }

    long getQuantity(int tag) throws InvalidFieldException {
        long quantity = fields.findQuantity(tag, quantityDecimals);
        if (quantity == Decimals.INVALID) {
            throw fields.createError(tag, "a quantity with at most " + Scale.MAX_QUANTITY_DECIMALS + " decimal places");
        }
        return quantity;
    }

    /** A price that is finer than every scale is rounded, and the message's text then has the exact one. */
    long getPrice(int tag) throws InvalidFieldException {
        long price = fields.findPrice(tag, priceDecimals);
        if (price == Decimals.INVALID) {
            throw fields.createError(tag, "a price");
        }
        if (Decimals.needsRounding(fields.getText(tag), priceDecimals)) {
            roundingNote.setLength(0);
            roundingNote.append("rounded from ").append(fields.getText(tag));
            message.text = message.text.isEmpty()
                    ? roundingNote
                    : roundingNote.append("; ").append(message.text);
        }
        return price;
    }

    private void decodeOrderQuantities() {
        message.orderQuantity = findQuantity(FIX42Tags.OrderQty);
        message.cumulativeQuantity = findQuantity(FIX42Tags.CumQty);
        message.leavesQuantity = findQuantity(FIX42Tags.LeavesQty);
    }

    private void selectQuantityDecimals() {
        for (int tag : QUANTITY_TAGS) {
            int placeCount = fields.findCount(tag) >= 0 ? 0 : Decimals.countPlacesAbove(fields.getText(tag), 0);
            quantityDecimals = Math.max(quantityDecimals, placeCount <= Scale.MAX_QUANTITY_DECIMALS ? placeCount : 0);
        }
        if (quantityDecimals != 0) {
            decodeOrderQuantities();
        }
    }

    /** Returns at least the default. A price that would overflow gets fewer places than it has. */
    private int countPricePlaces(int tag) {
        if (!fields.mayExceedPlaces(tag, Prices.DECIMAL_PLACES)) {
            return Prices.DECIMAL_PLACES;
        }
        int placeCount = Math.min(
                Scale.MAX_PRICE_DECIMALS, Decimals.countPlacesAbove(fields.getText(tag), Prices.DECIMAL_PLACES));
        while (placeCount > Prices.DECIMAL_PLACES && fields.findPrice(tag, placeCount) == Decimals.INVALID) {
            placeCount--;
        }
        return Math.max(Prices.DECIMAL_PLACES, placeCount);
    }

    private long findQuantity(int tag) {
        return Math.max(InboundMessage.ABSENT, fields.findQuantity(tag, quantityDecimals));
    }
}
