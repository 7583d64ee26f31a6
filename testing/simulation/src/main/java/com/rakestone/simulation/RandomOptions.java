package com.rakestone.simulation;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.Durability;
import com.rakestone.config.FixAcceptorName;
import com.rakestone.config.Layout;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.config.VenueSwitches;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.protocol.FixedPoint;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.reference.TickRange;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Node;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.fault.Choices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Draws the configuration of one seeded run. */
public final class RandomOptions {
    /** Two strategies share each account, so they compete for its limits. */
    private static final List<StrategyConfiguration> STRATEGIES = List.of(
            new StrategyConfiguration(1, List.of("ACCOUNT1")),
            new StrategyConfiguration(2, List.of("ACCOUNT2")),
            new StrategyConfiguration(3, List.of("ACCOUNT1")));

    private RandomOptions() {}

    public static ClusterOptions drawOptions(RandomGenerator random, Layout layout) {
        ClusterOptions options = new ClusterOptions();
        options.builder.layout(layout).strategies(STRATEGIES).venueSwitches(drawSwitches(random));
        if (random.nextInt(4) == 0) {
            options.builder.durability(Durability.MEMORY);
        }
        long limitSeed = random.nextLong();
        options.limits = account -> drawLimits(new SplittableRandom(limitSeed + account.hashCode()), account);
        options.bufferScale = random.nextInt(8) == 0 ? 4 : 1;
        options.strategyStageCount = random.nextInt(1, 3);
        options.venueStageCount = 1 + Math.floorMod(limitSeed, 3);
        options.snapshotIntervalEntries = Choices.drawLogUniform(random, 30, 1000);
        options.busyStepNs = TimeUnit.MICROSECONDS.toNanos(Choices.drawLogUniform(random, 200, 1000));
        options.threadSkipProbability = Choices.pickElement(random, List.of(0.0, 0.1, 0.4));
        if (layout == Layout.PER_VENUE) {
            drawContention(random, options);
        }
        return options;
    }

    /** Gives each symbol a multiplier and a currency in some runs. Their product stays near 1, as the limits assume. */
    public static void drawValuations(RandomGenerator random, ClusterOptions options) {
        options.symbols = options.symbols.stream()
                .map(symbol -> random.nextInt(4) == 0
                        ? symbol.withValuation(new Valuation(
                                random.nextLong(20 * Prices.SCALE, 50 * Prices.SCALE),
                                symbol.symbol(),
                                random.nextLong(Valuation.UNIT / 50, Valuation.UNIT / 25)))
                        : symbol)
                .toList();
    }

    /**
     * Gives the symbols scales, signed prices and tick tables. Orders keep their integers, and the multiplier keeps their notional
     * amounts near those that the limits assume.
     */
    static void drawSymbolTerms(RandomGenerator random, ClusterOptions options) {
        options.symbols = options.symbols.stream()
                .map(symbol -> drawTerms(random, symbol, true))
                .toList();
    }

    /** As {@link #drawSymbolTerms}, for traders whose prices are near the default reference price. */
    public static void drawScales(RandomGenerator random, ClusterOptions options) {
        options.symbols = options.symbols.stream()
                .map(symbol -> drawTerms(random, symbol, false))
                .toList();
    }

    private static SymbolDefinition drawTerms(RandomGenerator random, SymbolDefinition symbol, boolean maySign) {
        Scale scale = random.nextInt(4) == 0
                ? Scale.DEFAULT
                : new Scale(random.nextInt(2, 9), random.nextBoolean() ? 0 : random.nextInt(1, 4));
        boolean isSigned = maySign && random.nextInt(3) == 0;
        long referencePrice = isSigned ? random.nextInt(-8, 9) * ClusterOptions.TICK_SIZE : symbol.referencePrice();
        List<TickRange> tickTable = random.nextBoolean()
                ? List.of()
                : List.of(new TickRange(
                        Math.abs(referencePrice) + 60 * ClusterOptions.TICK_SIZE, 5 * ClusterOptions.TICK_SIZE));
        Valuation valuation = symbol.valuation().orElse(Valuation.IDENTITY);
        long multiplier = FixedPoint.rescaleRounded(
                valuation.multiplier(), Prices.DECIMAL_PLACES, scale.priceDecimals() + scale.quantityDecimals());
        return symbol.withReferencePrice(referencePrice)
                .withValuation(new Valuation(multiplier, valuation.currency(), valuation.exchangeRate()))
                .withTerms(new SymbolTerms(
                        scale, isSigned, isSigned ? ClusterOptions.REFERENCE_PRICE / 10 : 0, tickTable));
    }

