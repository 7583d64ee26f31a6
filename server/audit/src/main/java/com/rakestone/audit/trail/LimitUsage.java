package com.rakestone.audit.trail;

import com.rakestone.engine.Engine;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.LimitType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One limit that applies to an order, and how much of it this group was using.
 *
 * @param allocation this group's part of the limit, if the account spans groups
 * @param used empty for a limit on a single order
 */
public record LimitUsage(
        LimitType type, Optional<BigDecimal> limit, Optional<BigDecimal> allocation, Optional<BigDecimal> used) {
    /** Returns the current usage of each limit; nothing if the account or the symbol is unknown. */
    static List<LimitUsage> measureAll(Engine engine, String account, String symbol) {
        if (account.isEmpty() || symbol.isEmpty()) {
            return List.of();
        }
        ResultData.AccountExposure exposure = engine.getExposure(account);
        LimitValues limits = engine.getEffectiveLimits(account, symbol);
        List<ResultData.Allocation> allocations = engine.getAllocations().stream()
                .filter(row -> row.account().equals(account))
                .toList();
        return LimitType.DISPLAY_ORDER.stream()
                .filter(type -> type.isRequired() || type.isEnabledBy(limits.getLimit(type)))
                .map(type -> new LimitUsage(
                        type,
                        Optional.of(limits.getLimit(type))
                                .filter(value ->
                                        value != LimitValues.UNSET && !(value == LimitType.NONE && type.acceptsNone()))
                                .map(value -> toDecimal(type, value)),
                        findAllocation(allocations, type, symbol)
                                .or(() -> findAllocation(allocations, type, LimitValues.ALL_SYMBOLS)),
                        findUsage(exposure, type, symbol).map(value -> toDecimal(type, value))))
                .toList();
    }

    static BigDecimal toDecimal(LimitType type, long value) {
        return type.isNotional() ? new BigDecimal(Prices.format(value)) : BigDecimal.valueOf(value);
    }

    private static Optional<BigDecimal> findAllocation(
            List<ResultData.Allocation> allocations, LimitType type, String symbol) {
        return allocations.stream()
                .filter(row -> row.type() == type && row.symbol().equals(symbol))
                .map(row -> toDecimal(type, row.allocation()))
                .findFirst();
    }

    private static Optional<Long> findUsage(ResultData.AccountExposure exposure, LimitType type, String symbol) {
        Stream<ResultData.PositionExposure> positions =
                exposure.positions().stream().filter(row -> row.symbol().equals(symbol));
        return switch (type) {
            case MAX_GROSS_NOTIONAL -> Optional.of(exposure.workingNotional() + exposure.filledNotional());
            case MAX_LONG_POSITION ->
                Optional.of(positions
                        .mapToLong(row -> row.position() + row.workingBuyQuantity())
                        .sum());
            case MAX_SHORT_POSITION ->
                Optional.of(positions
                        .mapToLong(row -> row.workingSellQuantity() - row.position())
                        .sum());
            case MAX_ORDERS_PER_SECOND -> Optional.of(exposure.ordersInLastSecond());
            case MAX_OPEN_NOTIONAL -> exposure.openNotional().map(ResultData.OpenNotional::amount);
            case MAX_ORDER_QUANTITY, MAX_ORDER_NOTIONAL, REDUCE_ONLY, PREVENT_SELF_TRADES -> Optional.empty();
        };
    }
}
