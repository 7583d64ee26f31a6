package com.rakestone.fixvenue;

import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.venue.ledger.LedgerRowType;

/**
 * A decoded NewOrderSingle, OrderCancelRequest or OrderCancelReplaceRequest.
 *
 * @param clientOrderId 0 in a cancel that the gateway made itself
 * @param target the ID in OrigClOrdID or, in a new order, in ClOrdID
 * @param clOrdId the text of tag 11
 * @param origClOrdId the text of tag 41; empty in a new order
 * @param symbol the name in the symbols file
 */
record FixRequest(
        LedgerRowType type,
        int sequenceNumber,
        long clientOrderId,
        FixOrderId target,
        String clOrdId,
        String origClOrdId,
        String account,
        String symbol,
        Side side,
        long quantity,
        long price,
        TimeInForce timeInForce,
        OrderInstructions instructions) {}
