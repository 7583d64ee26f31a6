package com.rakestone.gateway.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.EventStoreContext;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderEventSearchTest {
    private static final int DAY = 20270108;

    private final MemoryDisk disk = new MemoryDisk();
    private final CachedNanoClock clock = new CachedNanoClock();
    private final EventStore store =
            EventStore.openEmpty(new EventStoreContext(disk, disk::delete, clock, EventStoreOptions.small()));
    private final List<Long> expectedSequences = new ArrayList<>();
    private long lastSequence;
    private long nextOtherId = 1000;

    OrderEventSearchTest() {
        store.startDay(DAY);
    }

    /** Before version 3, an ack does not name its order. */
    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "1, false", "2, false"})
    void anyIdOfTheChainFindsEveryEvent(long clientOrderId, boolean namesOrder) {
        appendOtherOrders(500);
        appendOwnEvent(createEvent(EventType.ACKED, 1, 0));
        appendOwnEvent(createEvent(EventType.ACCEPTED, 1, 0));
        appendOwnEvent(createEvent(EventType.ACKED, 2, namesOrder ? 1 : 0));
        appendOwnEvent(createEvent(EventType.REPLACED, 2, 1));
        appendEvent(createEvent(EventType.DENIED, 3, 0));
        appendEvent(new Event().reset(EventType.FILLED, -2, Reason.PREVIOUS_DAY));
        appendOwnEvent(new Event().reset(EventType.FILLED, -2, Reason.CORRECTION));
        appendOwnEvent(createEvent(EventType.CANCELED, 2, 0));
        appendOwnEvent(createEvent(EventType.BUSTED, 1, 0));

        assertThat(listResults(createSearch(clientOrderId, false))).isEqualTo(expectedSequences);
        assertThat(listResults(createSearch(3, false))).hasSize(1);
        assertThat(listResults(createSearch(4, false))).isEmpty();
    }

    @Test
    void scanStartsAtTheOutcomeAndEndsAtTheLogon() {
        appendOtherOrders(2000);
        appendOwnEvent(createEvent(EventType.ACKED, 1, 0));
        OrderEventSearch search = createSearch(1, false);
        search.runStep();
        assertThat(search.getRemainingCount()).isEqualTo(lastSequence - expectedSequences.get(0) + 1);
        appendEvent(createEvent(EventType.ACCEPTED, 1, 0));

        assertThat(listResults(search)).isEqualTo(expectedSequences);
    }

    @Test
    void fillOfALostOrderPrecedesTheDenialOfItsRetry() {
        appendOwnEvent(createEvent(EventType.FILLED, 1, 0));
        appendOwnEvent(createEvent(EventType.DENIED, 1, 0));

        assertThat(listResults(createSearch(1, true))).isEqualTo(expectedSequences);
    }

    @Test
    void searchOfAReleasedDayDoesNotComplete() {
        appendOwnEvent(createEvent(EventType.ACKED, 1, 0));
        OrderEventSearch search = createSearch(1, false);
        store.startDay(DAY + 1);
        search.runStep();
        search.runStep();

        assertThat(search.isDayReleased()).isTrue();
        assertThat(search.isComplete()).isFalse();
    }

    private OrderEventSearch createSearch(long clientOrderId, boolean isRestored) {
        return new OrderEventSearch(store, DAY, 1, clientOrderId, lastSequence, isRestored);
    }

    private static List<Long> listResults(OrderEventSearch search) {
        while (!search.isComplete() && !search.isDayReleased()) {
            search.runStep();
        }
        return Stream.iterate(search.findNextSequence(0), sequence -> sequence != 0, search::findNextSequence)
                .toList();
    }

    private static Event createEvent(EventType type, long clientOrderId, long orderId) {
        Event event = new Event().reset(type, clientOrderId);
        event.orderId = orderId;
        if (type == EventType.REPLACED) {
            event.quantity = 300;
            event.price = 1_000_000;
        } else if (orderId != 0) {
            event.replaceQuantity = 300;
        }
        return event;
    }

    /** Other pages follow it. */
    private void appendOwnEvent(Event event) {
        appendEvent(event);
        expectedSequences.add(lastSequence);
        appendOtherOrders(100);
    }

    private void appendOtherOrders(int count) {
        for (int index = 0; index < count; index++) {
            appendEvent(createEvent(EventType.ACKED, nextOtherId++, 0));
        }
    }

    private void appendEvent(Event event) {
        event.sequence = ++lastSequence;
        store.append(1, event, 1);
        clock.advance(1_000_000);
        store.getAgent().doWork();
    }
}
