package com.rakestone.venue.book;

import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.PegType;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.venue.ledger.LedgerRow;

/** The terms of an order that stays outside the price levels: a stop until its trigger, a pegged order, or one for an auction. */
public record OrderCondition(TimeInForce timeInForce, OrderInstructions instructions) {
    static boolean isConditional(LedgerRow newOrder) {
        return newOrder.getInstructions().getOrderType().hasStopPrice()
                || newOrder.getInstructions().getPegType() != PegType.NONE
                || OrderTerms.isAuction(newOrder.getTimeInForce());
    }
}
