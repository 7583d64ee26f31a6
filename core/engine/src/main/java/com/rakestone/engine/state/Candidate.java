package com.rakestone.engine.state;

import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;

/** The new order or replace that is being checked. One instance is reused. */
public final class Candidate {
    /** For a replace, the row of its order; {@code NO_ROW} for a new order. */
    public int order;

    /** Of the replaced order; all zero for a new one. */
    public long filledQuantity;

    public long reservedQuantity;
    public long reservedPrice;

    public int strategyId;
    public int accountId;
    public int symbolId;
    public int sessionId;

    /** {@code NO_ROW} if the account has no row for the symbol yet. */
    public int position;

    public long quantity;
    public long price;
    public long attributes;

    /** Valid only in a new order for which {@link OrderTerms#hasInstructions} holds. */
    public final byte[] instructions = new byte[OrderInstructions.LENGTH];

    /** Valid whenever {@link #instructions} are. */
    public final ExtraFields extraFields = new ExtraFields();

    /** The value of one unit at the highest price at which the candidate can fill, in the currency of the limits. */
    public long valuationPrice;

    /** The code of the scale that the request states. */
    public int scaleCode;

    /** A replace that only lowers the quantity of its order's newest version. */
    public boolean isReducing;

    public boolean isSell() {
        return OrderTerms.isSell(attributes);
    }

    /** Has no branch; see {@link OrderTerms#getSellMask}. */
    public long selectBySide(long buyValue, long sellValue) {
        return buyValue ^ ((buyValue ^ sellValue) & OrderTerms.getSellMask(attributes));
    }
}
