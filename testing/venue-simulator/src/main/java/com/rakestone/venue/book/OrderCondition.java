package com.rakestone.venue.book;

import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.PegType;
import com.rakestone.protocol.sbe.TimeInForce;

/** The terms of an order that stays outside the price levels: a stop until its trigger, a pegged order, or one for an auction. */
public record OrderCondition(TimeInForce timeInForce, OrderInstructions instructions) {
    public static boolean isConditional(TimeInForce timeInForce, OrderInstructions instructions) {
        return instructions.getOrderType().hasStopPrice()
                || instructions.getPegType() != PegType.NONE
                || OrderTerms.isAuction(timeInForce);
    }
}
