package com.rakestone.legacy.v4.protocol.reference;

import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The limits of one account. Notional amounts are in units of 0.0001. The position limits apply to each symbol that has
 * no {@link SymbolLimits}.
 */
public record AccountLimits(String account, Map<LimitType, Long> values) {
    public AccountLimits {
        values = values.entrySet().stream()
                .filter(limit -> limit.getValue() != LimitType.UNSET)
                .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Sets the required limits and no other. */
    public AccountLimits(
            String account,
            long maxGrossNotional,
            long maxLongPosition,
            long maxShortPosition,
            long maxOrdersPerSecond,
            long maxOrderQuantity,
            long maxOrderNotional) {
        this(
                account,
                Map.of(
                        LimitType.MAX_GROSS_NOTIONAL,
                        maxGrossNotional,
                        LimitType.MAX_LONG_POSITION,
                        maxLongPosition,
                        LimitType.MAX_SHORT_POSITION,
                        maxShortPosition,
                        LimitType.MAX_ORDERS_PER_SECOND,
                        maxOrdersPerSecond,
                        LimitType.MAX_ORDER_QUANTITY,
                        maxOrderQuantity,
                        LimitType.MAX_ORDER_NOTIONAL,
                        maxOrderNotional));
    }

    public static AccountLimits of(String account, Function<LimitType, Long> limits) {
        return new AccountLimits(account, LimitType.ALL.stream().collect(Collectors.toMap(type -> type, limits)));
    }

    public long getLimit(LimitType type) {
        return values.getOrDefault(type, LimitType.UNSET);
    }

    public long maxGrossNotional() {
        return getLimit(LimitType.MAX_GROSS_NOTIONAL);
    }

    public long maxLongPosition() {
        return getLimit(LimitType.MAX_LONG_POSITION);
    }

    public long maxShortPosition() {
        return getLimit(LimitType.MAX_SHORT_POSITION);
    }

    public long maxOrdersPerSecond() {
        return getLimit(LimitType.MAX_ORDERS_PER_SECOND);
    }

    public long maxOrderQuantity() {
        return getLimit(LimitType.MAX_ORDER_QUANTITY);
    }

    public long maxOrderNotional() {
        return getLimit(LimitType.MAX_ORDER_NOTIONAL);
    }
}
