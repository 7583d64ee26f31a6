package com.rakestone.protocol.reference;

import java.util.List;
import java.util.Locale;

/**
 * The limits of an account. The limits file, the command line, the journal and the account table take their columns from
 * this list. They store its order, so a new type goes at the end.
 */
public enum LimitType {
    MAX_GROSS_NOTIONAL,
    MAX_LONG_POSITION,
    MAX_SHORT_POSITION,
    MAX_ORDERS_PER_SECOND,
    MAX_ORDER_QUANTITY,
    MAX_ORDER_NOTIONAL;

    public static final List<LimitType> ALL = List.of(values());

    /** The value of a limit that is not set. */
    public static final long UNSET = -1;

    /** Returns the index of this type in {@link #ALL}. */
    @SuppressWarnings("EnumOrdinal") // The order is part of the snapshot format.
    public int getIndex() {
        return ordinal();
    }

    public boolean isPerSymbol() {
        return this == MAX_LONG_POSITION || this == MAX_SHORT_POSITION;
    }

    /** Returns whether values are in units of 0.0001 instead of counts. */
    public boolean isNotional() {
        return name().endsWith("_NOTIONAL");
    }

    /** The first release's files must stay valid, so a later type is an optional column. */
    public boolean isRequired() {
        return compareTo(MAX_ORDER_NOTIONAL) <= 0;
    }

    public String getColumnName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
