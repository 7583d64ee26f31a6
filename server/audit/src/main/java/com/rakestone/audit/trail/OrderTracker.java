package com.rakestone.audit.trail;

import com.rakestone.audit.trail.TrailRecord.Category;
import com.rakestone.protocol.FixedPoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.agrona.collections.LongHashSet;

/** Selects one order's records from those of its strategy, and measures the risk figures around its outcomes. */
final class OrderTracker {
    private final RiskSource risk;
    private final TrailRecord firstRequest;
    private final OrderHistory history = new OrderHistory(new ArrayList<>(), new ArrayList<>());
    private final LongHashSet requestIds = new LongHashSet();
    private final LongHashSet decidedIds = new LongHashSet();
    private final Map<Long, List<LimitUsage>> usagesByUndecidedId = new HashMap<>();

    /** The takeovers since the order's last record. They become part of the history if another record follows. */
    private final List<TrailRecord> takeovers = new ArrayList<>();

    OrderTracker(RiskSource risk, TrailRecord firstRequest) {
        this.risk = risk;
        this.firstRequest = firstRequest;
        requestIds.add(firstRequest.clientOrderId);
    }

    int getTradingDay() {
        return firstRequest.tradingDay;
    }

    OrderHistory getHistory() {
        return history;
    }

    void addRecord(TrailRecord record) {
        if (record.category == Category.REQUEST) {
            if (record.tradingDay == getTradingDay()
                    && (requestIds.contains(record.clientOrderId) || requestIds.contains(record.origClientOrderId))) {
                addRequest(record);
            }
        } else if (record.category == Category.EVENT) {
            if (requestIds.contains(record.clientOrderId) && record.orderDay == getTradingDay()) {
                addEvent(record);
            }
        } else if (record.isTakeover()) {
            takeovers.add(record);
        }
    }

    private void addRequest(TrailRecord request) {
        appendToHistory(request);
        requestIds.add(request.clientOrderId);
        if (request.isAdmission()) {
            usagesByUndecidedId.put(request.clientOrderId, listUsages(request));
        }
    }

    private void addEvent(TrailRecord event) {
        appendToHistory(event);
        if (event.isOutcome()) {
            decidedIds.add(event.clientOrderId);
            List<LimitUsage> usagesBefore = usagesByUndecidedId.remove(event.clientOrderId);
            if (usagesBefore != null) {
                history.decisions().add(new OrderHistory.RiskDecision(event, usagesBefore, listUsages(event)));
                event.detail = describeDenial(event);
            }
        } else if (event.sequence == 0 && !decidedIds.contains(event.clientOrderId)) {
            // The request reused the ID of another order, whose events do not belong here.
            requestIds.remove(event.clientOrderId);
        }
        if (event.hasHaltReason()) {
            event.detail = risk.describeHalts(event, firstRequest);
        }
    }

    private void appendToHistory(TrailRecord record) {
        history.records().addAll(takeovers);
        takeovers.clear();
        history.records().add(record);
    }

    private List<LimitUsage> listUsages(TrailRecord current) {
        return risk.getUsages(current, firstRequest).listUsages();
    }

    private static String describeDenial(TrailRecord denial) {
        if (!denial.reason.endsWith("_LIMIT")) {
            return denial.detail;
        }
        return "limit %s, used %s, requested %s"
                .formatted(LongStream.of(denial.limitAmount, denial.usedAmount, denial.requestedAmount)
                        .mapToObj(amount -> FixedPoint.formatDecimal(amount, denial.amountDecimals))
                        .toArray());
    }
}
