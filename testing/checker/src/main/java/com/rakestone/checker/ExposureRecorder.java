package com.rakestone.checker;

import com.rakestone.checker.history.Action;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Tracks one strategy's working orders, either in one group's journal or in one venue's ledger, and records a stream of
 * {@link ExposureChange}s for each account.
 */
final class ExposureRecorder {
    private final StrategyContext context;
    private final Long2ObjectOpenHashMap<WorkingOrder> workingOrders = new Long2ObjectOpenHashMap<>();
    private final Map<String, PackedRows> changesByAccount = new HashMap<>();

    ExposureRecorder(StrategyContext context) {
        this.context = context;
    }

    boolean isWorking(Order order) {
        return workingOrders.containsKey(order.getOrderId());
    }

    boolean isReducing(Request request, Order order) {
        WorkingOrder working = workingOrders.get(order.getOrderId());
        return working != null && working.isReducedBy(request);
    }

    void recordAdmission(Request request, Order order, Admission admission, long orderingKey) {
        ExposureChange change = new ExposureChange();
        change.admission = admission;
        WorkingOrder working = workingOrders.get(order.getOrderId());
        if (context.run().hasSelfTradePrevention
                && (request.action == Action.NEW || (working != null && !working.isReducedBy(request)))) {
            change.requestedPrice = toBookPrice(order, request.price);
        }
        if (request.action == Action.NEW) {
            working = new WorkingOrder(request);
            workingOrders.put(order.getOrderId(), working);
            addWorkingAmounts(change, order, working, 1);
        } else if (working != null) {
            addWorkingAmounts(change, order, working, -1);
            working.addReplace(request);
            addWorkingAmounts(change, order, working, 1);
        }
        writeChange(change, order, orderingKey);
    }

    /** Records a report that carries the ID of {@code request}. */
    void recordReport(Request request, Report report, long orderingKey, long timeNs) {
        Order order = request.order;
        if (order == null || report.type() == EventType.ACCEPTED || report.type() == EventType.CANCEL_REJECTED) {
            return;
        }
        ExposureChange change = new ExposureChange();
        change.admission = Admission.ofReport(timeNs);
        long executedQuantity = switch (report.type()) {
            case FILLED -> report.quantity();
            case BUSTED -> -report.quantity();
            default -> 0;
        };
        change.filledNotional = Long.signum(executedQuantity)
                * context.run().computeNotional(order.symbol, report.quantity(), report.price());
        change.position = order.side == Side.BUY ? executedQuantity : -executedQuantity;
        WorkingOrder working = workingOrders.get(order.getOrderId());
        if (working != null) {
            addWorkingAmounts(change, order, working, -1);
            working.applyReport(request, report);
            addWorkingAmounts(change, order, working, 1);
            if (working.isEnded()) {
                workingOrders.remove(order.getOrderId());
            }
        }
        writeChange(change, order, orderingKey);
    }

    void forEachStream(BiConsumer<String, StrategyStream> consumer) {
        changesByAccount.forEach(
                (account, rows) -> consumer.accept(account, new StrategyStream(context.strategyId(), rows)));
    }

    private void addWorkingAmounts(ExposureChange change, Order order, WorkingOrder working, int sign) {
        long quantity = sign * working.getOpenQuantity();
        if (context.run().hasSelfTradePrevention) {
            setRestingPrice(change, order, working, sign);
        }
        if (order.side == Side.BUY) {
            change.workingBuys += quantity;
        } else {
            change.workingSells += quantity;
        }
        change.workingNotional += sign
                * context.run()
                        .computeReservation(
                                order.symbol,
                                working.getOpenQuantity(),
                                working.getHighestPrice(),
                                order.side == Side.BUY && !order.isUnprotected());
    }

    private void setRestingPrice(ExposureChange change, Order order, WorkingOrder working, int sign) {
        change.venueId = context.run().names.internName(order.newRequest.venue);
        if (order.canRest() && !working.isEnded()) {
            long price =
                    toBookPrice(order, order.side == Side.BUY ? working.getHighestPrice() : working.getLowestPrice());
            if (sign < 0) {
                change.oldRestingPrice = price;
            } else {
                change.newRestingPrice = price;
            }
        }
    }

    /** Returns a positive number for a buy, and a negative one for a sell. */
    private long toBookPrice(Order order, long price) {
        return (order.side == Side.BUY ? 1 : -1) * context.run().toPositivePrice(order.symbol, price);
    }

    private void writeChange(ExposureChange change, Order order, long orderingKey) {
        change.orderingKey = orderingKey;
        change.symbolId = context.run().names.internName(order.symbol);
        change.writeTo(
                changesByAccount.computeIfAbsent(order.account, key -> new PackedRows(ExposureChange.COLUMN_COUNT)));
    }
}
