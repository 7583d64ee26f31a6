package com.rakestone.checker.history;

import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.sbe.Side;
import org.jspecify.annotations.Nullable;

/** One record of a venue's ledger: a row of venue.csv. An empty cell is 0, "" or {@code NULL_VAL}. */
public final class VenueRow {
    /** The epoch of every row of a FIX session. A logon of the simulated protocol has a positive one. */
    public static final long NO_EPOCH = 0;

    /** For an arrival, a time after the request was read; for a report, a time before it was sent. */
    public long timeNs;

    public String venue = "";
    public int sessionId;
    public long epoch;
    public VenueRowType type = VenueRowType.LOGON;
    public int strategyId;

    /** Zero in a cancel that the gateway made itself, and in the rejection of such a cancel. */
    public long clientOrderId;

    /** In a cancel or replace: any ID of the target order. */
    public long origClientOrderId;

    public String account = "";
    public String symbol = "";
    public Side side = Side.NULL_VAL;
    public long quantity;

    /** In units of 0.0001. */
    public long price;

    public long executionId;

    /** Null if the source does not record them, as the CSV file does not. */
    public @Nullable OrderInstructions instructions;
}
