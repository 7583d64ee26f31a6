package com.rakestone.bench.workload;

import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Generates symbols, accounts and limits. Strategies form desks of about three. A desk's strategies share its accounts,
 * so they compete for limits, and only the optional hot account spans desks. Without it, the workload is also valid in the
 * per-account layout.
 *
 * <p>Four accounts each have one limit that is sized to bind. They get a fixed small share of the orders, and no other
 * limit is ever reached, so over 90 percent of requests reach a venue at any rate and duration.
 */
final class GeneratedMarket {
    private static final String HOT_ACCOUNT = "HOT";
    private static final int STRATEGIES_PER_DESK = 3;
    private static final int ACCOUNTS_PER_DESK = 5;
    private static final double LIMITED_ACCOUNT_SHARE = 0.004;
    private static final double MAX_LIMITED_SHARE_OF_DESK = 0.1;
    private static final long TICK_SIZE = Prices.SCALE / 100;
    private static final int MIN_PRICE_TICKS = 1_000;
    private static final int MAX_PRICE_TICKS = 50_000;
    private static final long UNREACHABLE_NOTIONAL = 100_000_000_000_000L * Prices.SCALE;
    private static final long UNREACHABLE_POSITION = 1_000_000_000;
    private static final long MAX_ORDER_NOTIONAL = 1_000_000 * Prices.SCALE;
    private static final long MEDIAN_QUANTITY = 500;
    private static final int LOT_SIZE = 100;

    /** Cancels, which the rate limit does not count, as a share of all requests. */
    private static final double CANCEL_SHARE = 0.43;

    /** Filled orders as a share of all requests. */
    private static final double FILL_SHARE = 0.025;

    private enum BindingLimit {
        NOTIONAL,
        POSITION,
        RATE,
        ORDER
    }

    private final TrafficOptions traffic;
    private final List<String> venues;
    private final double hotShare;
    private final List<SymbolDefinition> symbols;
    private final List<Market.Strategy> strategies = new ArrayList<>();
    private final Map<String, Double> requestSharesByAccount = new LinkedHashMap<>();
    private final Map<String, BindingLimit> bindingLimits = new HashMap<>();

    GeneratedMarket(TrafficOptions traffic, MarketOptions options) {
        int strategyCount = options.strategyCount();
        venues = options.listVenueNames();
        hotShare = options.hotAccountPercent() / 100;
        this.traffic = traffic;
        RandomGenerator random = new SplittableRandom(traffic.seed()).split();
        symbols = IntStream.rangeClosed(1, options.symbolCount())
                .mapToObj(number -> createSymbol(number, random))
                .toList();

        double[] strategyShares = Market.computeStrategyShares(traffic, strategyCount);
        double[] deskShares = new double[(strategyCount + STRATEGIES_PER_DESK - 1) / STRATEGIES_PER_DESK];
        for (int index = 0; index < strategyCount; index++) {
            deskShares[index % deskShares.length] += strategyShares[index];
        }
        List<Map<String, Double>> desks = IntStream.range(0, deskShares.length)
                .mapToObj(index -> createDesk(index, deskShares))
                .toList();
        for (int index = 0; index < strategyCount; index++) {
            strategies.add(new Market.Strategy(index + 1, desks.get(index % desks.size())));
        }
    }

    Market getMarket() {
        return new Market(venues, symbols, strategies);
    }

    LimitTable createLimits() {
        List<AccountLimits> accounts = new ArrayList<>();
        requestSharesByAccount.forEach((account, share) -> accounts.add(createAccountLimits(account, share)));
        return new LimitTable(accounts, List.of());
    }

    private static SymbolDefinition createSymbol(int number, RandomGenerator random) {
        double ticks =
                MIN_PRICE_TICKS * StrictMath.pow((double) MAX_PRICE_TICKS / MIN_PRICE_TICKS, random.nextDouble());
        return new SymbolDefinition(
                "SYM" + number,
                Math.round(ticks) * TICK_SIZE,
                TICK_SIZE,
                LOT_SIZE,
                SymbolDefinition.DEFAULT_PRICE_BAND_BASIS_POINTS);
    }

    private Map<String, Double> createDesk(int deskIndex, double[] deskShares) {
        String prefix = "DESK" + (deskIndex + 1) + "-";
        List<BindingLimit> limits = new ArrayList<>();
        for (int index = deskIndex; index < BindingLimit.values().length; index += deskShares.length) {
            limits.add(BindingLimit.values()[index]);
        }
        double limitedShare = Math.min(MAX_LIMITED_SHARE_OF_DESK, LIMITED_ACCOUNT_SHARE / deskShares[deskIndex]);
        Map<String, Double> accountShares = Market.assignZipfShares(
                IntStream.rangeClosed(1, ACCOUNTS_PER_DESK)
                        .mapToObj(number -> prefix + number)
                        .toList(),
                1 - limitedShare * limits.size());
        for (BindingLimit limit : limits) {
            accountShares.put(prefix + limit, limitedShare);
            bindingLimits.put(prefix + limit, limit);
        }
        if (hotShare > 0) {
            accountShares.replaceAll((account, share) -> share * (1 - hotShare));
            accountShares.put(HOT_ACCOUNT, hotShare);
        }
        accountShares.forEach(
                (account, share) -> requestSharesByAccount.merge(account, share * deskShares[deskIndex], Double::sum));
        return accountShares;
    }

    private AccountLimits createAccountLimits(String account, double requestShare) {
        BindingLimit binding = bindingLimits.get(account);
        double orderRate = traffic.getTotalRate() * requestShare * (1 - traffic.scaleCancelShare(CANCEL_SHARE));
        long maxPosition = binding == BindingLimit.POSITION ? MEDIAN_QUANTITY + 3 * LOT_SIZE : UNREACHABLE_POSITION;
        // The backlog of an outage arrives within one rate window, so a limit that must not bind is far above the mean.
        double maxOrderRate = binding == BindingLimit.RATE ? 0.7 * orderRate : 20 * orderRate + 100;
        return new AccountLimits(
                account,
                binding == BindingLimit.NOTIONAL ? computeBindingNotional(requestShare) : UNREACHABLE_NOTIONAL,
                maxPosition,
                maxPosition,
                (long) Math.ceil(maxOrderRate),
                binding == BindingLimit.ORDER ? MEDIAN_QUANTITY : 20 * MEDIAN_QUANTITY,
                MAX_ORDER_NOTIONAL);
    }

    /** Returns 70 percent of the exposure that the account would have at the end of the run without a limit. */
    private long computeBindingNotional(double requestShare) {
        double[] symbolShares = Distribution.computeZipfShares(symbols.size());
        double meanPrice = IntStream.range(0, symbols.size())
                .mapToDouble(index -> symbolShares[index] * symbols.get(index).referencePrice())
                .sum();
        double orderCount =
                traffic.workingOrderCount() + traffic.getTotalRate() * traffic.durationSeconds() * FILL_SHARE;
        return Math.round(0.7 * requestShare * orderCount * MEDIAN_QUANTITY * meanPrice / Prices.SCALE) * Prices.SCALE;
    }
}
