package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.venue.ledger.LedgerRowType;

/** A decoded NewOrderSingle, OrderCancelRequest or OrderCancelReplaceRequest. The lean acceptor reuses one instance. */
final class FixRequest {
    final byte[] clOrdId = new byte[FixOrderId.LENGTH];

    /** Undefined in a new order. */
    final byte[] origClOrdId = new byte[FixOrderId.LENGTH];

    /** The ID in ClOrdID. */
    final FixOrderId id = new FixOrderId();

    /** The ID in OrigClOrdID; undefined in a new order. */
    final FixOrderId origId = new FixOrderId();

    /** Encoded as in {@link Names}; defined only in a new order. */
    final byte[] account = new byte[Names.LENGTH];

    /** The venue's name for the symbol, encoded as in {@link Names}. */
    final byte[] symbol = new byte[Names.LENGTH];

    LedgerRowType type = LedgerRowType.NEW;
    int sequenceNumber;
    Side side = Side.BUY;
    long quantity;
    long price;

    /** False in a market or stop order, and in its replace. */
    boolean hasPrice = true;

    TimeInForce timeInForce = TimeInForce.DAY;
    OrderInstructions instructions = OrderInstructions.NONE;

    /** Returns the ID of the order that this request creates or changes. */
    FixOrderId getTarget() {
        return type == LedgerRowType.NEW ? id : origId;
    }

    /** Returns 0 for a cancel that the gateway made itself. */
    long getClientOrderId() {
        return type == LedgerRowType.CANCEL && id.isGatewayCancelId() ? 0 : id.getClientOrderId();
    }

    String formatClOrdId() {
        return new String(clOrdId, US_ASCII);
    }

    String formatOrigClOrdId() {
        return new String(origClOrdId, US_ASCII);
    }
}
