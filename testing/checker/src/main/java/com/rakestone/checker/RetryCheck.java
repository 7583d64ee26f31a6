package com.rakestone.checker;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Matches one strategy's retries with its unsequenced answers. An answer may overtake the original outcome during a
 * replay, so both are buffered until every event has been read.
 */
final class RetryCheck {
    private final StrategyContext context;
    private final Map<Request, Retries> retriesByOriginal = new LinkedHashMap<>();
    private final Map<Integer, ShedRuns> shedRunsByGroup = new HashMap<>();

    RetryCheck(StrategyContext context) {
        this.context = context;
    }

    static boolean isRetryAnswer(Event event) {
        return event.sequence == 0 && (event.isOutcome() || event.type == EventType.ID_CONFLICT);
    }

    void addRetry(Request original, Request retry, boolean hasSameFields) {
        Retries retries = getRetries(original);
        (hasSameFields ? retries.identical : retries.changed).add(retry);
    }

    void addAnswer(EventRow row) {
        Request original = context.requests().findRequest(row.groupId, row.event.clientOrderId);
        if (original == null) {
            context.addViolation(Check.RETRY, row.event.clientOrderId, row.event + " answers no request in the trace");
            return;
        }
        EventRow answer = new EventRow();
        answer.receiveTimeNs = row.receiveTimeNs;
        answer.event.copyFrom(row.event);
        getRetries(original).answers.add(answer);
    }

    void addSequencedEvent(EventRow row) {
        if (row.event.type == EventType.DENIED) {
            getShedRuns(row.groupId).addDenial(row.event);
        }
    }

    void matchAnswers() {
        retriesByOriginal.forEach(this::matchAnswers);
    }

    /** A surplus answer is legal if it is correct: the client resends a request whose answer it has not yet read. */
    private void matchAnswers(Request original, Retries retries) {
        if (!original.hasOutcome() && isShedDenial(original, retries.answers)) {
            original.setOutcome(retries.answers.remove(0));
        }
        boolean hasChangedRetry = !retries.changed.isEmpty();
        boolean hasSurplusOutcome = false;
        for (EventRow answer : retries.answers) {
            if (answer.event.type == EventType.ID_CONFLICT) {
                if (!hasChangedRetry) {
                    addViolation(original, "ID_CONFLICT was returned, but no retry changed a field");
                }
                assignAnswer(answer, hasChangedRetry ? retries.changed : retries.identical);
            } else {
                if (answer.event.type != original.outcome || answer.event.reason != original.reason) {
                    addViolation(
                            original,
                            "a retry returned " + answer.event + ", but the original outcome is "
                                    + original.describeOutcome());
                }
                hasSurplusOutcome |= !assignAnswer(answer, retries.identical);
            }
        }
        if (hasSurplusOutcome && !retries.changed.isEmpty()) {
            addViolation(original, "a retry with changed fields returned an outcome instead of ID_CONFLICT");
        }
    }

    /** A client denies an order that it sheds, and a cancel or replace of that order, without a sequence. */
    private boolean isShedDenial(Request original, List<EventRow> answers) {
        if (answers.isEmpty()
                || answers.get(0).event.type != EventType.DENIED
                || !getShedRuns(original.groupId).mayCoverDenial(answers.get(0).event)) {
            return false;
        }
        Reason reason = answers.get(0).event.reason;
        return original.action == Action.NEW
                ? reason == Reason.ORDER_TOO_OLD
                : reason == Reason.UNKNOWN_ORDER && original.order != null && !original.order.newRequest.isAcked();
    }

    /** Gives {@code answer} to the oldest unanswered retry, unless that was sent after the answer was received. */
    private boolean assignAnswer(EventRow answer, Queue<Request> unanswered) {
        Request retry = unanswered.peek();
        if (retry == null || (context.run().metadata.commonClock() && retry.intendedTimeNs > answer.receiveTimeNs)) {
            return false;
        }
        unanswered.remove().setOutcome(answer);
        return true;
    }

    private ShedRuns getShedRuns(int groupId) {
        return shedRunsByGroup.computeIfAbsent(groupId, key -> new ShedRuns());
    }

    private Retries getRetries(Request original) {
        return retriesByOriginal.computeIfAbsent(original, key -> new Retries());
    }

    private void addViolation(Request original, String evidence) {
        context.addViolation(Check.RETRY, original.clientOrderId, evidence);
    }

    private static final class Retries {
        final Queue<Request> identical = new ArrayDeque<>(1);
        final Queue<Request> changed = new ArrayDeque<>(1);
        final List<EventRow> answers = new ArrayList<>(1);
    }
}
