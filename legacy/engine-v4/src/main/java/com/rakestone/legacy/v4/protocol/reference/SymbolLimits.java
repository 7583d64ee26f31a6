package com.rakestone.legacy.v4.protocol.reference;

/** Overrides an account's position limits for one symbol. */
public record SymbolLimits(String account, String symbol, long maxLongPosition, long maxShortPosition) {
    public long getLimit(LimitType type) {
        return switch (type) {
            case MAX_LONG_POSITION -> maxLongPosition;
            case MAX_SHORT_POSITION -> maxShortPosition;
            default -> LimitType.UNSET;
        };
    }
}
