package com.rakestone.bench.workload;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Generates one strategy's requests. It cancels more often above its target, so its working orders stay bounded. */
final class StrategyModel {
    private static final double RETRY_PROBABILITY = 0.002;
    private static final double CANCEL_PROBABILITY_BELOW_TARGET = 0.15;
    private static final double CANCEL_PROBABILITY_ABOVE_TARGET = 0.5;

    /** How often a cancel or replace targets the newest order, which may not have been acknowledged yet. */
    private static final double NEWEST_TARGET_PROBABILITY = 0.1;

    private final TrafficOptions traffic;
    private final int strategyId;
    private final Distribution<String> accounts;
    private final int targetWorkingOrderCount;
    private final LongSupplier idSupplier;
    private final OrderModel orders;
    private final OldRetries oldRetries;
    private final RandomGenerator random;

    /** The latest version of each DAY order that has not been canceled. */
    private final List<TraceRow> workingOrders = new ArrayList<>();

    /** The request that the next retry repeats: the one that followed the previous retry. */
    private @Nullable TraceRow retryCandidate;

    StrategyModel(
            TrafficOptions traffic,
            Market.Strategy strategy,
            int targetWorkingOrderCount,
            LongSupplier idSupplier,
            OrderModel orders,
            OldRetries oldRetries,
            RandomGenerator random) {
        this.traffic = traffic;
        this.targetWorkingOrderCount = targetWorkingOrderCount;
        this.idSupplier = idSupplier;
        this.orders = orders;
        this.oldRetries = oldRetries;
        this.random = random;
        strategyId = strategy.id();
        accounts = new Distribution<>(
                List.copyOf(strategy.accountShares().keySet()),
                strategy.accountShares().values().stream()
                        .mapToDouble(Double::doubleValue)
                        .toArray());
    }

    /** Sets every field of {@code row} except its time. */
    void generateRequest(TraceRow row) {
        if (oldRetries.tryDrawRetry(row)) {
            return;
        }
        if (retryCandidate != null && random.nextDouble() < RETRY_PROBABILITY) {
            row.copyFrom(retryCandidate);
            retryCandidate = null;
            return;
        }
        double replaceProbability = traffic.replacePercent() / 100;
        double cancelProbability = traffic.scaleCancelShare(
                workingOrders.size() > targetWorkingOrderCount
                        ? CANCEL_PROBABILITY_ABOVE_TARGET
                        : CANCEL_PROBABILITY_BELOW_TARGET);
        double draw = workingOrders.isEmpty() ? 1 : random.nextDouble();
        if (draw < replaceProbability) {
            generateReplace(row);
        } else if (draw < replaceProbability + cancelProbability) {
            generateCancel(row);
        } else {
            generateNewOrder(row);
        }
        oldRetries.offerRequest(row);
        if (retryCandidate == null) {
            retryCandidate = new TraceRow().copyFrom(row);
        }
    }

    private void generateNewOrder(TraceRow row) {
        row.strategyId = strategyId;
        row.action = Action.NEW;
        row.clientOrderId = idSupplier.getAsLong();
        row.origClientOrderId = 0;
        row.account = accounts.sampleValue(random);
        orders.drawNewOrder(row);
        if (row.timeInForce == TimeInForce.DAY) {
            workingOrders.add(new TraceRow().copyFrom(row));
        }
    }

    private void generateReplace(TraceRow row) {
        TraceRow order = workingOrders.get(selectTarget(row, Action.REPLACE));
        orders.drawReplacement(row);
        order.copyFrom(row);
    }

    boolean hasWorkingOrders() {
        return !workingOrders.isEmpty();
    }

    void generateCancel(TraceRow row) {
        Collections.swap(workingOrders, selectTarget(row, Action.CANCEL), workingOrders.size() - 1);
        workingOrders.remove(workingOrders.size() - 1);
    }

    /** Makes {@code row} a request for a working order, and returns the order's index. */
    private int selectTarget(TraceRow row, Action action) {
        int orderCount = workingOrders.size();
        int index = random.nextDouble() < NEWEST_TARGET_PROBABILITY ? orderCount - 1 : random.nextInt(orderCount);
        row.copyFrom(workingOrders.get(index));
        row.action = action;
        row.origClientOrderId = row.clientOrderId;
        row.clientOrderId = idSupplier.getAsLong();
        return index;
    }
}
