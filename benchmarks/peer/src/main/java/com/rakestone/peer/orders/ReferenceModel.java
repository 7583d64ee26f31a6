package com.rakestone.peer.orders;

import com.rakestone.checker.history.Action;
import com.rakestone.protocol.reference.AccountLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongHashSet;

/** Derives each expected answer from the events before it. It shares no logic with {@link OrderEngine}. */
final class ReferenceModel {
    private final List<AccountLimits> accounts;
    private final LongHashSet answeredKeys = new LongHashSet();
    private final Map<Long, Message> openOrders = new HashMap<>();
    private final Map<Total, Long> totals = new HashMap<>();

    ReferenceModel(List<AccountLimits> accounts) {
        this.accounts = accounts;
    }

    Status computeAnswer(Message request) {
        if (answeredKeys.contains(request.getOrderKey())) {
            return Status.DUPLICATE;
        }
        boolean hasTarget = openOrders.containsKey(request.getTargetKey());
        return switch (request.action) {
            case NEW -> checkLimits(request);
            case REPLACE -> hasTarget ? checkLimits(request) : Status.UNKNOWN_ORDER;
            case CANCEL, CANCEL_ALL -> hasTarget ? Status.ACKED : Status.UNKNOWN_ORDER;
        };
    }

    /** Applies an answer or a report, and may retain {@code event}. */
    void applyEvent(Message event) {
        answeredKeys.add(event.getOrderKey());
        switch (event.status) {
            case ACKED -> {
                if (event.action != Action.CANCEL) {
                    openOrders.put(event.getOrderKey(), event);
                    addWorkingOrder(event, 1);
                    addAmount(Kind.ORDER_COUNT, event, 1);
                }
            }
            case ACCEPTED -> removeOrder(event.getTargetKey());
            case EXPIRED, REJECTED -> removeOrder(event.getOrderKey());
            case FILLED -> {
                removeOrder(event.getOrderKey());
                addAmount(Kind.POSITION, event, event.isBuy ? event.quantity : -event.quantity);
                addAmount(Kind.NOTIONAL, event, event.getNotional());
            }
            default -> {}
        }
    }

    private Status checkLimits(Message order) {
        AccountLimits limits = accounts.get(order.accountIndex);
        long position = getAmount(Kind.POSITION, order);
        long availableQuantity = order.isBuy
                ? limits.maxLongPosition() - position - getAmount(Kind.WORKING_BUYS, order)
                : limits.maxShortPosition() + position - getAmount(Kind.WORKING_SELLS, order);
        if (order.quantity > limits.maxOrderQuantity() || order.getNotional() > limits.maxOrderNotional()) {
            return Status.ORDER_LIMIT;
        }
        if (order.quantity > availableQuantity) {
            return Status.POSITION_LIMIT;
        }
        if (order.getNotional() > limits.maxGrossNotional() - getAmount(Kind.NOTIONAL, order)) {
            return Status.NOTIONAL_LIMIT;
        }
        return getAmount(Kind.ORDER_COUNT, order) < limits.maxOrdersPerSecond() ? Status.ACKED : Status.RATE_LIMIT;
    }

    private void removeOrder(long key) {
        Message order = openOrders.remove(key);
        if (order != null) {
            addWorkingOrder(order, -1);
        }
    }

    private void addWorkingOrder(Message order, long sign) {
        addAmount(order.isBuy ? Kind.WORKING_BUYS : Kind.WORKING_SELLS, order, sign * order.quantity);
        addAmount(Kind.NOTIONAL, order, sign * order.getNotional());
    }

    private void addAmount(Kind kind, Message order, long amount) {
        totals.merge(selectTotal(kind, order), amount, Long::sum);
    }

    private long getAmount(Kind kind, Message order) {
        return totals.getOrDefault(selectTotal(kind, order), 0L);
    }

    private Total selectTotal(Kind kind, Message order) {
        long scope = switch (kind) {
            case NOTIONAL -> 0;
            case ORDER_COUNT -> order.logTimeSeconds;
            case POSITION, WORKING_BUYS, WORKING_SELLS -> order.symbolIndex;
        };
        return new Total(kind, scope * accounts.size() + order.accountIndex);
    }

    private enum Kind {
        NOTIONAL,
        ORDER_COUNT,
        POSITION,
        WORKING_BUYS,
        WORKING_SELLS
    }

    private record Total(Kind kind, long scopeAndAccount) {}
}
