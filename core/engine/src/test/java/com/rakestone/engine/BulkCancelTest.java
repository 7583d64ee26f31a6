package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BulkCancelTest {
    private static final int ORDER_COUNT = 10_000;
    private static final int CANCELS_PER_STEP = 4096;

    private final EngineFixture fixture = new EngineFixture();
    private final FakeVenue venue = fixture.getVenue(1);

    @BeforeEach
    void submitOrders() {
        LongStream.rangeClosed(1, ORDER_COUNT).forEach(id -> fixture.applyEntry(fixture.prepareOrder(buy(id, 1, 20))));
    }

    @Test
    void laterRequestsOfOnlyThatStrategyWaitForTheLastCancel() {
        venue.confirmRequests();
        assertAcked(fixture.cancelAll(1, 20_000));
        assertThat(venue.queue.getUnansweredCount()).isEqualTo(CANCELS_PER_STEP);
        assertAcked(fixture.submitOrder(buy(1, 1, 20).withStrategy(2)));

        fixture.output.events.clear();
        fixture.applyEntry(fixture.prepareOrder(sell(20_001, 1, 20)));
        fixture.applyEntry(fixture.prepareReplace(buy(20_002, 2, 20), ORDER_COUNT));
        assertThat(fixture.output.events).isEmpty();
        fixture.finishPendingWork();

        assertEvents(fixture.output.events, "ACKED 20001", "DENIED 20002 CANCEL_PENDING");
        assertThat(venue.listRequests()).map(FakeVenue.Request::orderId).endsWith(20_001L);
        venue.confirmRequests();
        assertThat(fixture.engine.getSummary().openOrderCount()).isEqualTo(2);
    }

    @Test
    void cancelOnDisconnectSparesTheOrdersOfTheNextLogon() {
        venue.confirmRequests();
        LogonEntryEncoder logon = fixture.prepareLogon(1);
        logon.flags().cancelOnDisconnect(true);
        fixture.applyEntry(logon);
        fixture.journalTimeNs++;
        fixture.failOver();
        assertThat(venue.queue.getUnansweredCount()).isEqualTo(CANCELS_PER_STEP);

        fixture.applyEntry(fixture.prepareOrder(sell(20_001, 1, 20)));
        fixture.finishPendingWork();
        assertThat(venue.confirmRequests())
                .filteredOn(event -> event.reason == Reason.STRATEGY_DISCONNECTED)
                .hasSize(ORDER_COUNT);
        assertThat(fixture.engine.getSummary().openOrderCount()).isEqualTo(1);
    }

    @Test
    void requestBehindCancelAllThatWaitedForAllocationIsNotCanceled() {
        GroupsFixture groups = new GroupsFixture();
        EngineFixture member = groups.getGroup(2);
        groups.setLimit(LimitType.MAX_LONG_POSITION, 40_000);
        LongStream.rangeClosed(1, 5000).forEach(id -> groups.sendOrder(2, sell(id, 1, 20)));
        groups.sendOrder(2, buy(5001, 30_000, 20));
        assertThat(member.applyEntry(member.prepareCancelAll(1, 5002))).isEmpty();
        groups.sendOrder(2, sell(5003, 1, 20));

        groups.exchangeMessages();
        member.finishPendingWork();
        groups.advanceTime(1);
        member.getVenue(1).confirmRequests();
        assertThat(member.engine.getSummary().openOrderCount()).isEqualTo(1);
    }

    @Test
    void reconciliationEndsUnsentOrdersThatALaterStepWouldCancel() {
        fixture.cancelAll(1, 20_000);
        assertThat(venue.reconcileSession(0)).hasSize(ORDER_COUNT).allMatch(event -> event.reason == Reason.CANCEL_ALL);
    }

    @Test
    void heldRequestIsAppliedOnceAfterSnapshotAndFailover() throws IOException {
        fixture.cancelAll(1, 20_000);
        fixture.applyEntry(fixture.prepareOrder(sell(20_001, 1, 20)));
        Engine restored = new Engine(Capacities.MINIMAL, fixture.history.copy(), new RecordingOutput());
        restored.loadSnapshot(new ByteArrayInputStream(Snapshots.takeSnapshot(fixture.engine)));

        fixture.output.events.clear();
        fixture.failOver();
        fixture.applyEntry(fixture.prepareOrder(sell(20_001, 1, 20)));
        fixture.finishPendingWork();
        assertEvents(fixture.output.events, "ACKED 20001");

        fixture.journal.stream().skip(restored.getAppliedIndex()).forEach(entry -> entry.applyAsBatch(restored));
        assertThat(restored.getDigest()).isEqualTo(fixture.engine.getDigest());
    }
}
