package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkCancelTest {
    private static final int ORDER_COUNT = 10_000;
    private static final int CANCELS_PER_STEP = 4096;
    private static final int CANCELS_PER_PACED_STEP = 256;

    private EngineFixture fixture = new EngineFixture();
    private FakeVenue venue = fixture.getVenue(1);

    @BeforeEach
    void submitOrders() {
        LongStream.rangeClosed(1, ORDER_COUNT).forEach(id -> fixture.applyEntry(fixture.prepareOrder(buy(id, 1, 20))));
    }

    @Test
    void laterOrderIsAckedAtOnceAndNotCanceled() {
        venue.confirmRequests();
        assertAcked(fixture.cancelAll(1, 20_000));

        assertAcked(fixture.submitOrder(buy(20_001, 1, 20)));

        assertThat(venue.queue.getUnansweredCount()).isEqualTo(CANCELS_PER_STEP + 1);
        assertThat(finishCancels(Reason.CANCEL_ALL)).hasSize(ORDER_COUNT).doesNotContain(20_001L);
    }

    @Test
    void orderOnTheOtherSideFollowsEveryCancel() {
        restartWithVersion();
        venue.confirmRequests();
        fixture.cancelAll(1, 20_000);

        fixture.applyEntry(fixture.prepareOrder(sell(20_001, 1, 20)));
        fixture.finishPendingWork();

        assertThat(venue.listRequests().get(10000).orderId()).isEqualTo(20_001);
        assertThat(finishCancels(Reason.CANCEL_ALL)).hasSize(ORDER_COUNT).doesNotContain(20_001L);
    }

    @Test
    void quoteThatCrossesNothingPassesTheRemainingCancels() {
        venue.confirmRequests();
        fixture.cancelAll(1, 20_000);

        fixture.applyEntry(fixture.prepareOrder(sell(20_001, 1, 21)));
        fixture.output.events.clear();
        fixture.advanceTime(1);

        assertEvents(fixture.output.events, "ACKED 20001");
        assertThat(venue.queue.getUnansweredCount()).isEqualTo(CANCELS_PER_STEP + CANCELS_PER_PACED_STEP + 1);
        assertThat(finishCancels(Reason.CANCEL_ALL)).hasSize(ORDER_COUNT).doesNotContain(20_001L);
    }

    @Test
    void buyFollowsTheCancelOfASellThatItCrossesInASymbolWithNegativePrices() {
        SymbolTerms terms = new SymbolTerms(Scale.DEFAULT, true, 20, List.of());
        fixture.applyCommand(
                new Command.ApplySymbols(List.of(new SymbolDefinition("SPREAD", 20, 1, 1, 1000).withTerms(terms))));
        fixture.submitOrder(sell(10_001, 1, 30).withNames("MAIN", "SPREAD"));
        fixture.submitOrder(sell(10_002, 1, 32).withNames("MAIN", "SPREAD"));
        venue.confirmRequests();
        fixture.cancelAll(1, 20_000);

        fixture.applyEntry(fixture.prepareOrder(buy(20_001, 1, 31).withNames("MAIN", "SPREAD")));
        fixture.advanceTime(1);

        assertThat(listLastOrderIds(3)).endsWith(10_001L, 20_001L).doesNotContain(10_002L);
    }

    @Test
    void quoteFollowsOnlyTheCancelsOfTheOrdersThatItCrosses() {
        startCancelAllWithBestBid();

        fixture.applyEntry(fixture.prepareOrder(sell(20_001, 1, 22)));
        fixture.advanceTime(1);

        assertThat(listLastOrderIds(3))
                .containsExactly((long) CANCELS_PER_STEP + CANCELS_PER_PACED_STEP, 10_002L, 20_001L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replaceFollowsTheCancelOfAnOrderThatItCrosses(boolean isTargetHeld) {
        startCancelAllWithBestBid();
        fixture.applyEntry(fixture.prepareOrder(sell(20_001, 1, 23)));
        if (!isTargetHeld) {
            fixture.advanceTime(1);
        }

        fixture.applyEntry(fixture.prepareReplace(sell(20_002, 1, 22), 20_001));
        fixture.advanceTime(1);

        assertThat(listLastOrderIds(3)).containsSubsequence(10_002L, 20_001L).doesNotContain(10_001L);
    }

    @Test
    void heldReplaceCannotMoveACoveredOrderAcrossALaterQuote() {
        startCancelAllWithBestBid();
        fixture.applyEntry(fixture.prepareOrder(sell(20_001, 1, 25)));
        fixture.applyEntry(fixture.prepareReplace(buy(20_002, 1, 24), 10_001));
        fixture.applyEntry(fixture.prepareOrder(sell(20_003, 1, 24)));
        fixture.output.events.clear();

        fixture.advanceTime(1);

        assertThat(fixture.output.events)
                .extracting(event -> event.reason)
                .containsExactly(Reason.NONE, Reason.CANCEL_PENDING, Reason.NONE);
    }

    @Test
    void searchDoesNotServeTheRequestsBehindASecondCancelAll() {
        startCancelAllWithBestBid();
        fixture.applyEntry(fixture.prepareOrder(sell(20_001, 1, 25)));
        fixture.applyEntry(fixture.prepareCancelAll(1, 20_002));
        fixture.applyEntry(fixture.prepareOrder(buy(20_003, 1, 25)));
        fixture.advanceTime(1);
        assertThat(listLastOrderIds(1)).doesNotContain(20_003L);

        fixture.advanceTime(1);

        assertThat(listLastOrderIds(2)).containsExactly(20_001L, 20_003L);
    }

    @Test
    void searchOfSeveralStepsContinuesAfterASnapshot() throws IOException {
        LongStream.rangeClosed(ORDER_COUNT + 1, 70_000).forEach(id -> {
            fixture.applyEntry(fixture.prepareOrder(buy(id, 1, id == 70_000 ? 22 : 20)));
            venue.confirmRequests();
        });
        fixture.cancelAll(1, 80_000);
        fixture.applyEntry(fixture.prepareOrder(sell(80_001, 1, 22)));
        fixture.advanceTime(1);
        assertThat(listLastOrderIds(2)).doesNotContain(70_000L, 80_001L);
        Engine restored = restoreSnapshot();

        fixture.advanceTime(1);

        assertThat(listLastOrderIds(2)).containsExactly(70_000L, 80_001L);
        assertSameDigestAfterReplay(restored);
    }

    @Test
    void secondCancelAllCoversTheOrdersThatTheFirstHasSkipped() throws IOException {
        venue.confirmRequests();
        fixture.cancelAll(1, 20_000);
        venue.confirmRequests();
        assertAcked(fixture.submitOrder(buy(20_001, 1, 20)));
        fixture.advanceTime(1);
        Engine restored = restoreSnapshot();

        fixture.cancelAll(1, 20_002);
        assertAcked(fixture.submitOrder(buy(20_003, 1, 20)));

        assertThat(finishCancels(Reason.CANCEL_ALL)).contains(20_001L).doesNotContain(20_003L);
        assertThat(fixture.engine.getSummary().openOrderCount()).isEqualTo(1);
        assertSameDigestAfterReplay(restored);
    }

    @Test
    void rejectedCancelIsNotRepeatedByALaterStep() {
        venue.confirmRequests();
        fixture.cancelAll(1, 20_000);

        venue.answerRequest(false);

        assertThat(finishCancels(Reason.CANCEL_ALL)).hasSize(ORDER_COUNT - 1).doesNotContain(1L);
    }

    @Test
    void stepIsShortOnlyWhileTheSessionHasABacklog() {
        venue.confirmRequests();
        fixture.cancelAll(1, 20_000);
        assertThat(countCancelsOfNextStep()).isEqualTo(CANCELS_PER_PACED_STEP);

        venue.confirmRequests();

        assertThat(countCancelsOfNextStep()).isEqualTo(CANCELS_PER_STEP / 2 + CANCELS_PER_PACED_STEP / 2);
    }

    @Test
    void firstStepAndStepsForADownSessionAreNotPaced() {
        fixture.cancelAll(1, 20_000);
        assertThat(venue.queue.getUnansweredCount()).isEqualTo(ORDER_COUNT + CANCELS_PER_STEP);

        venue.markDown();

        assertThat(countCancelsOfNextStep()).isEqualTo(CANCELS_PER_STEP);
    }

    @Test
    void killIsPaced() {
        restartWithVersion();
        venue.confirmRequests();

        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));

        assertThat(countCancelsOfNextStep()).isEqualTo(512);
        assertThat(finishCancels(Reason.KILL_SWITCH)).hasSize(ORDER_COUNT);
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
        Engine restored = restoreSnapshot();

        fixture.output.events.clear();
        fixture.failOver();
        fixture.applyEntry(fixture.prepareOrder(sell(20_001, 1, 20)));
        fixture.finishPendingWork();
        assertEvents(fixture.output.events, "ACKED 20001");

        assertSameDigestAfterReplay(restored);
    }

    /** The cancel-all reaches the two highest bids last: ID 10,001 at 21, and ID 10,002 at 22. */
    private void startCancelAllWithBestBid() {
        fixture.submitOrder(buy(10_001, 1, 21));
        fixture.submitOrder(buy(10_002, 1, 22));
        venue.confirmRequests();
        fixture.cancelAll(1, 20_000);
    }

    private List<Long> listLastOrderIds(int count) {
        List<Long> orderIds =
                venue.listRequests().stream().map(request -> request.orderId()).toList();
        return orderIds.subList(orderIds.size() - count, orderIds.size());
    }

    private void restartWithVersion() {
        fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        venue = fixture.getVenue(1);
        submitOrders();
    }

    private long countCancelsOfNextStep() {
        long previousNumber = venue.queue.getLastRequestNumber();
        fixture.advanceTime(1);
        return venue.queue.getLastRequestNumber() - previousNumber;
    }

    /** Returns the IDs of the orders that end with {@code reason}. */
    private List<Long> finishCancels(Reason reason) {
        fixture.finishPendingWork();
        return venue.confirmRequests().stream()
                .filter(event -> event.reason == reason)
                .map(event -> event.clientOrderId)
                .toList();
    }

    private Engine restoreSnapshot() throws IOException {
        Engine restored = new Engine(Capacities.MINIMAL, fixture.history.copy(), new RecordingOutput());
        restored.loadSnapshot(new ByteArrayInputStream(Snapshots.takeSnapshot(fixture.engine)));
        return restored;
    }

    private void assertSameDigestAfterReplay(Engine restored) {
        fixture.journal.stream().skip(restored.getAppliedIndex()).forEach(entry -> entry.applyAsBatch(restored));
        assertThat(restored.getDigest()).isEqualTo(fixture.engine.getDigest());
    }
}
