package com.rakestone.legacy.v4.protocol.reference;

import com.rakestone.legacy.v4.protocol.Prices;
import com.rakestone.legacy.v4.protocol.sbe.HaltScope;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The limits of the firm or of one strategy, beside those of the accounts. The journal stores their order. */
public enum ScopeLimitType {
    MAX_ORDERS_PER_SECOND(HaltScope.FIRM, HaltScope.STRATEGY),
    MAX_OPEN_NOTIONAL(HaltScope.FIRM),
    /** This limit and the next form the breaker, which halts the strategy that exceeds one. */
    MAX_DENIALS_PER_SECOND(HaltScope.STRATEGY),
    MAX_IDENTICAL_ORDERS(HaltScope.STRATEGY);

    public static final List<ScopeLimitType> ALL = List.of(values());

    @SuppressWarnings("ImmutableEnumChecker") // The result of Set.of is immutable.
    private final Set<HaltScope> scopes;

    ScopeLimitType(HaltScope... scopes) {
        this.scopes = Set.of(scopes);
    }

    /** Returns the index of this type in {@link #ALL}. */
    @SuppressWarnings("EnumOrdinal") // The order is part of the journal format.
    public int getIndex() {
        return ordinal();
    }

    public boolean isValidFor(HaltScope scope) {
        return scopes.contains(scope);
    }

    /** Returns whether the groups' usages add up. Identical orders have one venue, so one group counts all of them. */
    public boolean isDivisible() {
        return this != MAX_IDENTICAL_ORDERS;
    }

    public String getColumnName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String formatValue(long value) {
        if (value == LimitType.NONE) {
            return "none";
        }
        return this == MAX_OPEN_NOTIONAL ? Prices.format(value) : Long.toString(value);
    }
}
