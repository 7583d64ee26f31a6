package com.rakestone.checker;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.result.RequestTiming;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import org.jspecify.annotations.Nullable;

/** The fields that a new order shares with its cancels and replaces. */
final class Order {
    final Request newRequest;
    final String account;
    final String symbol;
    final Side side;
    final TimeInForce timeInForce;
    final @Nullable OrderInstructions instructions;

    /** When the strategy received CANCELED. */
    long canceledTimeNs = RequestTiming.NO_TIME;

    /** The time of the first cancel's row in an OUCH ledger. */
    long cancelArrivalTimeNs = RequestTiming.NO_TIME;

    /** The journal index of the event that ended it, or 0. */
    long endJournalIndex;

    /** Whether a cancel or replace reached a FIX session before the order, which must then never arrive. */
    boolean isOvertaken;

    /** Whether the trace has a replace of it. */
    boolean hasReplace;

    /** Whether the ledger has had a fill so far. */
    boolean hasFill;

    Order(Request newRequest, TraceRow row) {
        this.newRequest = newRequest;
        account = row.account;
        symbol = row.symbol;
        side = row.side;
        timeInForce = row.timeInForce;
        instructions = row.instructions;
    }

    long getOrderId() {
        return newRequest.clientOrderId;
    }

    boolean hasFields(String otherAccount, String otherSymbol, Side otherSide) {
        return account.equals(otherAccount) && symbol.equals(otherSymbol) && side == otherSide;
    }

    /** Unrecorded instructions match any. */
    boolean matchesInstructions(@Nullable OrderInstructions other) {
        return instructions == null || other == null || instructions.equals(other);
    }

    /** A FIX venue gets a protected market order as a limit order, and a protected stop order as a stop-limit order. */
    boolean matchesArrival(VenueRow row) {
        if (instructions == null || row.instructions == null || row.epoch != VenueRow.NO_EPOCH) {
            return matchesInstructions(row.instructions);
        }
        OrderType limitedType = hasStopPrice() ? OrderType.STOP_LIMIT : OrderType.LIMIT;
        return row.instructions.equals(isUnprotected() ? instructions : instructions.withOrderType(limitedType));
    }

    /** An OUCH ledger has only the post-only flag. */
    boolean matchesOuchArrival(VenueRow row) {
        OrderInstructions.Field flag = OrderInstructions.Field.POST_ONLY;
        return instructions == null
                || row.instructions == null
                || row.instructions.equals(OrderInstructions.NONE.withFlag(flag, instructions.hasFlag(flag)));
    }

    /** Returns whether the gateway chooses the order's price, which its ack then states. */
    boolean hasProtectionPrice() {
        return instructions != null && !instructions.getOrderType().hasLimitPrice();
    }

    boolean isUnprotected() {
        return instructions != null && instructions.isUnprotected();
    }

    boolean hasStopPrice() {
        return instructions != null && instructions.getOrderType().hasStopPrice();
    }

    /** An immediate order with a stop price waits for its trigger. */
    boolean canRest() {
        return (timeInForce != TimeInForce.IOC && timeInForce != TimeInForce.FOK) || hasStopPrice();
    }

    /** Whether the gateway skipped the order with a GapFill, and ended it once the venue had rejected a later request. */
    boolean isSkipped() {
        return isOvertaken && !newRequest.hasArrived && isCanceled();
    }

    boolean isCanceled() {
        return canceledTimeNs != RequestTiming.NO_TIME;
    }
}
