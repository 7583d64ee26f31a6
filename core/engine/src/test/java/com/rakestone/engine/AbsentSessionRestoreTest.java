package com.rakestone.engine;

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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore in which FIX session 1 logs on only after the others have replayed, or after the confirmation. */
class AbsentSessionRestoreTest {
    private static final int NEXT_DAY = EngineFixture.FIRST_DAY + 1;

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

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void excusedSessionIsRemovedOnlyOnceItsVenueIsReconciled(boolean opensNextDay) {
        ReportingVenue venue = new ReportingVenue();
        EngineFixture fixture = venue.fixture;
        venue.openOrder(1, 10);
        restoreJournal(fixture);
        if (opensNextDay) {
            fixture.applyCommand(new Command.OpenDay(NEXT_DAY));
        }
        fixture.applyCommand(new Command.AcceptJournal());
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(1, 4).forEach(venueId -> fixture.applyCommand(new Command.DetachSessions(venueId)));
        Topology base = EngineFixture.createTopology(Capacities.DEFAULTS);
        Command removal = new Command.ApplyTopology(new Topology(
                base.rulesVersion(),
                base.capacities(),
                base.sessions().subList(1, 4),
                base.routes().stream().filter(route -> route.sessionId() != 1).toList(),
                base.strategies(),
                base.sharing()));

        assertThat(fixture.sendCommand(removal).detail()).contains("confirm-cancels");
        fixture.applyCommand(new Command.ConfirmCancels(1));
        assertThat(fixture.sendCommand(removal).detail()).contains("statement");
        fixture.applyCommand(new Command.ReconcileRestore(1, fixture.wallClockNs, 0, false));
        fixture.applyCommand(removal);

        assertThat(venue.getWorkingNotional()).isZero();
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
        IntStream.rangeClosed(1, 4).forEach(venueId -> venue.fixture.applyCommand(new Command.ConfirmCancels(venueId)));
        venue.fixture.applyCommand(new Command.ReconcileRestore(1, venue.fixture.wallClockNs, 0, false));
        venue.fixture.applyCommand(new Command.ConfirmRestore(EngineFixture.FIRST_DAY));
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
}
