package com.rakestone.bench.workload;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** Draws the fields of orders. Prices are offsets from the reference price, which decides whether an order fills. */
final class OrderModel {
    private static final int MAX_LOT_COUNT = 10;

    /**
     * 86 percent are DAY orders, and each of them is canceled later, which gives the mix of 50 new orders to 43 cancels.
     * 5 percent cross the reference price and fill. Background orders can hit those that rest within 5 ticks.
     */
    private static final Distribution<Style> STYLES = new Distribution<>(
            List.of(
                    Style.RESTING,
                    new Style(TimeInForce.DAY, 2, 5),
                    new Style(TimeInForce.DAY, -3, -1),
                    new Style(TimeInForce.IOC, -3, -1),
                    new Style(TimeInForce.IOC, 7, 12)),
            new double[] {82.5, 3, 0.5, 4.5, 9.5});

    private final Distribution<String> venues;
    private final Distribution<SymbolDefinition> symbols;
    private final Map<String, SymbolDefinition> symbolsByName = new HashMap<>();
    private final RandomGenerator random;

    OrderModel(Market market, RandomGenerator random) {
        this.random = random;
        venues = Distribution.createZipf(market.venues());
        symbols = Distribution.createZipf(market.symbols());
        market.symbols().forEach(symbol -> symbolsByName.put(symbol.symbol(), symbol));
    }

    void drawNewOrder(TraceRow row) {
        SymbolDefinition symbol = symbols.sampleValue(random);
        Style style = STYLES.sampleValue(random);
        row.venue = venues.sampleValue(random);
        row.symbol = symbol.symbol();
        row.side = random.nextBoolean() ? Side.BUY : Side.SELL;
        row.timeInForce = style.timeInForce();
        drawQuantityAndPrice(row, symbol, style);
    }

    void drawReplacement(TraceRow row) {
        drawQuantityAndPrice(row, Objects.requireNonNull(symbolsByName.get(row.symbol)), Style.RESTING);
    }

    private void drawQuantityAndPrice(TraceRow row, SymbolDefinition symbol, Style style) {
        int ticksAway = random.nextInt(style.minTicksAway(), style.maxTicksAway() + 1);
        SymbolTerms terms = symbol.getTerms();
        long tickSize = terms.tickTable().isEmpty()
                ? symbol.tickSize()
                : symbol.toTradingRules().getTickSize(symbol.referencePrice());
        long ticks = symbol.referencePrice() / tickSize + (row.side == Side.BUY ? -ticksAway : ticksAway);
        row.price = (terms.allowsNegativePrices() ? ticks : Math.max(1, ticks)) * tickSize;
        row.quantity = symbol.lotSize() * random.nextInt(1, MAX_LOT_COUNT + 1);
    }

    /** A negative distance crosses the reference price. */
    private record Style(TimeInForce timeInForce, int minTicksAway, int maxTicksAway) {
        static final Style RESTING = new Style(TimeInForce.DAY, 7, 30);
    }
}
