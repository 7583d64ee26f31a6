package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class VenueOutageScenarioTest extends ClusterScenario {
    /** A venue accepts an order and is then silent for two minutes. */
    @Test
    void silentVenueKeepsExposureReservedAndBlocksNoOtherVenue() {
        startCluster();
        awaitEvent(sendOrder(), EventType.ACCEPTED);

        venue.setPaused(true);
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(queryWorkingNotional()).isEqualTo(QUANTITY * RESTING_PRICE);
        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.SESSION_DOWN);
        assertThat(awaitEvent(sendOrder(strategy, otherVenue, CROSSING_PRICE), EventType.FILLED))
                .isLessThan(Duration.ofMillis(10));
        venue.setPaused(false);
        invariants.getHistory().exemptFromWaitLimit(0, "the venue was paused");
        invariants.settleAndCheck();
    }

    /** Two orders are acked while their venue is down. One is canceled, and the kill switch ends the other. */
    @Test
    void unsentOrdersEndWithoutReachingTheVenue() {
        startCluster();
        venue.kill();
        TraceRow canceledOrder = sendOrder();
        TraceRow killedOrder = sendOrder();
        awaitEvent(sendCancel(canceledOrder), EventType.ACKED);
        executeCommand(new Command.Kill(HaltTarget.FIRM));

        venue.start();

        invariants.settleAndCheck();
        assertThat(listEventTypes(canceledOrder)).containsExactly(EventType.ACKED, EventType.CANCELED);
        assertThat(listEventTypes(killedOrder)).containsExactly(EventType.ACKED, EventType.CANCELED);
        assertThat(listLedgerIds(LedgerRowType.NEW)).isEmpty();
    }

    /** The primary crashes, and the venue cancels the session's orders on the disconnect. */
    @Test
    void cancelOnDisconnectIsReportedAndNothingIsEnteredAgain() {
        startCluster("cancel_on_disconnect=true");
        TraceRow order = sendOrder();
        awaitEvent(order, EventType.ACCEPTED);

        primary.kill();

        invariants.settleAndCheck();
        assertThat(listEvents(order)).last().extracting(event -> event.reason).isEqualTo(Reason.VENUE_DISCONNECT);
        assertThat(queryWorkingNotional()).isZero();
        assertArrivedOrders(order);
    }

    /** A new logon would make this venue cancel every order. */
    @Test
    void changeOfReferenceDataKeepsTheVenueLogon() {
        startCluster("cancel_on_disconnect=true");
        TraceRow order = sendOrder();
        awaitEvent(order, EventType.ACCEPTED);

        executeCommand(new Command.RevokeKeys(Role.ADMIN_VIEW, 1, 2));

        invariants.settleAndCheck();
        assertThat(venue.listRows(LedgerRowType.LOGON)).hasSize(1);
        assertThat(listEventTypes(order)).doesNotContain(EventType.CANCELED);
    }
}
