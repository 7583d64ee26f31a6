package com.rakestone.cli.strategy;

import com.rakestone.cli.Converters;
import com.rakestone.cli.DecimalOptions;
import com.rakestone.client.NewOrder;
import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.OrderType;
import com.rakestone.protocol.PegType;
import com.rakestone.protocol.Scale;
import java.math.BigDecimal;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code order submit} that set an order's type, its prices and its display quantity. */
final class OrderTypeOptions {
    @Option(names = "--type", paramLabel = "LIMIT|MARKET|STOP|STOP_LIMIT", description = "Default: LIMIT.")
    OrderType type = OrderType.LIMIT;

    @Option(
            names = "--price",
            paramLabel = "PRICE",
            converter = Converters.Decimal.class,
            description = "The limit price. A MARKET or STOP order has none, and is limited at the band's edge.")
    @Nullable
    BigDecimal price;

    @Option(
            names = "--stop-price",
            paramLabel = "PRICE",
            converter = Converters.Decimal.class,
            description = "Triggers a STOP or STOP_LIMIT order.")
    @Nullable
    BigDecimal stopPrice;

    @Option(names = "--unprotected", description = "Send a MARKET or STOP order without any price limit.")
    boolean isUnprotected;

    @Option(names = "--peg", paramLabel = "PRIMARY|MARKET|MIDPOINT", description = "Follow this quote, up to --price.")
    PegType pegType = PegType.NONE;

    @Option(
            names = "--peg-offset",
            paramLabel = "PRICE",
            converter = Converters.Decimal.class,
            description = "Is added to the quote, and may be negative.")
    BigDecimal pegOffset = BigDecimal.ZERO;

    @Option(
            names = "--display-quantity",
            paramLabel = "N",
            converter = Converters.Decimal.class,
            description = "Show only this much at a time.")
    @Nullable
    BigDecimal displayQuantity;

    /** Returns the coarsest scale that expresses these options and {@code quantity}. */
    Scale inferScale(BigDecimal quantity) {
        return new Scale(
                countDecimalPlaces(price, stopPrice, pegOffset), countDecimalPlaces(quantity, displayQuantity));
    }

    private static int countDecimalPlaces(@Nullable BigDecimal... values) {
        return Stream.of(values)
                .filter(Objects::nonNull)
                .mapToInt(value -> value.stripTrailingZeros().scale())
                .reduce(0, Math::max);
    }

    /** {@link NewOrder#requireEncodable} finds the other conflicts. */
    NewOrder createOrder(Scale scale) {
        if (type.hasLimitPrice() != (price != null)) {
            throw new InvalidInputException(
                    "--price is " + (price == null ? "required" : "not allowed") + " with --type " + type);
        }
        if (displayQuantity != null && displayQuantity.signum() <= 0) {
            throw new InvalidInputException("--display-quantity " + displayQuantity + " must be positive");
        }
        if (stopPrice != null && pegOffset.signum() != 0) {
            throw new InvalidInputException("--stop-price and --peg-offset cannot be combined");
        }
        NewOrder order = new NewOrder()
                .setOrderType(type)
                .setScale(scale)
                .setPrice(price == null ? 0 : DecimalOptions.toPrice("--price", price, scale))
                .setUnprotected(isUnprotected)
                .setPeg(pegType)
                .setPegOffset(DecimalOptions.toPrice("--peg-offset", pegOffset, scale))
                .setDisplayQuantity(
                        displayQuantity == null
                                ? 0
                                : DecimalOptions.toQuantity("--display-quantity", displayQuantity, scale));
        return stopPrice == null ? order : order.setStopPrice(DecimalOptions.toPrice("--stop-price", stopPrice, scale));
    }
}
