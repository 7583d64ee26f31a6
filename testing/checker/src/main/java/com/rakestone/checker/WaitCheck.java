package com.rakestone.checker;

import static com.rakestone.checker.history.Exemption.MAX_WAIT_NS;
import static com.rakestone.checker.result.RequestTiming.NO_TIME;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.Exemption;
import com.rakestone.checker.result.Check;
import com.rakestone.checker.result.RequestTiming;
import com.rakestone.protocol.sbe.Reason;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Computes the wait of each request of one strategy, checks it, and passes it to the {@link TimingListener}. */
final class WaitCheck {
    private final StrategyContext context;
    private final RunContext run;
    private final RequestTiming timing = new RequestTiming();

    private final List<Request> requests;

    /** For each group, the result of the last search for an acked order. Searches only move forward. */
    private final Map<Integer, Integer> ackedOrderIndexByGroup = new HashMap<>();

    /** {@code requests} are in the order of the trace. */
    WaitCheck(StrategyContext context, List<Request> requests) {
        this.requests = requests;
        this.context = context;
        run = context.run();
    }

    /** Returns the wait in nanoseconds. Call it after every event and ledger row, with ascending indexes. */
    long checkWait(int index) {
        Request request = requests.get(index);
        timing.groupId = request.groupId;
        timing.clientOrderId = request.clientOrderId;
        timing.isNewOrder = request.action == Action.NEW;
        timing.isRetry = request.isRetry;
        timing.intendedTimeNs = request.intendedTimeNs;
        timing.arrivalTimeNs = run.hasArrivalTimes ? request.deliveryTimeNs : NO_TIME;
        timing.outcomeTimeNs = request.outcomeTimeNs;
        timing.waitEndTimeNs = !request.isRetry && request.reason == Reason.ORDER_TOO_OLD
                ? Math.max(request.outcomeTimeNs, findServiceResumptionTimeNs(index))
                : getWaitEndTimeNs(request);
        context.timingListener().onRequest(timing);
        if (!request.hasOutcome()) {
            addViolation(Check.UNANSWERED, request, "has no answer");
        } else if (run.hasArrivalTimes && timing.getWaitNs() > MAX_WAIT_NS && !isExempt(request)) {
            addViolation(
                    Check.WAIT,
                    request,
                    "waited " + timing.getWaitNs() / 1e6 + " ms; its outcome is " + request.describeOutcome());
        }
        return timing.getWaitNs();
    }

    /** Returns when the wait of the next new order that the same group acked ends, or the end of the run. */
    private long findServiceResumptionTimeNs(int deniedIndex) {
        int groupId = requests.get(deniedIndex).groupId;
        int index = Math.max(deniedIndex, ackedOrderIndexByGroup.getOrDefault(groupId, 0));
        while (index < requests.size() && !isAckedOrder(requests.get(index), groupId)) {
            index++;
        }
        ackedOrderIndexByGroup.put(groupId, index);
        return index < requests.size() ? getWaitEndTimeNs(requests.get(index)) : run.endTimeNs;
    }

    private static boolean isAckedOrder(Request request, int groupId) {
        return request.groupId == groupId && request.action == Action.NEW && !request.isRetry && request.isAcked();
    }

    private long getWaitEndTimeNs(Request request) {
        if (!request.hasOutcome() || isRefused(request)) {
            return run.endTimeNs;
        }
        if (request.isRetry || !request.isAcked() || request.action == Action.CANCEL_ALL) {
            return request.outcomeTimeNs;
        }
        if (request.deliveryTimeNs != NO_TIME) {
            return request.deliveryTimeNs;
        }
        if (request.unsentTimeNs != NO_TIME) {
            return request.unsentTimeNs;
        }
        Order order = request.order;
        return order != null && order.isCanceled()
                ? Math.max(order.canceledTimeNs, request.outcomeTimeNs)
                : run.endTimeNs;
    }

    /** These denials mean that the gateway gave no service. */
    private static boolean isRefused(Request request) {
        return !request.isRetry
                && (request.reason == Reason.SESSION_DOWN
                        || request.reason == Reason.CAPACITY
                        || request.reason == Reason.ORDER_TOO_OLD);
    }

    /** An exemption that starts before the request's deadline moves the deadline to one second after its end. */
    private boolean isExempt(Request request) {
        long deadlineNs = request.intendedTimeNs + MAX_WAIT_NS;
        for (Exemption exemption : run.exemptions) {
            long recoveryTimeNs = Math.min(exemption.endTimeNs(), run.endTimeNs) + MAX_WAIT_NS;
            boolean coversRequest = exemption.coversStrategy(context.strategyId())
                    && (exemption.venue().isEmpty() || exemption.venue().equals(request.venue));
            if (coversRequest && exemption.startTimeNs() <= deadlineNs && request.intendedTimeNs <= recoveryTimeNs) {
                if (isRefused(request) && exemption.startTimeNs() <= request.outcomeTimeNs) {
                    return true;
                }
                deadlineNs = Math.max(deadlineNs, recoveryTimeNs);
            }
        }
        return timing.waitEndTimeNs <= deadlineNs;
    }

    private void addViolation(Check check, Request request, String problem) {
        long timeUs = TimeUnit.NANOSECONDS.toMicros(request.intendedTimeNs - run.metadata.startTimeNs());
        context.addViolation(
                check,
                request.clientOrderId,
                (request.isRetry ? "retry of " : "") + request.action + " for " + request.venue + " at time_us="
                        + timeUs + " " + problem);
    }
}
