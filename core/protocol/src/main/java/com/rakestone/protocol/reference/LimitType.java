package com.rakestone.protocol.reference;

import com.rakestone.protocol.FixedPoint;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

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
    MAX_ORDER_NOTIONAL,
    MAX_OPEN_NOTIONAL,
    /** A mode: while it is 1, both position limits are 0 in every symbol. */
    REDUCE_ONLY,
    /** A mode: while it is 1, an order that could trade with another of the account is denied. */
    PREVENT_SELF_TRADES;

    public static final List<LimitType> ALL = List.of(values());

    /** The value of a limit that is not set. */
    public static final long UNSET = -1;

    /** The value of a limit that is explicitly disabled. */
    public static final long NONE = Long.MAX_VALUE;

    /** The order of the columns in written files and tables. */
    public static final List<LimitType> DISPLAY_ORDER =
            Stream.concat(Stream.of(MAX_OPEN_NOTIONAL), ALL.stream()).distinct().toList();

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

    /** Returns whether values are quantities: whole units in an account's row, and in the symbol's scale in an override. */
    public boolean isQuantity() {
        return isPerSymbol() || this == MAX_ORDER_QUANTITY;
    }

    /** The first release's files must stay valid, so a later type is an optional column. */
    public boolean isRequired() {
        return compareTo(MAX_ORDER_NOTIONAL) <= 0;
    }

    /** Returns whether the values are 0 for false and 1 for true. */
    public boolean isMode() {
        return this == REDUCE_ONLY || this == PREVENT_SELF_TRADES;
    }

    /** Returns whether a user may give the value {@link #NONE}. */
    public boolean acceptsNone() {
        return this == MAX_GROSS_NOTIONAL || !(isRequired() || isMode());
    }

    /** Returns whether {@code value} can deny an order, if this type is optional. */
    public boolean isEnabledBy(long value) {
        return value != UNSET && value != getDisablingValue();
    }

    public long getDisablingValue() {
        return isMode() ? 0 : NONE;
    }

    /** Returns an amount of this type, in a symbol with {@code scale}, in the user's units. */
    public BigDecimal toDecimal(long amount, Scale scale) {
        return new BigDecimal(FixedPoint.formatDecimal(
                amount, isNotional() ? Prices.DECIMAL_PLACES : isQuantity() ? scale.quantityDecimals() : 0));
    }

    /** As {@link #formatValue(long)}, for a limit in a symbol with {@code scale}. */
    public String formatValue(long value, Scale scale) {
        return isQuantity() ? scale.formatQuantity(value) : formatValue(value);
    }

    /** Returns a value that is set, as a limits file has it. */
    public String formatValue(long value) {
        if (isMode()) {
            return Boolean.toString(value != 0);
        }
        if (value == NONE && acceptsNone()) {
            return "none";
        }
        return isNotional() ? Prices.format(value) : Long.toString(value);
    }

    public String getColumnName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
