package com.rakestone.checker;

import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.Side;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Counts one account's false denials: those where, from the order's intended time until its denial arrived, the
 * firm-wide exposure that the strategies' events show plus the order stayed under 90% of every limit.
 */
final class FalseDenialCounter {
    private static final double JUSTIFYING_SHARE = 0.9;
    private static final long RATE_WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

    private final RunContext run;
    private final LimitSchedule limits;
    private final ExposureTotals totals;
    private final LongArrayFIFOQueue ackTimesNs = new LongArrayFIFOQueue();
    private final Queue<LimitDenial> laterDenials =
            new PriorityQueue<>(Comparator.comparingLong(LimitDenial::intendedTimeNs));

    /** The denials whose orders were in flight at the time of the last change, and that nothing has justified yet. */
    private final List<LimitDenial> openDenials = new ArrayList<>();

    private long lastChangeTimeNs = Long.MIN_VALUE;
    private long falseCount;

    FalseDenialCounter(RunContext run, String account) {
        this.run = run;
        limits = run.getLimits(account);
        totals = ExposureTotals.createOpening(run, account);
    }

    long countFalseDenials(List<LimitDenial> denials, List<StrategyStream> journals) {
        laterDenials.addAll(denials);
        ExposureChange.mergeChanges(journals, ExposureChange.LATEST_TIME_COLUMN, (change, strategyId) -> {
            long timeNs = change.admission.latestTimeNs();
            classifyDenialsBefore(timeNs);
            lastChangeTimeNs = timeNs;
            totals.addChange(change);
            if (change.isAdmission()) {
                ackTimesNs.enqueue(timeNs);
            }
        });
        classifyDenialsBefore(Long.MAX_VALUE);
        return falseCount;
    }

    /** The totals are constant from the last change until {@code timeNs}. */
    private void classifyDenialsBefore(long timeNs) {
        expireAcks(lastChangeTimeNs);
        openDenials.removeIf(this::isJustified);
        while (!laterDenials.isEmpty() && laterDenials.element().intendedTimeNs() < timeNs) {
            LimitDenial denial = laterDenials.remove();
            expireAcks(denial.intendedTimeNs());
            if (!isJustified(denial)) {
                openDenials.add(denial);
            }
        }
        int openCount = openDenials.size();
        openDenials.removeIf(denial -> denial.receiveTimeNs() < timeNs);
        falseCount += openCount - openDenials.size();
    }

    private void expireAcks(long timeNs) {
        while (!ackTimesNs.isEmpty() && ackTimesNs.firstLong() + RATE_WINDOW_NS <= timeNs) {
            ackTimesNs.dequeueLong();
        }
    }

    private boolean isJustified(LimitDenial denial) {
        boolean isBuy = denial.side() == Side.BUY;
        double orderNotional =
                (double) run.computeReservation(denial.symbol(), denial.quantity(), denial.price(), isBuy);
        Scale scale = run.getScale(denial.symbol());
        ExposureTotals.Quantities held = totals.getQuantities(run.names.internName(denial.symbol()));
        long position = isBuy ? held.workingBuys + held.position : held.workingSells - held.position;
        return isNearLimit(
                        denial,
                        ackTimesNs.size() + 1.0,
                        version -> version.limits().maxOrdersPerSecond())
                || isNearLimit(
                        denial,
                        totals.workingNotional + totals.filledNotional + orderNotional,
                        version -> version.limits().maxGrossNotional())
                || isNearLimit(
                        denial,
                        (double) position + denial.quantity(),
                        version -> isBuy
                                ? version.getMaxLongPosition(denial.symbol(), scale)
                                : version.getMaxShortPosition(denial.symbol(), scale));
    }

    private boolean isNearLimit(LimitDenial denial, double amount, ToLongFunction<LimitSchedule.Version> limit) {
        Admission period = new Admission(0, denial.intendedTimeNs(), denial.receiveTimeNs(), 0, 0);
        return amount >= JUSTIFYING_SHARE * limits.getLimit(period, limit);
    }
}
