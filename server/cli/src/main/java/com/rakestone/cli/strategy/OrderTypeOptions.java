package com.rakestone.cli.strategy;

import com.rakestone.cli.Converters;
import com.rakestone.client.NewOrder;
import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.OrderType;
import com.rakestone.protocol.PegType;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code order submit} that set an order's type, its prices and its display quantity. */
final class OrderTypeOptions {
    @Option(names = "--type", paramLabel = "LIMIT|MARKET|STOP|STOP_LIMIT", description = "Default: LIMIT.")
    OrderType type = OrderType.LIMIT;

    @Option(
            names = "--price",
            paramLabel = "PRICE",
            converter = Converters.Price.class,
            description = "The limit price. A MARKET or STOP order has none, and is limited at the band's edge.")
    @Nullable
    Long price;

    @Option(
            names = "--stop-price",
            paramLabel = "PRICE",
            converter = Converters.Price.class,
            description = "Triggers a STOP or STOP_LIMIT order.")
    @Nullable
    Long stopPrice;

    @Option(names = "--unprotected", description = "Send a MARKET or STOP order without any price limit.")
    boolean isUnprotected;

    @Option(names = "--peg", paramLabel = "PRIMARY|MARKET|MIDPOINT", description = "Follow this quote, up to --price.")
    PegType pegType = PegType.NONE;

    @Option(
            names = "--peg-offset",
            paramLabel = "PRICE",
            converter = Converters.PriceOffset.class,
            description = "Is added to the quote, and may be negative.")
    long pegOffset;

    @Option(names = "--display-quantity", paramLabel = "N", description = "Show only this much at a time.")
    @Nullable
    Long displayQuantity;

    /** {@link NewOrder#requireEncodable} finds the other conflicts. */
    NewOrder createOrder() {
        if (type.hasLimitPrice() != (price != null)) {
            throw new InvalidInputException(
                    "--price is " + (price == null ? "required" : "not allowed") + " with --type " + type);
        }
        if (displayQuantity != null && displayQuantity < 1) {
            throw new InvalidInputException("--display-quantity " + displayQuantity + " must be positive");
        }
        if (stopPrice != null && pegOffset != 0) {
            throw new InvalidInputException("--stop-price and --peg-offset cannot be combined");
        }
        NewOrder order = new NewOrder()
                .setOrderType(type)
                .setPrice(price == null ? 0 : price)
                .setUnprotected(isUnprotected)
                .setPeg(pegType)
                .setPegOffset(pegOffset)
                .setDisplayQuantity(displayQuantity == null ? 0 : displayQuantity);
        return stopPrice == null ? order : order.setStopPrice(stopPrice);
    }
}
