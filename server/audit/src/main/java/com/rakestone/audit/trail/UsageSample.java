package com.rakestone.audit.trail;

import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.OrderRisk;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.HaltScope;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongArrayList;

/**
 * The {@link LimitUsage}s of one order at one instant, as integers, because an index stores two for each new order. The
 * words are the scale's code, and for each limit its scope and type, its value, this group's part, and the usage.
 */
final class UsageSample {
    static final UsageSample EMPTY = new UsageSample(new long[] {Scale.DEFAULT_CODE});

    private static final long ABSENT = Long.MIN_VALUE;
    private static final int WORDS_PER_LIMIT = 4;

    final long[] words;

    UsageSample(long[] words) {
        this.words = words;
    }

    static UsageSample fromRisk(OrderRisk risk, TrailRecord order, Scale scale) {
        LongArrayList words = new LongArrayList(1 + WORDS_PER_LIMIT * LimitType.ALL.size(), ABSENT);
        words.addLong(scale.getCode());
        for (LimitType type : LimitType.DISPLAY_ORDER) {
            long limit = risk.limits().getLimit(type);
            if (type.isRequired() || type.isEnabledBy(limit)) {
                boolean hasLimit = limit != LimitType.UNSET && !(limit == LimitType.NONE && type.acceptsNone());
                words.addLong(encodeType(HaltScope.ACCOUNT, type.getIndex()));
                words.addLong(hasLimit ? limit : ABSENT);
                words.addLong(findAllocation(risk.allocations(), type, order));
                words.addLong(findUsage(risk.exposure(), type, order.symbol));
            }
        }
        for (ResultData.ScopeLimits row : risk.scopeLimits()) {
            if (row.target().equals(HaltTarget.FIRM) || row.target().equals(HaltTarget.ofStrategy(order.strategyId))) {
                addScopeLimits(row, words);
            }
        }
        return new UsageSample(words.toLongArray());
    }

    List<LimitUsage> listUsages() {
        List<LimitUsage> usages = new ArrayList<>();
        Scale scale = Scale.ofCode((int) words[0]);
        for (int offset = 1; offset < words.length; offset += WORDS_PER_LIMIT) {
            HaltScope scope = HaltScope.get((short) (words[offset] >>> Byte.SIZE));
            int typeIndex = Byte.toUnsignedInt((byte) words[offset]);
            if (scope == HaltScope.ACCOUNT) {
                LimitType type = LimitType.ALL.get(typeIndex);
                usages.add(createUsage(type.getColumnName(), offset, amount -> type.toDecimal(amount, scale)));
            } else {
                ScopeLimitType type = ScopeLimitType.ALL.get(typeIndex);
                String name = scope.name().toLowerCase(Locale.ROOT) + "." + type.getColumnName();
                usages.add(createUsage(name, offset, amount -> new BigDecimal(type.formatValue(amount))));
            }
        }
        return usages;
    }

    private LimitUsage createUsage(String name, int offset, Function<Long, BigDecimal> converter) {
        IntFunction<Optional<BigDecimal>> decoder = index -> Optional.of(words[offset + index])
                .filter(amount -> amount != ABSENT)
                .map(converter);
        return new LimitUsage(name, decoder.apply(1), decoder.apply(2), decoder.apply(3));
    }

    private static long encodeType(HaltScope scope, int typeIndex) {
        return (long) scope.value() << Byte.SIZE | typeIndex;
    }

    private static void addScopeLimits(ResultData.ScopeLimits row, LongArrayList words) {
        for (ScopeLimitType type : ScopeLimitType.ALL) {
            if (row.limits().containsKey(type)) {
                long limit = getFiniteAmount(row.limits(), type);
                long share = getFiniteAmount(row.shares(), type);
                words.addLong(encodeType(row.target().scope(), type.getIndex()));
                words.addLong(limit);
                words.addLong(share == limit ? ABSENT : share);
                words.addLong(getFiniteAmount(row.usages(), type));
            }
        }
    }

    private static long getFiniteAmount(Map<ScopeLimitType, Long> amounts, ScopeLimitType type) {
        return Math.min(amounts.getOrDefault(type, 0L), LimitType.NONE - 1);
    }

    /** The symbol's own allocation replaces that of all symbols. */
    private static long findAllocation(List<ResultData.Allocation> allocations, LimitType type, TrailRecord order) {
        long allocation = ABSENT;
        for (ResultData.Allocation row : allocations) {
            if (row.type() == type && row.account().equals(order.account)) {
                if (row.symbol().equals(order.symbol)) {
                    return row.allocation();
                }
                allocation = row.symbol().equals(LimitValues.ALL_SYMBOLS) ? row.allocation() : allocation;
            }
        }
        return allocation;
    }

    private static long findUsage(ResultData.AccountExposure exposure, LimitType type, String symbol) {
        return switch (type) {
            case MAX_GROSS_NOTIONAL -> exposure.workingNotional() + exposure.filledNotional();
            case MAX_LONG_POSITION ->
                findPositionUsage(exposure, symbol, row -> row.position() + row.workingBuyQuantity());
            case MAX_SHORT_POSITION ->
                findPositionUsage(exposure, symbol, row -> row.workingSellQuantity() - row.position());
            case MAX_ORDERS_PER_SECOND -> exposure.ordersInLastSecond();
            case MAX_OPEN_NOTIONAL ->
                exposure.openNotional().map(ResultData.OpenNotional::amount).orElse(ABSENT);
            case MAX_ORDER_QUANTITY, MAX_ORDER_NOTIONAL, REDUCE_ONLY, PREVENT_SELF_TRADES -> ABSENT;
        };
    }

    private static long findPositionUsage(
            ResultData.AccountExposure exposure, String symbol, ToLongFunction<ResultData.PositionExposure> selector) {
        for (ResultData.PositionExposure row : exposure.positions()) {
            if (row.symbol().equals(symbol)) {
                return selector.applyAsLong(row);
            }
        }
        return 0;
    }
}
