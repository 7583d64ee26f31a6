package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.protocol.sbe.VenueOrderStatus.EXPIRED;
import static com.rakestone.protocol.sbe.VenueOrderStatus.FILLED;
import static com.rakestone.protocol.sbe.VenueOrderStatus.PENDING_CANCEL;
import static com.rakestone.protocol.sbe.VenueOrderStatus.PENDING_NEW;
import static com.rakestone.protocol.sbe.VenueOrderStatus.PENDING_REPLACE;
import static com.rakestone.protocol.sbe.VenueOrderStatus.REJECTED;
import static com.rakestone.protocol.sbe.VenueOrderStatus.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.sbe.DisconnectEntryEncoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Cancels that a FIX venue refuses or leaves unanswered. Each test starts with the accepted order 1, for 10 at 20. */
class PersistentCancelTest {
    private static final String GATEWAY_CANCEL = "CANCEL 0 of 1";

    private final ReportingVenue venue = new ReportingVenue();
    private final EngineFixture fixture = venue.fixture;

    @BeforeEach
    void openOrder() {
        venue.openOrder(1, 10);
    }

    @Test
    void cancelAllCoversAnOrderWhoseEarlierCancelIsRefused() {
        fixture.cancelOrder(2, 1);
        fixture.cancelAll(1, 3);
        assertRefusalIsFollowedByCancel("CANCEL_ALL");
    }

    @Test
    void cancelOnDisconnectCoversAnOrderWhoseEarlierCancelIsRefused() {
        LogonEntryEncoder logon = fixture.prepareLogon(1);
        logon.flags().cancelOnDisconnect(true);
        fixture.applyEntry(logon);
        fixture.cancelOrder(2, 1);
        fixture.applyEntry(new DisconnectEntryEncoder()
                .wrap(fixture.body, 0)
                .strategyId(1)
                .logonNumber(fixture.getLogonNumber(1)));
        fixture.advanceTime(EngineFixture.SECOND_NS);
        assertRefusalIsFollowedByCancel("STRATEGY_DISCONNECTED");
    }

    @Test
    void killOutlastsItsResume() {
        fixture.cancelOrder(2, 1);
        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
        fixture.applyCommand(new Command.Resume(HaltTarget.FIRM));
        assertRefusalIsFollowedByCancel("KILL_SWITCH");
    }

    @Test
    void cancelAllDoesNotCoverALaterOrder() {
        fixture.cancelAll(1, 2);
        venue.confirmCancel();
        venue.openOrder(3, 10);
        fixture.cancelOrder(4, 3);
        assertEvents(venue.rejectCancel(WORKING, Reason.VENUE_REJECTED), "CANCEL_REJECTED 4 VENUE_REJECTED");
        assertThat(venue.passTimeouts(3)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"WORKING", "PENDING_REPLACE", "REJECTED"})
    void tooLateWithoutAFinalStatusEndsNeitherTheCancelNorTheOrder(VenueOrderStatus status) {
        fixture.applyCommand(new Command.CloseDay());
        venue.passTimeouts(1);
        for (int count = 0; count < 2; count++) {
            assertEvents(venue.rejectCancel(status, Reason.TOO_LATE));
            assertThat(venue.getWorkingNotional()).isEqualTo(200);
            assertThat(venue.passTimeouts(2)).containsExactly(GATEWAY_CANCEL);
        }
        assertEvents(venue.confirmCancel(), "CANCELED 1 DAY_EXPIRED");
    }

    @Test
    void finalStatusEndsAnOrderAtTheClose() {
        fixture.applyCommand(new Command.CloseDay());
        venue.passTimeouts(1);
        assertEvents(venue.rejectCancel(EXPIRED, Reason.TOO_LATE), "CANCELED 1 DAY_EXPIRED");
    }

    @Test
    void orderThatHasFilledWithoutAReportStaysReservedUntilAStatement() {
        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
        venue.rejectCancel(FILLED, Reason.TOO_LATE);
        assertThat(fixture.getActiveAlarms()).isEmpty();
        venue.passTimeouts(2);
        venue.rejectCancel(FILLED, Reason.TOO_LATE);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
        assertThat(venue.getWorkingNotional()).isEqualTo(200);

        fixture.applyCommand(new Command.ResyncSessions(1));
        venue.passTimeouts(2);
        assertEvents(venue.rejectCancel(FILLED, Reason.TOO_LATE), "CANCELED 1 VENUE_BREAK");
        venue.passTimeouts(1);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.RECONCILIATION_NEEDED);
        assertThat(venue.getWorkingNotional()).isEqualTo(200);

