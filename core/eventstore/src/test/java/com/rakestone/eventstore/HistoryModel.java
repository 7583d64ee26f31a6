package com.rakestone.eventstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** A naive model of one trading day, which also generates events and compares a store with itself. */
final class HistoryModel {
    /** Strategy {@code STRATEGY_IDS[i]} uses the i-th {@link IdPattern}. */
    private static final List<Integer> STRATEGY_IDS = List.of(1, 2, 3, 64, 600, 700);

    private static final List<IdPattern> ID_PATTERNS = List.of(IdPattern.values());
    private static final List<EventType> REPORT_TYPES =
            List.of(EventType.ACCEPTED, EventType.FILLED, EventType.CANCELED, EventType.SESSION_DOWN);

    final int tradingDay;
    private final Map<Integer, List<Event>> events = new HashMap<>();
    private final Map<RequestKey, Event> outcomes = new HashMap<>();

    private record RequestKey(int strategyId, long clientOrderId) {}

    HistoryModel(int tradingDay) {
        this.tradingDay = tradingDay;
        STRATEGY_IDS.forEach(strategyId -> events.put(strategyId, new ArrayList<>()));
    }

    HistoryModel copy() {
        HistoryModel copy = new HistoryModel(tradingDay);
        events.forEach((strategyId, list) -> copy.events.get(strategyId).addAll(list));
        copy.outcomes.putAll(outcomes);
        return copy;
    }

    /** Looks up a generated ID as the engine would, then appends its outcome if it is new, or a report. */
    void appendRandomEvent(EventStore store, RandomGenerator random) {
        int patternIndex = random.nextInt(STRATEGY_IDS.size());
        int strategyId = STRATEGY_IDS.get(patternIndex);
        long sequence = events.get(strategyId).size() + 1L;
        RequestKey key =
                new RequestKey(strategyId, ID_PATTERNS.get(patternIndex).generateId(sequence, random));
        assertOutcomeMatches(store, key);
        boolean isOutcome = !outcomes.containsKey(key) && random.nextInt(3) > 0;
        EventType outcomeType = random.nextInt(8) == 0 ? EventType.DENIED : EventType.ACKED;
        Event event = new Event()
                .reset(
                        isOutcome ? outcomeType : REPORT_TYPES.get(random.nextInt(REPORT_TYPES.size())),
                        key.clientOrderId());
        event.sequence = sequence;
        randomizeFields(event, random);
        if (!isOutcome && sequence % 3 == 0) {
            event.venueDetails = new VenueDetails()
                    .setValues(
                            "O" + sequence, "E" + strategyId, event.journalTimeNs, "t".repeat((int) (sequence % 100)))
                    .copy();
        }
        store.append(strategyId, event, computeFingerprint(event));
        events.get(strategyId).add(event);
        if (isOutcome) {
            outcomes.put(key, event);
        }
    }

    void assertEventsMatch(EventStore store) {
        EventReader reader = store.createReader();
        events.forEach((strategyId, expected) -> {
            List<List<Object>> actual = new ArrayList<>();
            int count;
            do {
                count = reader.read(
                        tradingDay, strategyId, actual.size() + 1L, 5, event -> actual.add(listFields(event)));
            } while (count > 0);
            assertThat(actual)
                    .isEqualTo(expected.stream().map(HistoryModel::listFields).toList());
        });
    }

    void assertMatches(EventStore store) {
        assertEventsMatch(store);
        for (RequestKey key : outcomes.keySet()) {
            assertOutcomeMatches(store, key);
            assertOutcomeMatches(store, new RequestKey(key.strategyId(), key.clientOrderId() - 1));
            assertOutcomeMatches(store, new RequestKey(key.strategyId() + 1, key.clientOrderId()));
        }
    }

    private void assertOutcomeMatches(EventStore store, RequestKey key) {
        Event expected = outcomes.get(key);
        Event actual = new Event();
        long fingerprint = store.findOutcome(key.strategyId(), key.clientOrderId(), actual);
        assertThat(fingerprint)
                .as("%s", key)
                .isEqualTo(expected == null ? EventHistory.NOT_FOUND : computeFingerprint(expected));
        if (expected != null) {
            assertThat(listFields(actual)).isEqualTo(listFields(expected));
        }
    }

    private static void randomizeFields(Event event, RandomGenerator random) {
        event.journalIndex = 10 * event.sequence + random.nextInt(10);
        event.journalTimeNs = 50_000 * event.journalIndex;
        if (random.nextInt(4) == 0) {
            event.journalTimeNs = generateAmount(random);
            event.reason = random.nextBoolean() ? Reason.NONE : Reason.TOO_LATE;
            if (event.type == EventType.DENIED) {
                event.isNotional = random.nextBoolean();
                event.limitAmount = generateAmount(random);
                event.usedAmount = generateAmount(random);
                event.requestedAmount = generateAmount(random);
            } else {
                event.quantity = generateAmount(random);
                event.price = generateAmount(random);
                EventRecord.setThirdValue(event, generateAmount(random));
            }
            EventRecord.setVenueIdOrScale(event, random.nextInt(2) * 65_535);
        }
    }

    private static long generateAmount(RandomGenerator random) {
        return switch (random.nextInt(4)) {
            case 0 -> 0;
            case 1 -> random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
            default -> random.nextLong() >> random.nextInt(Long.SIZE);
        };
    }

    private static long computeFingerprint(Event event) {
        return IdHash.mixBits(event.sequence);
    }

    private static List<Object> listFields(Event event) {
        return List.of(
                event.sequence,
                event.journalIndex,
                event.journalTimeNs,
                event.type,
                event.reason,
                event.clientOrderId,
                event.quantity,
                event.price,
                event.executionId,
                event.orderId,
                event.getOrderKey(),
                event.isNotional,
                event.limitAmount,
                event.usedAmount,
                event.requestedAmount,
                event.venueId,
                event.scaleCode,
                String.valueOf(event.venueDetails));
    }
}