    /** Makes every venue, or only the first, a FIX venue with a random dialect and one of {@code sequenceResets}. */
    public static void drawFixVenues(RandomGenerator random, ClusterOptions options, List<String> sequenceResets) {
        // A delayed reset is a venue break that loses reports. FixScenarioTest has one.
        options.refusesDelayedResets = true;
        boolean isMixed = random.nextInt(4) == 0;
        int sessionCount = random.nextInt(4) == 0 ? 2 : 1;
        String version = Choices.pickElement(random, List.of("'4.2'", "'4.4'"));
        boolean hasMassCancels = version.equals("'4.4'") && options.snapshotIntervalEntries % 3 != 0;
        options.ignoredMassCancelProbability = 0.2;
        options.builder
                .fixSessionCount(sessionCount)
                .fixVenues(
                        name -> !isMixed || name.equals("ALPHA"),
                        List.of(
                                "version=" + version,
                                "mass_cancel_scopes=" + (hasMassCancels ? "['session', 'symbol']" : "[]"),
                                "max_resend_messages=" + (options.fixRequestChunkSize > 0 ? 16 : 10_000),
                                "send_order_id=" + options.requiresFixOrderIds,
                                "possible_duplicates="
                                        + Choices.pickElement(
                                                random, List.of("resend", "resend", "gap-fill", "resend-unflagged")),
                                "sequence_reset=" + Choices.pickElement(random, sequenceResets),
                                "max_requests_per_second=" + (random.nextInt(8) < 2 ? random.nextInt(64, 400) : 0),
                                "symbols=" + (random.nextBoolean() ? "['AAA=BBB', 'BBB=B.N']" : "[]"),
                                "max_gap_fill_number=" + (isMixed ? 10_000 : 100),
                                "allow_unprotected_orders=" + !isMixed,
                                "extra_tags=" + RandomOrderTypes.EXTRA_TAGS,
                                "trader_tag=5001",
                                "algorithm_tag=5002",
                                "user_tag=5003"));
    }

    /**
     * Makes every venue an OUCH venue with random behaviour, or only one, beside FIX or the simulated protocol. Returns the
     * name of that choice.
     */
    public static String drawOuchVenues(RandomGenerator random, ClusterOptions options) {
        String mix = Choices.pickElement(random, List.of("OUCH", "OUCH", "OUCH", "OUCH", "WITH_FIX", "WITH_SIMULATED"));
        if (mix.equals("WITH_FIX")) {
            drawFixVenues(random, options, List.of("never"));
        }
        options.builder.ouchVenues(
                name -> mix.equals("OUCH") || name.equals("BRAVO"),
                List.of("max_requests_per_second=" + (random.nextInt(4) == 0 ? random.nextInt(64, 400) : 0)));
        List<String> switches = new ArrayList<>(List.of(
                "ouch.second_login=" + Choices.pickElement(random, List.of("mirror", "evict", "refuse")),
                "ouch.shared_match_numbers=" + random.nextBoolean(),
                "ouch.event_delay_ms=" + Choices.drawLogUniform(random, 1, 30)));
        for (String event : List.of(
                "dead_state",
                "changed_terms",
                "uncancelable",
                "partial_cancel",
                "aiq_cancel",
                "priority_update",
                "restatement")) {
            switches.add(String.format(Locale.ROOT, "ouch.%s_probability=%.3f", event, drawProbability(random)));
        }
        options.ouchSwitches = switches;
        return mix;
    }

    /** An idle spare fetches a bust only once a minute, which is longer than a run. */
    static void addFixSpares(RandomGenerator random, ClusterOptions options) {
        options.builder.fixSpares(true).venueSwitches(drawSwitchesWithoutBusts(random));
    }

    /** Lets thousands of orders rest. */
    static void allowBulkOrders(ClusterOptions options) {
        options.builder.venueSwitches(VenueSwitches.DEFAULTS);
        options.limits = ClusterOptions::createAmpleLimits;
        options.bufferScale = 4;
        options.snapshotIntervalEntries *= 10;
    }

    /** Lets a few thousand requests a second overload a gateway. */
    static void allowOverload(ClusterOptions options) {
        options.limits = ClusterOptions::createAmpleLimits;
        options.bufferScale = 1;
        options.busyStepNs = TimeUnit.MILLISECONDS.toNanos(1);
        options.snapshotIntervalEntries *= 10;
    }

    /** Gives every link and disk its own latency, so that messages and syncs complete in unusual orders. */
    public static void drawLatencies(SimulatedCluster cluster) {
        RandomGenerator random = cluster.getRandom();
        for (Node node : cluster.getNodes()) {
            cluster.getNodes()
                    .forEach(destination -> cluster.getLink(node, destination).setDelayNs(drawLatencyNs(random)));
            if (node instanceof GatewayNode gateway) {
                gateway.getDisk().setLatency(Duration.ofNanos(drawLatencyNs(random)));
            }
        }
    }

