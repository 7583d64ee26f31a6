package com.rakestone.engine;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import java.util.HashMap;
import java.util.Map;

/** An {@link EventHistory} on the heap, which also checks that sequences are dense and outcomes unique. */
final class MemoryHistory implements EventHistory {
    private record RequestKey(int strategyId, long clientOrderId) {}

    private record StoredOutcome(Event event, long fingerprint) {}

    private final Map<RequestKey, StoredOutcome> outcomes = new HashMap<>();
    private final Map<Integer, Long> lastSequences = new HashMap<>();
    int lookupCount;

    /** Set for a journal that reuses IDs, as no correct primary does. */
    boolean allowsReusedIds;

    @Override
    public void append(int strategyId, Event event, long fingerprint) {
        if (lastSequences.merge(strategyId, 1L, Long::sum) != event.sequence) {
            throw new AssertionError("sequence gap for strategy " + strategyId + " at " + event);
        }
        if (event.isOutcome()
                && outcomes.put(
                                new RequestKey(strategyId, event.clientOrderId),
                                new StoredOutcome(event.copy(), fingerprint))
                        != null
                && !allowsReusedIds) {
            throw new AssertionError("second outcome for strategy " + strategyId + ": " + event);
        }
    }

    @Override
    public long findOutcome(int strategyId, long clientOrderId, Event outcome) {
        lookupCount++;
        StoredOutcome stored = outcomes.get(new RequestKey(strategyId, clientOrderId));
        if (stored == null) {
            return NOT_FOUND;
        }
        outcome.copyFrom(stored.event());
        return stored.fingerprint();
    }

    @Override
    public void startDay(int tradingDay) {
        outcomes.clear();
        lastSequences.clear();
    }

    MemoryHistory copy() {
        MemoryHistory copy = new MemoryHistory();
        copy.outcomes.putAll(outcomes);
        copy.lastSequences.putAll(lastSequences);
        return copy;
    }
}
