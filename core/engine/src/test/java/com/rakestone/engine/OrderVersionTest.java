package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.protocol.sbe.VenueOrderStatus.REJECTED;
import static com.rakestone.protocol.sbe.VenueOrderStatus.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which ID a request names while the order's version is uncertain. Each test starts with the accepted order 1. */
class OrderVersionTest {
    private final ReportingVenue venue = new ReportingVenue();
    private final EngineFixture fixture = venue.fixture;

    @BeforeEach
    void openOrder() {
        venue.openOrder(1, 10);
    }

    @Test
    void resyncTriesTheIdOfAnUnansweredReplace() {
        startResyncAfterLostConfirmation();
        assertEvents(venue.rejectCancel(REJECTED, Reason.UNKNOWN_ORDER));
        assertThat(venue.takeRequests()).containsExactly("CANCEL 0 of 2");
        assertThat(venue.getWorkingNotional()).isEqualTo(400);
        venue.confirmCancel();
        venue.passTimeouts(1);
        venue.assertNothingRemains();
    }

    @Test
    void resyncAlsoTriesThatIdAfterARefusal() {
        startResyncAfterLostConfirmation();
        venue.rejectCancel(REJECTED, Reason.VENUE_REJECTED);
        assertThat(venue.passTimeouts(2)).containsExactly("CANCEL 0 of 2");
    }

    @Test
    void resyncEndsAnOrderThatIsUnknownUnderEachId() {
        startResyncAfterLostConfirmation();
        venue.rejectCancel(REJECTED, Reason.UNKNOWN_ORDER);
        assertEvents(venue.rejectCancel(REJECTED, Reason.UNKNOWN_ORDER));
        assertEvents(
                venue.rejectCancel(REJECTED, Reason.UNKNOWN_ORDER),
                "REPLACE_REJECTED 2 UNANSWERED_REQUEST",
                "CANCELED 1 VENUE_BREAK");
    }

    @Test
    void orderWhoseReplaceARestoreHasLostStaysReservedUntilItsCancelIsConfirmed() {
        fixture.startEpoch();
        fixture.applyEntry(new RestoreEntryEncoder().wrap(fixture.body, 0));
        venue.link.connect();
        venue.link.receive(InboundType.LOGON, 0);
        confirmReplace(2, 1, 20);
        venue.sendFill(2, 71, 15, 15, 5);
        venue.link.confirmSlots();
        assertThat(venue.passTimeouts(1)).containsExactly("CANCEL 0 of 1");
        venue.rejectCancel(VenueOrderStatus.WORKING, Reason.VENUE_REJECTED);
        assertThat(venue.getWorkingNotional()).isEqualTo(200);

        fixture.applyCommand(new Command.ConfirmCancels(1));

        assertThat(venue.passTimeouts(1)).isEmpty();
        assertThat(venue.getWorkingNotional()).isZero();
        assertThat(fixture.getExposure().positions().get(0).position()).isEqualTo(15);
        assertThat(fixture.engine.getSummary().sessions().get(0).hasBreak()).isFalse();
    }

    @Test
    void cancelOfOneVersionReleasesADetachedOrder() {
        fixture.replaceOrder(buy(2, 20, 20), 1);
        venue.takeRequests();
        fixture.applyCommand(new Command.CloseDay());
        fixture.applyCommand(new Command.DetachSessions(1));
        venue.link.fireTimer(200);
        assertThat(venue.takeRequests()).containsExactly("CANCEL 0 of 1", "CANCEL 0 of 2");

        venue.answerCancel(venue.cancels.get(0), InboundType.CANCEL_REJECTED, REJECTED, Reason.VENUE_REJECTED);
        venue.confirmCancel();
        venue.link.fireTimer(200);
        assertThat(venue.getWorkingNotional()).isZero();
    }

    @Test
    void replaceNamesTheEarlierPendingOneAfterTheLaterIsRejected() {
        ReportingVenue other = new ReportingVenue();
        other.openOrder(1, 10);
        other.fixture.replaceOrder(buy(2, 20, 20), 1);
        other.fixture.replaceOrder(buy(3, 30, 20), 1);
        other.takeRequests();
        other.link.receive(InboundType.REPLACE_REJECTED, 3);
        other.fixture.replaceOrder(buy(4, 40, 20), 1);
        assertThat(other.takeRequests()).containsExactly("REPLACE 4 of 2");
    }

    @Test
    void foreignIdThatDecodesAsAnUnusedDayIsABreak() {
        venue.link.tradingDay = 2004_12_18;
        venue.sendReport(InboundType.ACCEPTED, 1, VenueOrderStatus.WORKING, 0, 10);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
    }

    private void confirmReplace(long replaceId, long originalId, long quantity) {
        venue.sendReport(InboundType.REPLACED, replaceId, WORKING, 0, quantity, message -> {
            message.originalId.setId(FIRST_DAY, 1, originalId);
            message.orderQuantity = quantity;
        });
    }

    private void startResyncAfterLostConfirmation() {
        fixture.replaceOrder(buy(2, 20, 20), 1);
        assertThat(venue.passTimeouts(2)).containsExactly("REPLACE 2 of 1", "CANCEL 0 of 1");
        venue.link.receive(InboundType.UNEXPECTED, 0);
        fixture.applyCommand(new Command.ResyncSessions(1));
    }
}
