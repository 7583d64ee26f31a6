package com.rakestone.checker;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.result.RequestTiming;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;

/** The fields that a new order shares with its cancels and replaces. */
final class Order {
    final Request newRequest;
    final String account;
    final String symbol;
    final Side side;
    final TimeInForce timeInForce;

    /** When the strategy received CANCELED. */
    long canceledTimeNs = RequestTiming.NO_TIME;

    Order(Request newRequest, TraceRow row) {
        this.newRequest = newRequest;
        account = row.account;
        symbol = row.symbol;
        side = row.side;
        timeInForce = row.timeInForce;
    }

    long getOrderId() {
        return newRequest.clientOrderId;
    }

    boolean hasFields(String otherAccount, String otherSymbol, Side otherSide) {
        return account.equals(otherAccount) && symbol.equals(otherSymbol) && side == otherSide;
    }

    boolean isCanceled() {
        return canceledTimeNs != RequestTiming.NO_TIME;
    }
}
