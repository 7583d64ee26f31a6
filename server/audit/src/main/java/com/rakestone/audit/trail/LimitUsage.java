package com.rakestone.audit.trail;

import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.upgrade.VersionedEngine;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One limit that applies to an order, and how much of it this group was using.
 *
 * @param allocation this group's part of the limit, if other groups have parts too
 * @param used empty for a limit on a single order
 */
public record LimitUsage(
        String name, Optional<BigDecimal> limit, Optional<BigDecimal> allocation, Optional<BigDecimal> used) {
    /** Returns the current usage of each limit; nothing if the account or the symbol is unknown. */
    static List<LimitUsage> measureAll(
            VersionedEngine engine, int strategyId, String account, String symbol, Scale scale) {
        if (account.isEmpty() || symbol.isEmpty()) {
            return List.of();
        }
        Stream<LimitUsage> scopeUsages = engine.listScopeLimits().stream()
                .filter(row -> List.of(HaltTarget.FIRM, HaltTarget.ofStrategy(strategyId))
                        .contains(row.target()))
                .flatMap(
                        row -> new TreeSet<>(row.limits().keySet()).stream().map(type -> measureScopeLimit(row, type)));
        return Stream.concat(measureAccountLimits(engine, account, symbol, scale), scopeUsages)
                .toList();
    }

    private static LimitUsage measureScopeLimit(ResultData.ScopeLimits row, ScopeLimitType type) {
        Function<Map<ScopeLimitType, Long>, Optional<BigDecimal>> selector = amounts -> Optional.of(
                new BigDecimal(type.formatValue(Math.min(amounts.getOrDefault(type, 0L), LimitType.NONE - 1))));
        Optional<BigDecimal> limit = selector.apply(row.limits());
        return new LimitUsage(
                row.target().scope().name().toLowerCase(Locale.ROOT) + "." + type.getColumnName(),
                limit,
                selector.apply(row.shares()).filter(share -> share.compareTo(limit.orElseThrow()) != 0),
                selector.apply(row.usages()));
    }

    private static Stream<LimitUsage> measureAccountLimits(
            VersionedEngine engine, String account, String symbol, Scale scale) {
        ResultData.AccountExposure exposure = engine.getExposure(account);
        LimitValues limits = engine.getEffectiveLimits(account, symbol);
        List<ResultData.Allocation> allocations = engine.getAllocations().stream()
                .filter(row -> row.account().equals(account))
                .toList();
        return LimitType.DISPLAY_ORDER.stream()
                .filter(type -> type.isRequired() || type.isEnabledBy(limits.getLimit(type)))
                .map(type -> new LimitUsage(
                        type.getColumnName(),
                        Optional.of(limits.getLimit(type))
                                .filter(value ->
                                        value != LimitValues.UNSET && !(value == LimitType.NONE && type.acceptsNone()))
                                .map(value -> type.toDecimal(value, scale)),
                        findAllocation(allocations, type, symbol, scale)
                                .or(() -> findAllocation(allocations, type, LimitValues.ALL_SYMBOLS, scale)),
                        findUsage(exposure, type, symbol).map(value -> type.toDecimal(value, scale))));
    }

    private static Optional<BigDecimal> findAllocation(
            List<ResultData.Allocation> allocations, LimitType type, String symbol, Scale scale) {
        return allocations.stream()
                .filter(row -> row.type() == type && row.symbol().equals(symbol))
                .map(row -> type.toDecimal(row.allocation(), scale))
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
