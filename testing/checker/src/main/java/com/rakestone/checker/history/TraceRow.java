package com.rakestone.checker.history;

import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import org.jspecify.annotations.Nullable;

/** One request that a strategy sent: a row of trace.csv. An empty cell is 0, "" or {@code NULL_VAL}. */
public final class TraceRow {
    /** The intended send time, relative to {@link RunMetadata#startTimeNs}. The request is never sent earlier. */
    public long timeUs;

    public int strategyId;
    public Action action = Action.NEW;
    public long clientOrderId;
    public long origClientOrderId;
    public String venue = "";
    public String account = "";
    public String symbol = "";
    public Side side = Side.NULL_VAL;
    public long quantity;

    /** In the scale of the symbol, like {@link #quantity}. */
    public long price;

    /** That of the symbol, in a row that is to be sent. */
    public Scale scale = Scale.DEFAULT;

    public TimeInForce timeInForce = TimeInForce.NULL_VAL;

    /** Null if the source does not record them, as the CSV file does not. */
    public @Nullable OrderInstructions instructions;

    /** Returns false for a new market or stop order. */
    public boolean hasLimitPrice() {
        return instructions == null || instructions.getOrderType().hasLimitPrice();
    }

    public TraceRow copyFrom(TraceRow source) {
        timeUs = source.timeUs;
        strategyId = source.strategyId;
        action = source.action;
        clientOrderId = source.clientOrderId;
        origClientOrderId = source.origClientOrderId;
        venue = source.venue;
        account = source.account;
        symbol = source.symbol;
        side = source.side;
        quantity = source.quantity;
        price = source.price;
        scale = source.scale;
        timeInForce = source.timeInForce;
        instructions = source.instructions;
        return this;
    }
}
