package com.rakestone.eventstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.EventType;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EventStoreTest {
    private static final int DAY = StoreFixture.FIRST_DAY;

    private final StoreFixture fixture = new StoreFixture(1);
    private final EventStore store = fixture.store;
    private final Event outcome = new Event();

    @Test
    void eventsAndOutcomesMatchTheModelForEveryIdPattern() {
        for (int eventCount : new int[] {0, 10, 300, 20_000}) {
            fixture.appendEvents(eventCount);
            fixture.model.assertMatches(store);
        }
    }

    @Test
    void batchLargerThanEveryBufferLosesNothing() {
        for (int i = 0; i < 5_000; i++) {
            fixture.model.appendRandomEvent(store, fixture.random);
        }
        assertThat(store.hasCapacity()).isFalse();
        assertThat(fixture.disk.getOperationCount()).isZero();
        fixture.model.assertMatches(store);

        fixture.runAgentUntilIdle();

        assertThat(store.hasCapacity()).isTrue();
        fixture.model.assertMatches(store);
    }

    @Test
    void twoPendingFlushesDeferCapturesButNotTheEngine() {
        for (int sequence = 1; sequence <= 2; sequence++) {
            outcome.reset(EventType.ACKED, sequence).sequence = sequence;
            store.append(1, outcome, 1);
            store.capture().close();
        }

        assertThat(store.hasCapacity()).isTrue();
        assertThat(store.isReadyForCapture()).isFalse();
    }

    @Test
    void eventHashCoversVenueDetails() {
        EventStore otherStore = new StoreFixture(1).store;
        Event reject = new Event().reset(EventType.REJECTED, 1);
        reject.sequence = 1;

        reject.venueDetails = new VenueDetails().setValues("O", "E", 1, "a");
        store.append(1, reject, 0);
        reject.venueDetails.setValues("O", "E", 1, "b");
        otherStore.append(1, reject, 0);

        assertThat(store.getEventHash()).isNotEqualTo(otherStore.getEventHash());
    }

    @Test
    void readerAfterCloseReadsNoFile() {
        appendIncreasingOutcomes(5_000);
        EventReader reader = store.createReader();

        store.close();

        assertThat(reader.read(DAY, 1, 100, 1, event -> {})).isEqualTo(EventReader.WRONG_TRADING_DAY);
    }

    @Test
    void lookupAfterCloseReadsNoFile() {
        appendIncreasingOutcomes(5_000);
        OutcomeLookup lookup = store.createLookup();

        store.close();

        assertThat(lookup.searchOutcome(DAY, 1, 100, true)).isEqualTo(SearchResult.ABSENT);
    }

    @Test
    void mergesKeepTheRunCountLogarithmic() {
        fixture.appendEvents(20_000);
        fixture.runAgentUntilIdle();

        assertThat(fixture.disk.list("ids-")).hasSizeBetween(1, 20);
    }

    @Test
    void increasingIdsStayOutOfTheSecondaryIndex() {
        appendIncreasingOutcomes(5_000);

        assertThat(fixture.disk.list("ids-")).isEmpty();
    }

    @Test
    void blockingLookupWarmsTheCacheForOtherThreads() {
        appendIncreasingOutcomes(5_000);
        OutcomeLookup ioThreadLookup = store.createLookup();
        assertThat(ioThreadLookup.mayBeUsed(1, 5_001)).isFalse();
        assertThat(ioThreadLookup.searchOutcome(DAY, 1, 5_000, false)).isEqualTo(SearchResult.FOUND);
        assertThat(ioThreadLookup.searchOutcome(DAY, 1, 100, false)).isEqualTo(SearchResult.NOT_IN_MEMORY);

        assertThat(store.createLookup().findOutcome(DAY, 1, 100, outcome)).isEqualTo(-100);

        assertThat(ioThreadLookup.searchOutcome(DAY, 1, 100, false)).isEqualTo(SearchResult.FOUND);
        assertThat(ioThreadLookup.getDiskReadCount()).isZero();
    }

    @Test
    void nonBlockingReaderServesOnlyRecentEvents() {
        appendIncreasingOutcomes(5_000);
        EventReader reader = store.createNonBlockingReader();

        assertThat(reader.read(DAY, 1, 1, 1, outcome::copyFrom)).isEqualTo(EventReader.NOT_IN_MEMORY);
        assertThat(reader.read(DAY, 1, 5_001, 1, outcome::copyFrom)).isZero();
        assertThat(reader.read(DAY, 1, 4_970, 1, outcome::copyFrom)).isOne();
        assertThat(outcome.sequence).isEqualTo(4_970);
    }

    /** Each collision costs disk reads. */
    @Test
    void fibonacciHashedIdsOfSeveralStrategiesDoNotCollide() {
        Set<Long> hashes = new HashSet<>();
        for (int strategyId = 1; strategyId <= 10; strategyId++) {
            for (long counter = 1; counter <= 100; counter++) {
                hashes.add(IdHash.compute(strategyId, (counter * 0x9E3779B97F4A7C15L) & Long.MAX_VALUE));
            }
        }

        assertThat(hashes).hasSize(1000);
    }

    @Test
    void idsWithEqualHashesAreDistinguished() {
        long firstId = 5;
        long collidingId = firstId + IdHash.mixBits(1) - IdHash.mixBits(2);
        assertThat(IdHash.compute(2, collidingId)).isEqualTo(IdHash.compute(1, firstId));
        appendOutcome(1, 1, firstId);
        appendOutcome(2, 1, Long.MAX_VALUE);
        assertThat(store.findOutcome(2, collidingId, outcome)).isEqualTo(EventHistory.NOT_FOUND);

        appendOutcome(2, 2, collidingId);
        fixture.takeSnapshot();

        assertThat(store.findOutcome(1, firstId, outcome)).isEqualTo(-firstId);
        assertThat(store.findOutcome(2, collidingId, outcome)).isEqualTo(-collidingId);
    }

    @Test
    void newDayForgetsThePreviousDayAndReleasesItsFiles() {
        fixture.appendEvents(5_000);

        fixture.startDay(DAY + 1);
        fixture.runAgentUntilIdle();

        assertThat(fixture.disk.list("ids-")).isEmpty();
        assertThat(fixture.disk.list("events-")).hasSizeLessThan(2);
        assertThat(store.createReader().read(DAY, 1, 1, 1, outcome::copyFrom)).isEqualTo(EventReader.WRONG_TRADING_DAY);
        appendOutcome(1, 1, 1);
        assertThat(store.createLookup().findOutcome(DAY, 1, 1, outcome)).isEqualTo(EventHistory.NOT_FOUND);
    }

    @Test
    void sequenceGapIsRefused() {
        assertThatThrownBy(() -> appendOutcome(7, 2, 1)).hasMessage("Event of strategyId=7 has sequence=2, expected 1");
    }

    private void appendIncreasingOutcomes(int count) {
        for (long id = 1; id <= count; id++) {
            appendOutcome(1, id, id);
            fixture.runAgentStep();
        }
    }

    private void appendOutcome(int strategyId, long sequence, long clientOrderId) {
        Event event = new Event().reset(EventType.ACKED, clientOrderId);
        event.sequence = sequence;
        store.append(strategyId, event, -clientOrderId);
    }
}
