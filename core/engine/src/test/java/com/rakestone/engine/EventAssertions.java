package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;

final class EventAssertions {
    private EventAssertions() {}

    static void assertAcked(Event outcome) {
        assertThat(outcome.type).as("%s", outcome).isEqualTo(EventType.ACKED);
    }

    static void assertDenied(Event outcome, Reason reason) {
        assertThat(outcome.type).as("%s", outcome).isEqualTo(EventType.DENIED);
        assertThat(outcome.reason).isEqualTo(reason);
    }

    static void assertDenied(Event outcome, Reason reason, long limit, long used, long requested) {
        assertDenied(outcome, reason);
        assertThat(List.of(outcome.limitAmount, outcome.usedAmount, outcome.requestedAmount))
                .containsExactly(limit, used, requested);
    }

    /** Each expected event is its type, its client order ID and, unless that is NONE, its reason. */
    static void assertEvents(List<Event> events, String... expected) {
        assertThat(events)
                .map(event -> event.type + " " + event.clientOrderId
                        + (event.reason == Reason.NONE ? "" : " " + event.reason))
                .containsExactly(expected);
    }
}
