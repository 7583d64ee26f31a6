package com.rakestone.engine;

import static com.rakestone.protocol.sbe.VenueOrderStatus.CANCELED;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore in which FIX session 1 logs on only after the others have replayed, or after the confirmation. */
class AbsentSessionRestoreTest {
    private static final int NEXT_DAY = EngineFixture.FIRST_DAY + 1;

    @Test
    void orderOfTheBackupIsReservedAndCanceledAfterAnotherSessionShowsTheNextDay() {
        ReportingVenue venue = restoreOrderIntoNextDay();
        assertThat(venue.getWorkingNotional()).isEqualTo(200L * 1);

        logOn(venue.link);
        finishReplay(venue.link);

        assertThat(venue.takeRequests()).hasSize(1).allMatch("CANCEL 0 of 1"::equals);
        venue.confirmCancel();
        assertResetEnds(venue);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void orderWhoseEndTheReplayShowsIsNotCanceled(boolean isFilled) {
        ReportingVenue venue = restoreOrderIntoNextDay();
        logOn(venue.link);

        if (isFilled) {
            venue.sendFill(1, 71, 10, 10, 0);
        } else {
            venue.sendReport(InboundType.CANCELED, 1, CANCELED, 0, 0);
        }
        finishReplay(venue.link);

        assertThat(venue.takeRequests()).isEmpty();
        assertResetEnds(venue);
    }

    @Test
    void excusedSessionRequestsEveryReportAtItsFirstLogon() {
        ReportingVenue venue = confirmRestoreWithoutVenue();

        venue.link.connect();
        venue.link.nextInboundNumber = 100;
        venue.link.receive(InboundType.LOGON, 0);

        assertThat(venue.link.takeMessages().stream().anyMatch(message -> message.endsWith("RESEND_REQUEST 1")))
                .isTrue();
    }

    /** The fill has no execution ID, so only its number shows that the backup has it. */
    @Test
    void excusedVenueThatRefusesALowNumberRepeatsNoFillOfTheBackup() {
        ReportingVenue venue = confirmRestoreWithoutVenue();
        venue.link.connect();
        venue.link.receive(InboundType.LOGOUT, 50);

        venue.link.nextInboundNumber = 1;
        logOn(venue.link);
        venue.link.receive(InboundType.HEARTBEAT, 0);
        venue.link.receive(InboundType.ACCEPTED, 1);
        venue.link.receiveExecution(InboundType.FILLED, 1, 0, 0, 10);
        venue.link.receiveExecution(InboundType.FILLED, 2, 72, 0, 7);

        assertThat(venue.fixture.getExposure().positions().get(0).position()).isEqualTo(17);
    }

    @Test
    void removalOfAnExcusedSessionReleasesTheOrderOfTheBackup() {
        ReportingVenue venue = restoreOrderIntoNextDay();

        removeExcusedSession(venue);

        assertThat(venue.getWorkingNotional()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "a removal releases only the orders that the opening of a lost day has deleted",
            withExceptions = AssertionError.class)
    void removalOfAnExcusedSessionReleasesAnOrderOfTheCurrentDay() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        restoreJournal(venue.fixture);

        removeExcusedSession(venue);

        assertThat(venue.getWorkingNotional()).isZero();
    }

    @Test
    @ExpectedToFail(value = "the removal deletes the row for the order's cancel", withExceptions = AssertionError.class)
    void orderOfARemovedExcusedSessionIsCanceledWhenItsVenueReturns() {
        ReportingVenue venue = restoreOrderIntoNextDay();
        removeExcusedSession(venue);
        venue.fixture.applyCommand(new Command.ApplyTopology(EngineFixture.createTopology(Capacities.DEFAULTS)));

        logOn(venue.link);
        finishReplay(venue.link);

        assertThat(venue.takeRequests()).contains("CANCEL 0 of 1");
    }

    private static void removeExcusedSession(ReportingVenue venue) {
        venue.fixture.applyCommand(new Command.AcceptJournal());
        venue.fixture.applyCommand(new Command.CloseDay());
        for (int venueId = 1; venueId <= 4; venueId++) {
            venue.fixture.applyCommand(new Command.DetachSessions(venueId));
        }
        assertThat(venue.getWorkingNotional()).isEqualTo(200);
        Topology base = EngineFixture.createTopology(Capacities.DEFAULTS);

        venue.fixture.sendCommand(new Command.ApplyTopology(new Topology(
                base.rulesVersion(),
                base.capacities(),
                base.sessions().subList(1, 4),
                base.routes().stream().filter(route -> route.sessionId() != 1).toList(),
                base.strategies(),
                base.sharing())));
    }

    private static ReportingVenue restoreOrderIntoNextDay() {
        ReportingVenue venue = new ReportingVenue();
        SequencedLink otherLink = new SequencedLink(venue.fixture, 2);
        otherLink.logOn();
        venue.openOrder(1, 10);
        restoreJournal(venue.fixture);
        logOn(otherLink);
        otherLink.tradingDay = NEXT_DAY;
        otherLink.receive(InboundType.ACCEPTED, 1);
        return venue;
    }

    private static ReportingVenue confirmRestoreWithoutVenue() {
        ReportingVenue venue = new ReportingVenue();
        venue.link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        venue.openOrder(1, 10);
        venue.link.receiveExecution(InboundType.FILLED, 1, 0, 0, 10);
        restoreJournal(venue.fixture);
        venue.fixture.applyCommand(new Command.AcceptJournal());
        venue.fixture.applyCommand(
                new Command.ApplyKeys(List.of(new KeyIdentity(Role.ADMIN_OPERATE, 1, 1, "operator"))));
        venue.fixture.applyCommand(new Command.ConfirmRestore());
        return venue;
    }

    private static void restoreJournal(EngineFixture fixture) {
        fixture.startEpoch();
        fixture.applyEntry(new RestoreEntryEncoder().wrap(fixture.body, 0));
    }

    private static void logOn(SequencedLink link) {
        link.connect();
        link.receive(InboundType.LOGON, 0);
    }

    private static void finishReplay(SequencedLink link) {
        link.confirmSlots();
        link.fireTimer(200);
    }

    private static void assertResetEnds(ReportingVenue venue) {
        venue.link.fireTimer(200);
        assertThat(venue.fixture.engine.getSummary().sessions().get(0).hasBreak())
                .isFalse();
        assertThat(venue.getWorkingNotional()).isZero();
    }
}
