package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.SECOND_NS;

import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The risk rules for account MAIN, with every total recomputed from lists of orders, executions and admissions. */
final class NaiveRiskModel {
    static final class ModelOrder {
        final TestOrder original;

        /** The live version, then the pending replaces. */
        final List<TestOrder> versions = new ArrayList<>();

        final List<Long> chainIds = new ArrayList<>();
        long filledQuantity;
        long highestBandTop;
        boolean isOpen = true;
        boolean isCancelPending;

        ModelOrder(TestOrder original, long bandTop) {
            this.original = original;
            highestBandTop = bandTop;
            chainIds.add(original.id());
        }

        long getLiveQuantity() {
            return isOpen ? versions.get(0).quantity() - filledQuantity : 0;
        }

        long getReservedQuantity() {
            return isOpen
                    ? Math.max(
                            0,
                            versions.stream()
                                            .mapToLong(TestOrder::quantity)
                                            .max()
                                            .orElse(0)
                                    - filledQuantity)
                    : 0;
        }

        long getReservedNotional() {
            long limitPrice =
                    versions.stream().mapToLong(TestOrder::price).max().orElse(0);
            return getReservedQuantity() * (original.side() == Side.SELL ? highestBandTop : limitPrice);
        }
    }

    record Execution(TestOrder order, long quantity, long price) {}

    final List<ModelOrder> orders = new ArrayList<>();
    final List<Execution> executions = new ArrayList<>();
    final Map<LimitType, Long> limits = new EnumMap<>(LimitType.class);
    private final List<Long> admissionTimesNs = new ArrayList<>();
    private long referencePrice = 20;

    void moveReferencePrice(long price) {
        referencePrice = price;
        orders.forEach(order -> order.highestBandTop = Math.max(order.highestBandTop, getBandTop()));
    }

    Reason submitOrder(TestOrder request, long timeNs) {
        ModelOrder order = new ModelOrder(request, getBandTop());
        orders.add(order);
        Reason reason = addVersion(order, request, timeNs);
        order.isOpen = reason == Reason.NONE;
        return reason;
    }

    Reason cancelOrder(ModelOrder order) {
        Reason reason = checkTarget(order);
        order.isCancelPending = true;
        return reason;
    }

    Reason replaceOrder(ModelOrder order, TestOrder version, long timeNs) {
        order.chainIds.add(version.id());
        if (checkTarget(order) != Reason.NONE) {
            return checkTarget(order);
        }
        return addVersion(order, version, timeNs);
    }

    void finishExhaustedOrders() {
        orders.forEach(order -> order.isOpen = order.getReservedQuantity() > 0);
    }

    long getWorkingNotional() {
        return orders.stream().mapToLong(ModelOrder::getReservedNotional).sum();
    }

    long getFilledNotional() {
        return executions.stream()
                .mapToLong(execution -> execution.quantity() * execution.price())
                .sum();
    }

    long getOpenNotional() {
        return Stream.of("XYZ", "ABC")
                .mapToLong(symbol -> getBandTop()
                        * Math.max(getPositionUsage(symbol, Side.BUY), getPositionUsage(symbol, Side.SELL)))
                .sum();
    }

    boolean isOverLimit() {
        return getWorkingNotional() + getFilledNotional() > limits.get(LimitType.MAX_GROSS_NOTIONAL)
                || getOpenNotional() > limits.get(LimitType.MAX_OPEN_NOTIONAL)
                || Stream.of("XYZ", "ABC")
                        .anyMatch(symbol -> Stream.of(Side.BUY, Side.SELL)
                                .anyMatch(side -> getPositionUsage(symbol, side) > getPositionLimit(side)));
    }

    /** Adds the version tentatively, and removes it again if a total rose above its limit. */
    private Reason addVersion(ModelOrder order, TestOrder version, long timeNs) {
        TestOrder newest = order.versions.isEmpty() ? version : order.versions.get(order.versions.size() - 1);
        boolean isReducing = version.price() == newest.price() && version.quantity() < newest.quantity();
        if (version.quantity() <= order.filledQuantity
                || (!isReducing && Math.abs(version.price() - referencePrice) > referencePrice / 2)) {
            return Reason.INVALID_ORDER;
        }
        if (!isReducing
                && (version.quantity() > limits.get(LimitType.MAX_ORDER_QUANTITY)
                        || version.quantity() * version.price() > limits.get(LimitType.MAX_ORDER_NOTIONAL))) {
            return Reason.ORDER_LIMIT;
        }
        if (!isReducing && limits.get(LimitType.PREVENT_SELF_TRADES) == 1 && crossesOwnOrder(version)) {
            return Reason.SELF_TRADE;
        }
        long maxUsage = Math.max(getPositionUsage(version.symbol(), version.side()), getPositionLimit(version.side()));
        long maxWorking =
                Math.max(getWorkingNotional(), limits.get(LimitType.MAX_GROSS_NOTIONAL) - getFilledNotional());
        long maxReducingUsage = Math.max(getPositionUsage(version.symbol(), version.side()), 0);
        order.versions.add(version);
        long usage = getPositionUsage(version.symbol(), version.side());
        Reason reason;
        if (usage > maxReducingUsage && limits.get(LimitType.REDUCE_ONLY) == 1) {
            reason = Reason.REDUCE_ONLY;
        } else if (usage > maxReducingUsage && getOpenNotional() > limits.get(LimitType.MAX_OPEN_NOTIONAL)) {
            reason = Reason.OPEN_NOTIONAL_LIMIT;
        } else if (usage > maxUsage) {
            reason = Reason.POSITION_LIMIT;
        } else {
            reason = getWorkingNotional() > maxWorking ? Reason.NOTIONAL_LIMIT : checkRate(timeNs);
        }
        if (reason == Reason.NONE) {
            admissionTimesNs.add(timeNs);
        } else {
            order.versions.remove(version);
        }
        return reason;
    }

    private boolean crossesOwnOrder(TestOrder request) {
        return orders.stream()
                .filter(order -> order.isOpen)
                .flatMap(order -> order.versions.stream())
                .filter(other -> other.side() != request.side()
                        && other.venueId() == request.venueId()
                        && other.symbol().equals(request.symbol()))
                .anyMatch(other -> request.side() == Side.BUY
                        ? request.price() >= other.price()
                        : request.price() <= other.price());
    }

    private Reason checkRate(long timeNs) {
        long admissionCount = admissionTimesNs.stream()
                .filter(admittedNs -> timeNs - admittedNs < SECOND_NS)
                .count();
        return admissionCount < limits.get(LimitType.MAX_ORDERS_PER_SECOND) ? Reason.NONE : Reason.RATE_LIMIT;
    }

    private static Reason checkTarget(ModelOrder order) {
        if (!order.isOpen) {
            return Reason.UNKNOWN_ORDER;
        }
        return order.isCancelPending ? Reason.CANCEL_PENDING : Reason.NONE;
    }

    private long getPositionUsage(String symbol, Side side) {
        return executions.stream()
                        .filter(execution -> execution.order().symbol().equals(symbol))
                        .mapToLong(execution ->
                                execution.order().side() == side ? execution.quantity() : -execution.quantity())
                        .sum()
                + orders.stream()
                        .filter(order -> order.original.symbol().equals(symbol) && order.original.side() == side)
                        .mapToLong(ModelOrder::getReservedQuantity)
                        .sum();
    }

    private long getPositionLimit(Side side) {
        return limits.get(side == Side.BUY ? LimitType.MAX_LONG_POSITION : LimitType.MAX_SHORT_POSITION);
    }

    private long getBandTop() {
        return referencePrice + referencePrice / 2;
    }
}
