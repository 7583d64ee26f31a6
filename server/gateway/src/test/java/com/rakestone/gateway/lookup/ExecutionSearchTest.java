package com.rakestone.gateway.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.ExecutionLookup;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.EventStoreContext;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionLookupEntryDecoder;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import com.rakestone.protocol.sbe.ImportLookupEntryDecoder;
import com.rakestone.protocol.sbe.ImportLookupEntryEncoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Order 1 of strategy 2 fills 40, is replaced as 2, and has its fill corrected to 30. Many pages follow each event. */
@ParameterizedClass
@ValueSource(longs = {0, 2007, Long.MAX_VALUE})
class ExecutionSearchTest {
    private static final int DAY = 2027_01_07;
    private static final int VENUE_ID = 1;
    private static final int STRATEGY_ID = 2;
    private static final long ORDER_KEY = OrderKeys.packKey(3, 4, Side.SELL);
    private static final long FILL_ID = 71;
    private static final long CORRECTION_ID = 72;

    private final MemoryDisk disk = new MemoryDisk();
    private final CachedNanoClock clock = new CachedNanoClock();
    private final EventStore store = EventStore.openEmpty(
            new EventStoreContext(disk, disk::delete, clock, new EventStoreOptions(4096, 16, 2, 16, 16, 1024)));
    private final SortedMap<Integer, Long> lastSequences = new TreeMap<>();
    private final InboundMessage message = new InboundMessage().reset(InboundType.FILLED, 1, false);
    private int currentDay = DAY;
    private long journalIndex;
    private int stepCount;

    /** Version 5 is activated before the order, between its replace and its correction, or never. */
    @Parameter
    long lastUnindexedEntry;