        venue.settleExecutions();
        venue.assertNothingRemains();
    }

    @Test
    void unreportedOrderEndsAtTheSecondRejectWithoutAReason() {
        fixture.submitOrder(buy(2, 10, 20));
        assertThat(venue.passTimeouts(2)).contains("CANCEL 0 of 2");
        assertEvents(venue.rejectCancel(REJECTED, Reason.VENUE_REJECTED));
        assertEvents(venue.rejectCancel(REJECTED, Reason.VENUE_REJECTED));
        assertThat(venue.passTimeouts(2)).containsExactly("CANCEL 0 of 2");
        assertEvents(venue.rejectCancel(REJECTED, Reason.VENUE_REJECTED), "CANCELED 2 UNSENT");
    }

    @Test
    void dayCloseDoesNotWaitForAnotherOrdersAnswer() {
        fixture.submitOrder(buy(2, 10, 20));
        venue.sendReport(InboundType.PENDING, 2, PENDING_NEW, 0, 10);
        venue.takeRequests();
        fixture.applyCommand(new Command.CloseDay());
        venue.link.fireTimer(200);
        assertThat(venue.takeRequests()).containsExactly(GATEWAY_CANCEL, "CANCEL 0 of 2");
    }

    @Test
    void requestsThatTheVenueReportsAsPendingDoNotTimeOut() {
        fixture.submitOrder(buy(2, 10, 20));
        fixture.replaceOrder(buy(3, 20, 20), 1);
        venue.takeRequests();
        venue.sendReport(InboundType.PENDING, 2, PENDING_NEW, 0, 10);
        venue.sendReport(InboundType.STATUS, 3, PENDING_REPLACE, 0, 10);
        assertThat(venue.passTimeouts(5)).isEmpty();
        assertEvents(venue.sendReport(InboundType.REPLACED, 3, WORKING, 0, 20), "REPLACED 3");
    }

    @Test
    void replaceThatOutlastsItsTimeoutKeepsItsExposureAndIsCanceled() {
        fixture.replaceOrder(buy(2, 20, 20), 1);
        venue.passTimeouts(2);
        assertEvents(venue.rejectCancel(PENDING_REPLACE, Reason.TOO_LATE));
        assertThat(venue.getWorkingNotional()).isEqualTo(400);
        assertEvents(venue.sendReport(InboundType.REPLACED, 2, WORKING, 0, 20), "REPLACED 2");
        assertThat(venue.takeRequests()).containsExactly("CANCEL 0 of 2");
    }

    @Test
    void cancelBehindAPendingReplaceIsRepeatedAtItsAnswer() {
        fixture.replaceOrder(buy(2, 5, 20), 1);
        fixture.cancelOrder(3, 1);
        assertEvents(venue.rejectCancel(PENDING_REPLACE, Reason.VENUE_REJECTED));
        assertThat(venue.takeRequests()).isEmpty();
        venue.sendReport(InboundType.REPLACED, 2, WORKING, 0, 5);
        assertThat(venue.takeRequests()).containsExactly("CANCEL 0 of 2");
        assertEvents(venue.confirmCancel(), "CANCELED 2 CANCEL_REQUESTED");
        venue.assertNothingRemains();
    }

    @Test
    void rejectOfARepetitionDoesNotAnswerThePendingOriginal() {
        fixture.cancelOrder(2, 1);
        assertThat(venue.passTimeouts(2)).containsExactly("CANCEL 2 of 1", GATEWAY_CANCEL);
        assertEvents(venue.rejectCancel(PENDING_CANCEL, Reason.VENUE_REJECTED));
        assertEvents(
                venue.answerCancel(venue.cancels.get(0), InboundType.CANCELED, VenueOrderStatus.CANCELED, Reason.NONE),
                "CANCELED 1 CANCEL_REQUESTED");
        venue.assertNothingRemains();
    }

    @Test
    void rejectOfAnEarlierCancelDoesNotAnswerALaterOne() {
        fixture.cancelOrder(2, 1);
        venue.rejectCancel(WORKING, Reason.VENUE_REJECTED);
        fixture.cancelOrder(3, 1);
        assertEvents(
                venue.answerCancel(venue.cancels.get(0), InboundType.CANCEL_REJECTED, WORKING, Reason.VENUE_REJECTED));
    }

    @Test
    void silentVenueGetsOneProbeForEachTimeoutUntilItAnswers() {
        for (int orderId = 2; orderId <= 20; orderId++) {
            venue.openOrder(orderId, 1);
        }
        fixture.cancelAll(1, 21);
        venue.takeRequests();
        assertThat(venue.passTimeouts(4)).hasSizeBetween(1, 4);
        venue.confirmCancel();
        assertThat(venue.passTimeouts(1)).hasSizeGreaterThanOrEqualTo(16);
    }

    @Test
    void intervalBetweenRefusedCancelsGrowsTo30Seconds() {
        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
        int timeoutCount = 0;
        for (int count = 0; count < 10; count++) {
            venue.rejectCancel(WORKING, Reason.VENUE_REJECTED);
            timeoutCount = 1;
            while (timeoutCount < 100 && venue.passTimeouts(1).isEmpty()) {
                timeoutCount++;
            }
        }
        assertThat(timeoutCount * SequencedLink.REPORT_TIMEOUT_MS).isEqualTo(30_000);
    }

    @Test
    void refusalAfterPendingCancelIsRepeatedAtTheUsualTime() {
        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
        venue.takeRequests();
        venue.answerCancel(venue.cancels.get(0), InboundType.STATUS, PENDING_CANCEL, Reason.NONE);
        assertThat(venue.passTimeouts(3)).isEmpty();
        venue.rejectCancel(WORKING, Reason.VENUE_REJECTED);
        assertThat(venue.passTimeouts(2)).containsExactly(GATEWAY_CANCEL);
    }

    @Test
    void gatewayFollowsUpAnEndThatOnlyTheRejectOfAStrategysCancelShows() {
        fixture.cancelOrder(2, 1);
        assertEvents(venue.rejectCancel(FILLED, Reason.TOO_LATE), "CANCEL_REJECTED 2 TOO_LATE");
        assertThat(venue.takeRequests()).containsExactly(GATEWAY_CANCEL);
    }

    /** The close cancels before the replace times out, so its first cancel names the replace. */
    @Test
    void filledOrderWhoseReplaceTimesOutDuringTheCloseDoesNotExpire() {
        fixture.replaceOrder(buy(2, 30, 20), 1);
        venue.sendFill(1, 71, 10, 10, 0);
        fixture.applyCommand(new Command.CloseDay());
        assertThat(venue.passTimeouts(3)).endsWith(GATEWAY_CANCEL);

        assertEvents(venue.rejectCancel(FILLED, Reason.TOO_LATE), "REPLACE_REJECTED 2 UNANSWERED_REQUEST");
        assertThat(venue.getWorkingNotional()).isZero();
    }

    @Test
    void killNamesTheConfirmedVersionIfAReplaceStaysPending() {
        fixture.replaceOrder(buy(2, 20, 20), 1);
        venue.sendReport(InboundType.STATUS, 2, PENDING_REPLACE, 0, 10);
        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
        assertEvents(venue.rejectCancel(REJECTED, Reason.UNKNOWN_ORDER));
        assertThat(venue.passTimeouts(2)).containsExactly(GATEWAY_CANCEL);
    }

    @Test
    void messageRejectFindsARequestWhoseSlotALaterAnswerHasConfirmed() {
        long slot = venue.link.queue.getNextSlot();
        fixture.submitOrder(buy(2, 10, 20));
        venue.openOrder(3, 10);
        assertEvents(venue.link.receive(InboundType.MESSAGE_REJECT, slot), "REJECTED 2 VENUE_REJECTED");
    }

    private void assertRefusalIsFollowedByCancel(String reason) {
        assertEvents(venue.rejectCancel(WORKING, Reason.VENUE_REJECTED), "CANCEL_REJECTED 2 VENUE_REJECTED");
        assertThat(venue.takeRequests()).containsExactly(GATEWAY_CANCEL);
        assertEvents(venue.confirmCancel(), "CANCELED 1 " + reason);
        venue.assertNothingRemains();
    }
}
