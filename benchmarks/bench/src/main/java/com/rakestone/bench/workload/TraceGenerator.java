package com.rakestone.bench.workload;

import com.rakestone.checker.history.RowReader;
import com.rakestone.checker.history.TraceRow;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/** One pass over a generated trace. The trace is open loop: it depends on the seed, never on the gateway's answers. */
final class TraceGenerator implements RowReader<TraceRow> {
    private final RandomGenerator random;
    private final ArrivalProcess arrivals;
    private final Distribution<StrategyModel> strategies;
    private final List<StrategyModel> models = new ArrayList<>();
    private final long endTimeUs;
    private final boolean cancelsAtEnd;
    private final TraceRow row = new TraceRow();

    TraceGenerator(TrafficOptions traffic, Market market) {
        random = new SplittableRandom(traffic.seed());
        arrivals = new ArrivalProcess(traffic.getTotalRate(), traffic.hasMicrobursts(), random);
        endTimeUs = Math.round(traffic.durationSeconds() * 1e6);
        cancelsAtEnd = traffic.cancelsAtEnd();

        OrderModel orders = new OrderModel(market, random);
        double[] shares =
                Market.computeStrategyShares(traffic, market.strategies().size());

        for (int index = 0; index < shares.length; index++) {
            int workingOrderCount = (int) Math.ceil(shares[index] * traffic.workingOrderCount());
            models.add(new StrategyModel(
                    traffic,
                    market.strategies().get(index),
                    workingOrderCount,
                    createIdSupplier(traffic),
                    orders,
                    new OldRetries(traffic, shares[index], random),
                    random));
        }
        strategies = new Distribution<>(models, shares);
    }

    @Override
    public @Nullable TraceRow readRow() {
        while (true) {
            long timeUs = arrivals.nextTimeUs();
            StrategyModel strategy = strategies.sampleValue(random);
            if (timeUs < endTimeUs) {
                strategy.generateRequest(row);
            } else if (!cancelsAtEnd || models.stream().noneMatch(StrategyModel::hasWorkingOrders)) {
                return null;
            } else if (strategy.hasWorkingOrders()) {
                strategy.generateCancel(row);
            } else {
                continue;
            }
            row.timeUs = timeUs;
            return row;
        }
    }

    private LongSupplier createIdSupplier(TrafficOptions traffic) {
        return traffic.hasRandomIds() ? () -> random.nextLong(1, Long.MAX_VALUE) : new MutableLong()::incrementAndGet;
    }
}
