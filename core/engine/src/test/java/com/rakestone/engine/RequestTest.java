package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.protocol.sbe.DiskSpaceEntryEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RequestTest {
    private final EngineFixture fixture = new EngineFixture();
    private final FakeVenue venue = fixture.getVenue(1);

    /** Two strategies use ID 1. One sends an unused ID below its last. */
    @Test
    void idsArePerStrategyAndNeedNotIncrease() {
        assertAcked(fixture.submitOrder(buy(1, 10, 20)));
        assertAcked(fixture.submitOrder(buy(1, 10, 20).withStrategy(2)));
        assertAcked(fixture.submitOrder(buy(9, 10, 20)));

        assertThat(fixture.submitOrder(buy(5, 10, 20)).sequence).isEqualTo(3);
        assertThat(fixture.history.lookupCount).isZero();
        assertThat(venue.listRequests()).map(FakeVenue.Request::orderId).containsExactly(1L, 1L, 9L, 5L);
    }

    @Test
    void journaledIdOfLiveOrderIsAConflict() {
        fixture.openOrder(buy(1, 10, 20));
        assertAcked(fixture.replaceOrder(buy(2, 11, 20), 1));
        venue.confirmRequests();

        for (long id = 1; id <= 2; id++) {
            assertThat(fixture.submitOrder(buy(id, 10, 20)).type).isEqualTo(EventType.ID_CONFLICT);
            assertThat(fixture.replaceOrder(buy(id, 12, 20), 1).type).isEqualTo(EventType.ID_CONFLICT);
        }
        assertThat(venue.listRequests()).isEmpty();
    }

    @Test
    void targetMayBeDeniedOrRejectedReplace() {
        fixture.openOrder(buy(1, 10, 20));
        assertDenied(fixture.replaceOrder(buy(2, 10, 99), 1), Reason.INVALID_ORDER);
        assertAcked(fixture.replaceOrder(buy(3, 11, 20), 2));
        assertEvents(venue.answerRequest(false), "REPLACE_REJECTED 3 VENUE_REJECTED");
        assertAcked(fixture.replaceOrder(buy(4, 12, 20), 3));
        assertAcked(fixture.cancelOrder(5, 1));
        assertDenied(fixture.cancelOrder(6, 4), Reason.CANCEL_PENDING);
        assertEvents(venue.confirmRequests(), "REPLACED 4", "CANCELED 4 CANCEL_REQUESTED");
        assertDenied(fixture.cancelOrder(7, 4), Reason.UNKNOWN_ORDER);
    }

    @Test
    void pendingReplacesAreBounded() {
        fixture.openOrder(buy(1, 10, 20));
        LongStream.rangeClosed(2, 16_385).forEach(id -> assertAcked(fixture.replaceOrder(buy(id, 10, 20), id - 1)));
        assertDenied(fixture.replaceOrder(buy(16_386, 10, 20), 9), Reason.TOO_MANY_REPLACES, 16_384, 16_384, 1);
        assertAcked(fixture.cancelOrder(16_387, 16_386));
    }

    @Test
    void cancelAllCancelsEachOwnOrderOnce() {
        fixture.openOrder(buy(1, 10, 20));
        fixture.openOrder(buy(2, 10, 20));
        fixture.openOrder(buy(1, 10, 20).withStrategy(2));
        fixture.cancelOrder(3, 2);
        assertAcked(fixture.cancelAll(1, 4));
        assertAcked(fixture.cancelAll(1, 5));
        assertEvents(venue.confirmRequests(), "CANCELED 2 CANCEL_REQUESTED", "CANCELED 1 CANCEL_ALL");
        assertThat(fixture.engine.getSummary().openOrderCount()).isEqualTo(1);
    }

    @Test
    void cancelAllCancelsAgainAfterRejectedCancel() {
        fixture.openOrder(buy(1, 10, 20));
        fixture.cancelAll(1, 2);
        venue.answerRequest(false);
        fixture.cancelAll(1, 3);
        assertEvents(venue.confirmRequests(), "CANCELED 1 CANCEL_ALL");
    }

    @Test
    void cancelAllFindsInterleavedOrdersOfLoadedSnapshot() throws IOException {
        for (int id = 1; id <= 300; id++) {
            fixture.openOrder(buy(id, 10, 20).withStrategy(id % 3 == 0 ? 1 : 2));
        }
        Engine restored = new Engine(Capacities.MINIMAL, fixture.history.copy(), new RecordingOutput());
        restored.loadSnapshot(new ByteArrayInputStream(Snapshots.takeSnapshot(fixture.engine)));

        fixture.cancelAll(1, 301);
        fixture.journal.get(fixture.journal.size() - 1).applyAsBatch(restored);

        assertThat(restored.getDigest()).isEqualTo(fixture.engine.getDigest());
        assertThat(venue.confirmRequests()).hasSize(100).allMatch(event -> event.clientOrderId % 3 == 0);
    }

    @Test
    void capacitiesAreEnforcedByDenialAndCancelsStillPass() {
        EngineFixture small = new EngineFixture(new Capacities(3, 1, 2, 2, 2, 1, 5, 2, 500));
        assertAcked(small.submitOrder(buy(1, 1, 20)));
        assertDenied(small.submitOrder(buy(2, 1, 20).withNames("MAIN", "ABC")), Reason.CAPACITY, 1, 1, 1);
        assertAcked(small.submitOrder(buy(3, 1, 20)));
        assertDenied(small.submitOrder(buy(4, 1, 20)), Reason.CAPACITY, 2, 2, 1);
        assertAcked(small.cancelOrder(5, 3));
        small.openOrder(buy(6, 1, 20).withVenue(2));
        assertDenied(small.submitOrder(buy(7, 1, 20).withVenue(2)), Reason.CAPACITY, 3, 3, 1);
        assertAcked(small.replaceOrder(buy(8, 2, 20), 6));
        assertDenied(small.replaceOrder(buy(9, 3, 20), 8), Reason.REPLACE_CAPACITY);
        assertAcked(small.cancelOrder(10, 9));
        small.getVenue(2).confirmRequests();
        small.getVenue(1).confirmRequests();
        small.openOrder(buy(11, 1, 20));
        assertDenied(small.submitOrder(buy(12, 1, 20)), Reason.CAPACITY, 5, 5, 1);
    }

    @Test
    void lowDiskSpaceDeniesNewOrdersOnly() {
        fixture.openOrder(buy(1, 10, 20));
        fixture.applyEntry(new DiskSpaceEntryEncoder().wrap(fixture.body, 0).isLow((short) 1));
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.LOW_DISK_SPACE);
        assertDenied(fixture.submitOrder(buy(2, 10, 20)), Reason.CAPACITY);
        assertAcked(fixture.cancelOrder(3, 1));
        fixture.applyEntry(new DiskSpaceEntryEncoder().wrap(fixture.body, 0).isLow((short) 0));
        assertAcked(fixture.submitOrder(buy(4, 10, 20)));
    }
}