    @BeforeEach
    void storeEvents() {
        store.startDay(DAY);
        appendOrder(1, VENUE_ID + 1);
        appendOrder(STRATEGY_ID, VENUE_ID);
        appendExecution(EventType.FILLED, 1, Reason.NONE, FILL_ID, 40);
        appendOtherOrdersFills();
        for (EventType type : new EventType[] {EventType.ACKED, EventType.REPLACED}) {
            Event event = new Event().reset(type, 2);
            event.orderId = 1;
            appendEvent(STRATEGY_ID, event);
        }
        appendExecution(EventType.BUSTED, 2, Reason.NONE, FILL_ID, 40);
        journalIndex--;
        appendExecution(EventType.FILLED, -2, Reason.CORRECTION, CORRECTION_ID, 30);
        appendOtherOrdersFills();
        message.tradingDay = DAY;
        message.strategyId = STRATEGY_ID;
        message.clientOrderId = 2;
        message.price = 20;
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void repeatedFillIsFoundUnderTheIdOfALaterReplace() {
        message.executionId = FILL_ID;
        message.quantity = 40;

        ExecutionLookupEntryDecoder result = runSearch();

        assertOrder(result);
        assertThat(result.isBooked()).isOne();
        assertThat(result.filledQuantity()).isEqualTo(40);
    }

    @Test
    void fillOfAnotherOrderIsNoRepetition() {
        message.executionId = FILL_ID;
        message.quantity = 1;

        assertThat(runSearch().isBooked()).isZero();
    }

    @Test
    void referenceFollowsTheCorrection() {
        message.referencedExecutionId = FILL_ID;

        ExecutionLookupEntryDecoder result = runSearch();

        assertThat(result.latestExecutionId()).isEqualTo(CORRECTION_ID);
        assertThat(result.latestQuantity()).isEqualTo(30);
        assertThat(result.isLatestBusted()).isZero();
    }

    @Test
    void bustOnTheNextDayIsFound() {
        startNextDay();
        appendExecution(EventType.BUSTED, -2, Reason.PREVIOUS_DAY, CORRECTION_ID, 30);
        message.referencedExecutionId = FILL_ID;

        ExecutionLookupEntryDecoder result = runSearch();

        assertOrder(result);
        assertThat(result.isLatestBusted()).isOne();
    }

    @Test
    void bustOfAnotherDaysOrderWithTheSameIdsIsIgnored() {
        startNextDay();
        Event bust = new Event().reset(EventType.BUSTED, -2, Reason.PREVIOUS_DAY);
        bust.executionId = CORRECTION_ID;
        bust.quantity = 30;
        bust.price = 20;
        bust.setOrderKey(ORDER_KEY);
        bust.venueDetails = new VenueDetails().setValues("V0", "E9", 0, "");
        bust.setOrderDayCode(journalIndex < lastUnindexedEntry ? 0 : EventRecord.computeOrderDayCode(DAY - 1));
        appendEvent(STRATEGY_ID, bust);
        message.referencedExecutionId = FILL_ID;
        message.venueOrderId = "V1";

        assertThat(runSearch().isLatestBusted()).isZero();
    }

    @Test
    void gatewaysCancelIdIsResolvedByTheOrderIdOfItsVenue() {
        message.strategyId = FixOrderId.GATEWAY_STRATEGY_ID;
        message.venueOrderId = "V1";

        assertOrder(runSearch());
    }

    @Test
    void orderOfAnUnretainedDayIsAbsent() {
        startNextDay();
        startNextDay();

        assertThat(runSearch().orderId()).isZero();
    }

    @Test
    void searchReadsNoPageOfVersion5WithoutAnEventOfItsOrder() {
        startNextDay();
        message.referencedExecutionId = FILL_ID;
        runSearch();
        int initialStepCount = stepCount;
        lastUnindexedEntry = Math.min(lastUnindexedEntry, journalIndex);

        appendOtherOrdersFills();

        assertThat(runSearch().latestExecutionId()).isEqualTo(CORRECTION_ID);
        assertThat(stepCount).isLessThanOrEqualTo(initialStepCount + 1);
    }

    @Test
    void importMayFillTheQuantityOfAReplaceWhoseAnswerWasLost() {
        Event ack = new Event().reset(EventType.ACKED, 3);
        ack.orderId = 1;
        ack.replaceQuantity = 200;
        appendEvent(STRATEGY_ID, ack);
        appendEvent(STRATEGY_ID, new Event().reset(EventType.REPLACE_REJECTED, 3, Reason.UNANSWERED_REQUEST));

        // Version 4 has indexed no such event.
        assertThat(searchUnfilledQuantity()).isEqualTo((journalIndex > lastUnindexedEntry ? 200 : 100) - 30);
    }

    @Test
    void importMayReplaceARecoveredQuantityAboveTheOrders() {
        appendExecution(EventType.FILLED, 2, Reason.NONE, 0, 150);

        assertThat(searchUnfilledQuantity()).isEqualTo(150);
    }

    @Test
    void searchWaitsForTheLastEvent() {
        lastSequences.merge(STRATEGY_ID, 1L, Long::sum);

        assertThat(createSearch().isStoreCurrent()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "0, 1"})
    void bustOfAnotherDaysOrderWithTheSameOrderIdIsIgnored(int earlierDayCount, short expectedFlag) {
        appendNextDaysBust(EventRecord.computeOrderDayCode(DAY - earlierDayCount));

        assertThat(runSearch().isLatestBusted()).as("isLatestBusted").isEqualTo(expectedFlag);
    }

    /** The bust is of the day before the order's. It was stored before version 4. */
    @Test
    @ExpectedToFail(
            value = "a stored event with the day code 0 does not state its order's day",
            withExceptions = AssertionError.class)
    void bustOfAnotherDaysOrderWithoutADayCodeIsIgnored() {
        appendNextDaysBust(0);

        assertThat(runSearch().isLatestBusted()).as("isLatestBusted").isZero();
    }

    private void appendNextDaysBust(int orderDayCode) {
        lastUnindexedEntry = orderDayCode == 0 ? Long.MAX_VALUE : lastUnindexedEntry;
        startNextDay();
        Event bust = new Event().reset(EventType.BUSTED, -2, Reason.PREVIOUS_DAY);
        bust.executionId = CORRECTION_ID;
        bust.quantity = 30;
        bust.price = 20;
        bust.setOrderKey(ORDER_KEY);
        bust.setOrderDayCode(orderDayCode);
        bust.venueDetails = new VenueDetails().setValues("V1", "E9", 0, "");
        appendEvent(STRATEGY_ID, bust);
        message.referencedExecutionId = FILL_ID;
    }

    private static void assertOrder(ExecutionLookupEntryDecoder result) {
        assertThat(result.strategyId()).isEqualTo(STRATEGY_ID);
        assertThat(result.orderId()).isOne();
        assertThat(result.currentId()).isEqualTo(2);
        assertThat(result.orderKey()).isEqualTo(ORDER_KEY);
    }

    private ExecutionSearch createSearch() {
        return new ExecutionSearch(
                store.createReader(),
                store.createOrderLookup(),
                new ExecutionLookup(
                        1, currentDay, VENUE_ID, message, lastSequences, lastUnindexedEntry, false, 0, false));
    }

    private ExecutionLookupEntryDecoder runSearch() {
        ExecutionSearch search = createSearch();
        assertThat(search.isStoreCurrent()).isTrue();
        stepCount = 1;
        while (search.runStep()) {
            stepCount++;
        }
        UnsafeBuffer body = new UnsafeBuffer(new byte[ExecutionLookupEntryEncoder.BLOCK_LENGTH]);
        if (search.getHistory() != null) {
            search.getHistory().encodeResult(new ExecutionLookupEntryEncoder().wrap(body, 0));
        }
        return new ExecutionLookupEntryDecoder().wrap(body, 0, body.capacity(), 0);
    }

    private long searchUnfilledQuantity() {
        ExecutionSearch search = createSearch();
        while (search.runStep()) {
            stepCount++;
        }
        UnsafeBuffer body = new UnsafeBuffer(new byte[ImportLookupEntryEncoder.BLOCK_LENGTH]);
        Objects.requireNonNull(search.getHistory()).encodeResult(new ImportLookupEntryEncoder().wrap(body, 0));
        return new ImportLookupEntryDecoder().wrap(body, 0, body.capacity(), 0).unfilledQuantity();
    }

    private void startNextDay() {
        store.retainDay();
        store.startDay(++currentDay);
        lastSequences.replaceAll((strategyId, sequence) -> 0L);
    }

    private void appendOrder(int strategyId, int venueId) {
        Event ack = new Event().reset(EventType.ACKED, 1);
        ack.quantity = 100;
        ack.price = 20;
        ack.venueId = venueId;
        ack.setOrderKey(
                OrderKeys.packAckKey(3, OrderTerms.createAttributes(4, venueId, Side.SELL, TimeInForce.IOC), false, 0));
        appendEvent(strategyId, ack);
        Event accepted = new Event().reset(EventType.ACCEPTED, 1);
        accepted.venueDetails = new VenueDetails().setValues("V1", "E1", 0, "");
        appendEvent(strategyId, accepted);
    }

    private void appendOtherOrdersFills() {
        for (int count = 0; count < 2000; count++) {
            appendExecution(EventType.FILLED, 9, Reason.NONE, FILL_ID, 1);
        }
    }

    private void appendExecution(EventType type, long clientOrderId, Reason reason, long executionId, long quantity) {
        Event event = new Event().reset(type, clientOrderId, reason);
        event.executionId = executionId;
        event.quantity = quantity;
        event.price = 20;
        event.setOrderKey(ORDER_KEY);
        appendEvent(STRATEGY_ID, event);
    }

    private void appendEvent(int strategyId, Event event) {
        event.sequence = lastSequences.merge(strategyId, 1L, Long::sum);
        event.journalIndex = ++journalIndex;
        if (journalIndex > lastUnindexedEntry && event.type != EventType.ACKED && event.type != EventType.ACCEPTED) {
            int orderDay = event.getOrderDayCode() == EventRecord.computeOrderDayCode(DAY - 1) ? DAY - 1 : DAY;
            store.indexEvent(strategyId, event.sequence, orderDay, event.clientOrderId == 9 ? 9 : 1);
        }
        long[] words = new long[EventRecord.WORD_COUNT];
        EventRecord.encodeEvent(strategyId, event, event.isOutcome() ? event.sequence : event.getOrderKey(), words, 0);
        if (event.venueDetails == null) {
            store.appendRecords(words, 0, words.length);
        } else {
            store.appendReport(words, 0, event.venueDetails);
        }
        clock.advance(2_000_000);
        store.getAgent().doWork();
    }
}
