package com.rakestone.checker;

import com.rakestone.checker.result.Check;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.Side;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks an acked new order or replace against the rules for a single order. */
final class OrderLimitCheck {
    private OrderLimitCheck() {}

    static void checkAck(StrategyContext context, Request request, Order order, Admission ack, boolean isReducing) {
        String problem = findProblem(context.run(), request, order, ack, isReducing);
        if (problem != null) {
            Scale scale = context.run().getScale(order.symbol);
            context.addViolation(
                    Check.ORDER_LIMIT,
                    request.clientOrderId,
                    request.action + " " + order.account + " " + order.symbol + " quantity="
                            + scale.formatQuantity(request.quantity) + " price=" + scale.formatPrice(request.price)
                            + " was acked, but " + problem);
        }
    }

    private static @Nullable String findProblem(
            RunContext run, Request request, Order order, Admission ack, boolean isReducing) {
        SymbolRules symbol = run.findSymbol(order.symbol);
        if (symbol == null) {
            return "the symbol is unknown";
        }
        if (!(order.hasProtectionPrice()
                ? Stream.of(symbol, run.findRaisedSymbol(order.symbol))
                        .anyMatch(rules -> rules != null
                                && rules.isValidProtectedOrder(request.quantity, request.price, order.side == Side.BUY))
                : symbol.isValidOrder(request.quantity, request.price))) {
            return "it is not valid for " + symbol;
        }
        if (isReducing) {
            return null;
        }
        LimitSchedule limits = run.getLimits(order.account);
        long maxQuantity = limits.getLimit(ack, version -> version.limits().maxOrderQuantity());
        if (maxQuantity == LimitSchedule.UNDEFINED) {
            return "the account has no limits";
        }
        if (request.quantity > symbol.rules().scale().fromWholeQuantity(maxQuantity)) {
            return "max_order_quantity is " + maxQuantity;
        }
        long maxNotional = limits.getLimit(ack, version -> version.limits().maxOrderNotional());

        long unitValue = order.hasProtectionPrice() ? symbol.getBandTopValue() : symbol.toUnitValue(request.price);
        return symbol.computeNotional(request.quantity, unitValue) > maxNotional
                ? "max_order_notional is " + Prices.format(maxNotional)
                : null;
    }
}
