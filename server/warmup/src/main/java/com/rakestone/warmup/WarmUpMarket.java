package com.rakestone.warmup;

import com.rakestone.config.VenueProtocolName;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.gateway.admin.InitialData;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The reference data of the warm-up cluster. */
final class WarmUpMarket {
    static final long REFERENCE_PRICE = 100 * Prices.SCALE;
    static final long TICK_SIZE = Prices.SCALE / 100;
    static final List<String> VENUES = List.of("WARM_UP_1", "WARM_UP_2");
    static final List<SymbolDefinition> SYMBOLS = IntStream.range(0, 64)
            .mapToObj(index -> new SymbolDefinition(
                    "SYM_" + index, REFERENCE_PRICE, TICK_SIZE, 1, SymbolDefinition.DEFAULT_PRICE_BAND_BASIS_POINTS))
            .toList();

    private static final long HIGH_AMOUNT = 1L << 56;
    private static final long HIGH_COUNT = 1_000_000;

    private static final AccountLimits HIGH_LIMITS =
            new AccountLimits("UNLIMITED", HIGH_AMOUNT, HIGH_AMOUNT, HIGH_AMOUNT, HIGH_COUNT, HIGH_COUNT, HIGH_AMOUNT);

    /** Each account after the first runs into one limit, so that every denial is compiled. */
    private static final List<AccountLimits> LIMITS = List.of(
            HIGH_LIMITS,
            new AccountLimits("OPEN_NOTIONAL", HIGH_LIMITS.values())
                    .withLimit(LimitType.MAX_OPEN_NOTIONAL, 4_000 * REFERENCE_PRICE),
            new AccountLimits("SELF_TRADE", HIGH_LIMITS.values()).withLimit(LimitType.PREVENT_SELF_TRADES, 1),
            new AccountLimits(
                    "NOTIONAL", 2_000 * REFERENCE_PRICE, HIGH_AMOUNT, HIGH_AMOUNT, HIGH_COUNT, HIGH_COUNT, HIGH_AMOUNT),
            new AccountLimits("POSITION", HIGH_AMOUNT, 80, 80, HIGH_COUNT, HIGH_COUNT, HIGH_AMOUNT),
            new AccountLimits("RATE", HIGH_AMOUNT, HIGH_AMOUNT, HIGH_AMOUNT, 100, HIGH_COUNT, HIGH_AMOUNT),
            new AccountLimits("ORDER", HIGH_AMOUNT, HIGH_AMOUNT, HIGH_AMOUNT, HIGH_COUNT, 80, 60 * REFERENCE_PRICE));

    static final List<String> ACCOUNTS =
            LIMITS.stream().map(AccountLimits::account).toList();

    private WarmUpMarket() {}

    /** The venues together have the {@code protocols} of the real cluster. Of all three, the simulated one is omitted. */
    static VenueProtocolName selectProtocol(String venue, Set<VenueProtocolName> protocols) {
        List<VenueProtocolName> names =
                protocols.stream().sorted(Comparator.reverseOrder()).toList();
        return names.isEmpty() ? VenueProtocolName.SIMULATED : names.get(VENUES.indexOf(venue) % names.size());
    }

    /** Returns the commands that enable every optional limit for the first account and {@code strategyId}. */
    static List<Command> createOptionalLimits(int strategyId) {
        return List.of(
                new Command.SetLimits(LimitValues.ofAccount(HIGH_LIMITS
                        .withLimit(LimitType.MAX_OPEN_NOTIONAL, HIGH_AMOUNT)
                        .withLimit(LimitType.PREVENT_SELF_TRADES, 1))),
                createScopeLimits(HaltTarget.FIRM),
                createScopeLimits(HaltTarget.ofStrategy(strategyId)));
    }

    /** In each update, half of the bands rise and the others fall. */
    static Command createPriceUpdate(int updateIndex) {
        return new Command.SetReferencePrices(IntStream.range(0, SYMBOLS.size())
                .boxed()
                .collect(Collectors.toMap(
                        index -> SYMBOLS.get(index).symbol(), index -> REFERENCE_PRICE + (index + updateIndex) % 2)));
    }

    private static Command createScopeLimits(HaltTarget target) {
        return new Command.SetScopeLimits(
                target,
                ScopeLimitType.ALL.stream()
                        .filter(type -> type.isValidFor(target.scope()))
                        .collect(Collectors.toMap(
                                type -> type,
                                type -> type == ScopeLimitType.MAX_OPEN_NOTIONAL ? HIGH_AMOUNT : HIGH_COUNT)));
    }

    static InitialData createInitialData() {
        return new InitialData(SYMBOLS, new LimitTable(LIMITS, List.of()), 2000_01_01, Set.of());
    }
}
