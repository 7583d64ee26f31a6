package com.rakestone.gateway.metrics;

import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.EventType;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.MutableLong;
import org.agrona.concurrent.NanoClock;

/**
 * One session's rejects, and the time from writing a new order until the venue's first report of it. It times one order
 * for each {@link #requestSample}, so the others cost no clock read. Only the session's venue stage uses it.
 */
public final class SessionTraffic {
    private static final long[] UPPER_BOUNDS_US = {
        100, 200, 500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 100_000, 250_000, 1_000_000
    };

    /** An order without a report counts with this time, and frees the sample for another. */
    private static final long REPORT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    public enum Reject {
        ORDER,
        CANCEL,
        REPLACE,
        /** A message that the venue has refused without an order's report. */
        MESSAGE
    }

    public record Totals(int sessionId, String venue, LatencyHistogram roundTrips, Map<Reject, Long> rejectCounts) {}

    private final NanoClock clock;
    private final LatencyBuckets roundTrips = new LatencyBuckets(UPPER_BOUNDS_US);
    private final Map<Reject, MutableLong> rejectCounts = new EnumMap<>(Reject.class);
    private boolean isSampleDue = true;

    /** 0 while no order is being timed. */
    private long timedOrderId;

    private int timedStrategyId;
    private long writeTimeNs;

    public SessionTraffic(NanoClock clock) {
        this.clock = clock;
        EnumSet.allOf(Reject.class).forEach(kind -> rejectCounts.put(kind, new MutableLong()));
    }

    public void requestSample(long nowNs) {
        if (timedOrderId != 0 && nowNs - writeTimeNs > REPORT_TIMEOUT_NS) {
            roundTrips.addLatency(REPORT_TIMEOUT_NS, 1);
            timedOrderId = 0;
        }
        isSampleDue = timedOrderId == 0;
    }

    public boolean isSampleDue() {
        return isSampleDue;
    }

    public void startSample(int strategyId, long clientOrderId) {
        isSampleDue = false;
        timedStrategyId = strategyId;
        timedOrderId = clientOrderId;
        writeTimeNs = clock.nanoTime();
    }

    /** The time until the next connection is no round trip. */
    public void discardSample() {
        timedOrderId = 0;
    }

    /** Ends the sample, if the venue has named its order. */
    public void recordAnswer(int strategyId, long clientOrderId) {
        if (clientOrderId == timedOrderId && timedOrderId != 0 && strategyId == timedStrategyId) {
            roundTrips.addLatency(clock.nanoTime() - writeTimeNs, 1);
            timedOrderId = 0;
        }
    }

    /** A resent message is ignored. */
    public void recordMessage(InboundMessage message) {
        if (message.isPossibleDuplicate) {
            return;
        }
        recordAnswer(message.strategyId, message.clientOrderId);
        switch (message.type) {
            case REJECTED, DUPLICATE_ORDER -> countReject(Reject.ORDER);
            case CANCEL_REJECTED -> countReject(Reject.CANCEL);
            case REPLACE_REJECTED -> countReject(Reject.REPLACE);
            case MESSAGE_REJECT -> countReject(Reject.MESSAGE);
            default -> {}
        }
    }

    public void recordReport(EventType type) {
        switch (type) {
            case REJECTED -> countReject(Reject.ORDER);
            case CANCEL_REJECTED -> countReject(Reject.CANCEL);
            case REPLACE_REJECTED -> countReject(Reject.REPLACE);
            default -> {}
        }
    }

    public Totals copyTotals(int sessionId, String venue) {
        Map<Reject, Long> counts = new EnumMap<>(Reject.class);
        rejectCounts.forEach((kind, count) -> counts.put(kind, count.get()));
        return new Totals(sessionId, venue, roundTrips.copyHistogram(), counts);
    }

    public void countReject(Reject kind) {
        Objects.requireNonNull(rejectCounts.get(kind)).increment();
    }
}
