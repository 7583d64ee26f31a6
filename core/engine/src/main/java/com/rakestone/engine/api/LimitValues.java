package com.rakestone.engine.api;

import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolLimits;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * One row of limits. A row with a symbol has only the two position limits. Notional amounts are in units of 0.0001.
 *
 * @param optionalLimits the types that are set and not {@linkplain LimitType#isRequired required}
 */
public record LimitValues(
        String account,
        String symbol,
        long maxGrossNotional,
        long maxLongPosition,
        long maxShortPosition,
        long maxOrdersPerSecond,
        long maxOrderQuantity,
        long maxOrderNotional,
        Map<LimitType, Long> optionalLimits) {
    /** The symbol of an account's own row. */
    public static final String ALL_SYMBOLS = "*";

    /** The value of an empty cell. */
    public static final long UNSET = LimitType.UNSET;

    /** Creates a row without optional limits. */
    public LimitValues(
            String account,
            String symbol,
            long maxGrossNotional,
            long maxLongPosition,
            long maxShortPosition,
            long maxOrdersPerSecond,
            long maxOrderQuantity,
            long maxOrderNotional) {
        this(
                account,
                symbol,
                maxGrossNotional,
                maxLongPosition,
                maxShortPosition,
                maxOrdersPerSecond,
                maxOrderQuantity,
                maxOrderNotional,
                Map.of());
    }

    public static LimitValues of(String account, String symbol, ToLongFunction<LimitType> limits) {
        Map<LimitType, Long> optionalLimits = new HashMap<>();
        for (LimitType type : LimitType.ALL) {
            if (!type.isRequired() && limits.applyAsLong(type) != UNSET) {
                optionalLimits.put(type, limits.applyAsLong(type));
            }
        }
        return new LimitValues(
                account,
                symbol,
                limits.applyAsLong(LimitType.MAX_GROSS_NOTIONAL),
                limits.applyAsLong(LimitType.MAX_LONG_POSITION),
                limits.applyAsLong(LimitType.MAX_SHORT_POSITION),
                limits.applyAsLong(LimitType.MAX_ORDERS_PER_SECOND),
                limits.applyAsLong(LimitType.MAX_ORDER_QUANTITY),
                limits.applyAsLong(LimitType.MAX_ORDER_NOTIONAL),
                optionalLimits.isEmpty() ? Map.of() : Map.copyOf(optionalLimits));
    }

    public static LimitValues ofAccount(AccountLimits limits) {
        return of(limits.account(), ALL_SYMBOLS, limits::getLimit);
    }

    public static LimitValues ofSymbol(SymbolLimits limits) {
        return of(limits.account(), limits.symbol(), limits::getLimit);
    }

    public long getLimit(LimitType type) {
        return switch (type) {
            case MAX_GROSS_NOTIONAL -> maxGrossNotional;
            case MAX_LONG_POSITION -> maxLongPosition;
            case MAX_SHORT_POSITION -> maxShortPosition;
            case MAX_ORDERS_PER_SECOND -> maxOrdersPerSecond;
            case MAX_ORDER_QUANTITY -> maxOrderQuantity;
            case MAX_ORDER_NOTIONAL -> maxOrderNotional;
            default -> optionalLimits.getOrDefault(type, UNSET);
        };
    }

    /**
     * Describes a mode that this row enables and a file's row omits. A mode is usually set by a command, so a daily file
     * that does not mention it must not end it.
     */
    public Optional<String> findOmittedMode(ToLongFunction<LimitType> fileRow) {
        return LimitType.ALL.stream()
                .filter(type -> type.isMode() && type.isEnabledBy(getLimit(type)) && fileRow.applyAsLong(type) == UNSET)
                .findFirst()
                .map(type -> "the file has no " + type.getColumnName() + " for account '" + account
                        + "', for which it is true; write true to keep it, or false to end it");
    }
}
