package com.rakestone.simulation.cluster;

import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What one strategy sent and received in one trading day. It survives the strategy's restarts. */
public final class StrategyLog {
    private record RequestKey(int groupId, long clientOrderId) {}

    private final List<TraceRow> requests = new ArrayList<>();
    private final List<EventRow> events = new ArrayList<>();
    private final Map<Integer, List<Event>> sequencedEventsByGroup = new HashMap<>();
    private final Map<RequestKey, TraceRow> unansweredRequests = new LinkedHashMap<>();

    private final Set<Long> discardedIds = new HashSet<>();
    private final Set<Long> duplicatedIds = new HashSet<>();
    private final Map<Long, Long> sendDeadlinesById = new HashMap<>();
    private final Map<Long, TraceRow> firstRequestsById = new HashMap<>();
    private final int tradingDay;

    StrategyLog(int tradingDay) {
        this.tradingDay = tradingDay;
    }

    public static EventRow createRow(long receiveTimeNs, int strategyId, int groupId, Event event) {
        EventRow row = new EventRow();
        row.receiveTimeNs = receiveTimeNs;
        row.strategyId = strategyId;
        row.groupId = groupId;
        row.event.copyFrom(event);
        return row;
    }

    public int getTradingDay() {
        return tradingDay;
    }

    /** Returns the first request with {@code clientOrderId}. */
    public Optional<TraceRow> findRequest(long clientOrderId) {
        return Optional.ofNullable(firstRequestsById.get(clientOrderId));
    }

    public List<TraceRow> getRequests() {
        return requests;
    }

    public List<EventRow> getEvents() {
        return events;
    }

    /** Returns the requests without an answer, in the order in which they were sent. */
    public Collection<TraceRow> getUnansweredRequests() {
        return unansweredRequests.values();
    }

    public long getLastSequence(int groupId) {
        return getSequencedEvents(groupId).size();
    }

    /** Sending an unanswered request again is not recorded, because both sends share one answer. */
    void recordRequest(int groupId, TraceRow request) {
        if (unansweredRequests.putIfAbsent(new RequestKey(groupId, request.clientOrderId), request) == null) {
            requests.add(request);
            firstRequestsById.putIfAbsent(request.clientOrderId, request);
        }
    }

    /** After the day's last event, a request without an answer was not applied. It must not have reached a venue. */
    void discardUnansweredRequests() {
        requests.removeAll(unansweredRequests.values());
        unansweredRequests.keySet().forEach(key -> discardedIds.add(key.clientOrderId()));
        unansweredRequests.clear();
    }

    public boolean isDiscarded(long clientOrderId) {
        return discardedIds.contains(clientOrderId);
    }

    /** Lets {@code clientOrderId} have unsequenced answers after its outcome, with no request pending. */
    void recordDuplicate(long clientOrderId) {
        duplicatedIds.add(clientOrderId);
    }

    public boolean isDuplicated(long clientOrderId) {
        return duplicatedIds.contains(clientOrderId);
    }

    /** Returns the deadline that was first assigned to the ID, because a retry must repeat every field. */
    long assignSendDeadline(long clientOrderId, long deadlineNs) {
        return sendDeadlinesById.computeIfAbsent(clientOrderId, id -> deadlineNs);
    }

    /** Returns false if the event is a replay of one that an earlier instance received. */
    boolean recordEvent(EventRow row) {
        Event event = row.event;
        List<Event> sequencedEvents = getSequencedEvents(row.groupId);
        if (event.sequence > sequencedEvents.size()) {
            sequencedEvents.add(event);
        } else if (event.sequence != 0) {
            requireSameEvent(sequencedEvents.get((int) event.sequence - 1), event);
            return false;
        }
        events.add(row);
        boolean isAnswer = event.isOutcome() || event.type == EventType.ID_CONFLICT;
        if (isAnswer
                && unansweredRequests.remove(new RequestKey(row.groupId, event.clientOrderId)) == null
                && !(event.sequence == 0 && isDuplicated(event.clientOrderId))) {
            throw new AssertionError("DUPLICATE_ANSWER: strategy " + row.strategyId + " received " + event
                    + " with no such request pending");
        }
        return true;
    }

    public List<Event> getSequencedEvents(int groupId) {
        return sequencedEventsByGroup.computeIfAbsent(groupId, id -> new ArrayList<>());
    }

    private static void requireSameEvent(Event original, Event replayed) {
        if (original.journalIndex != replayed.journalIndex
                || original.journalTimeNs != replayed.journalTimeNs
                || !original.toString().equals(replayed.toString())) {
            throw new AssertionError("REPLAY_MISMATCH: %s at index %d was replayed as %s at index %d"
                    .formatted(original, original.journalIndex, replayed, replayed.journalIndex));
        }
    }
}