    /** Each limit is drawn so that it denies orders in some runs and none in others. */
    static AccountLimits drawLimits(RandomGenerator random, String account) {
        AccountLimits required = new AccountLimits(
                account,
                Choices.drawLogUniform(random, 1000, 30_000) * ClusterOptions.REFERENCE_PRICE,
                Choices.drawLogUniform(random, 200, 8000),
                Choices.drawLogUniform(random, 200, 8000),
                Choices.drawLogUniform(random, 30, 2000),
                random.nextInt(90, 120),
                random.nextInt(90, 150) * ClusterOptions.REFERENCE_PRICE);
        return addOptionalLimits(
                new SplittableRandom(required.maxGrossNotional() + required.maxLongPosition()), required);
    }

    /** Every type gets a value, because a limit change keeps the types that it does not set. */
    private static AccountLimits addOptionalLimits(RandomGenerator random, AccountLimits required) {
        AccountLimits limits = ClusterOptions.disableOptionalLimits(required);
        if (random.nextInt(3) == 0) {
            limits = limits.withLimit(
                    LimitType.MAX_OPEN_NOTIONAL,
                    Choices.drawLogUniform(random, 200, 8000) * ClusterOptions.REFERENCE_PRICE);
        }
        if (random.nextInt(10) == 0) {
            limits = limits.withLimit(LimitType.MAX_GROSS_NOTIONAL, LimitType.NONE);
        }
        limits = limits.withLimit(LimitType.PREVENT_SELF_TRADES, random.nextInt(4) == 0 ? 1 : 0);
        return limits;
    }

    /** As {@link #drawLimits}, for an account that can have positions to reduce. */
    static AccountLimits drawLimitChange(RandomGenerator random, String account) {
        AccountLimits limits = drawLimits(random, account);
        return limits.withLimit(
                LimitType.REDUCE_ONLY, new SplittableRandom(limits.maxShortPosition()).nextInt(4) == 0 ? 1 : 0);
    }

    /** Some runs have more groups, and in half of them every strategy presses on one account's small position limits. */
    private static void drawContention(RandomGenerator random, ClusterOptions options) {
        options.builder.venueNames(
                ClusterBuilder.DEFAULT_VENUES.subList(0, Choices.pickElement(random, List.of(2, 2, 3, 4))));
        if (random.nextBoolean()) {
            options.builder.strategies(STRATEGIES.stream()
                    .map(strategy -> new StrategyConfiguration(strategy.id(), List.of("ACCOUNT1")))
                    .toList());
            AccountLimits drawn = options.limits.apply("ACCOUNT1");
            long maxPosition = Choices.drawLogUniform(random, 60, 600);
            options.limits = account -> new AccountLimits(
                    account,
                    Amounts.multiplySaturated(4, drawn.maxGrossNotional()),
                    maxPosition,
                    maxPosition,
                    drawn.maxOrdersPerSecond(),
                    drawn.maxOrderQuantity(),
                    drawn.maxOrderNotional());
        }
    }

    /** Makes the venues fill resting orders and bust fills often, so that a statement is ahead of a session that is cut off. */
    static void addUnsolicitedExecutions(RandomGenerator random, ClusterOptions options) {
        options.builder.fixDropCopies(options.snapshotIntervalEntries % 2 == 0);
        options.builder.venueSwitches(drawSwitches(random)
                .withOverrides(List.of(
                        "background_orders_per_second=100", "partial_fill_probability=0.7", "bust_probability=0.3")));
    }

    public static VenueSwitches drawSwitchesWithoutBusts(RandomGenerator random) {
        return drawSwitches(random).withOverrides(List.of("bust_probability=0"));
    }

    private static VenueSwitches drawSwitches(RandomGenerator random) {
        return new VenueSwitches(
                Choices.pickElement(random, List.of(0.0, 5.0, 40.0)),
                Choices.pickElement(random, List.of(0, 0, 2000, 20_000)),
                drawProbability(random),
                drawProbability(random),
                drawProbability(random),
                drawProbability(random),
                drawProbability(random),
                random.nextInt(4) == 0 ? 0 : drawProbability(random),
                random.nextInt(8) == 0 ? random.nextInt(200, 1000) : 0,
                random.nextInt(6) == 0,
                false,
                false,
                true,
                FixAcceptorName.QUICKFIXJ,
                Optional.empty());
    }

    private static long drawLatencyNs(RandomGenerator random) {
        return TimeUnit.MICROSECONDS.toNanos(Choices.drawLogUniform(random, 100, 3000));
    }

    private static double drawProbability(RandomGenerator random) {
        return random.nextBoolean() ? 0 : random.nextDouble(0.3);
    }
}
