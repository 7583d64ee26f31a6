package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore from a backup in which a Logon with ResetSeqNumFlag is unanswered. */
class RestoredResetTest {
    @Test
    void firstLogonAfterTheRestoreHasNoResetFlag() {
        SequencedLink link = new SequencedLink(new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS)));
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        link.connect();
        assertThat(link.takeMessages()).containsExactly("1 LOGON 1");

        restoreJournal(link);

        assertThat(link.takeMessages()).containsExactly("2 LOGON");
    }

    @Test
    void fillOfTheNewNumberingIsBooked() {
        ReportingVenue venue = restoreDuringReset();

        venue.sendFill(2, 72, 7, 7, 3);

        assertThat(getPosition(venue)).isEqualTo(17);
    }

    @Test
    void fillOfTheBackupIsNotBookedAgainIfTheVenueNeverReadTheReset() {
        ReportingVenue venue = restoreDuringReset();
        venue.link.receive(InboundType.HEARTBEAT, 0);
        venue.link.receive(InboundType.ACCEPTED, 1);

        venue.sendFill(1, 71, 10, 10, 0);
        venue.sendFill(2, 72, 7, 7, 3);

        assertThat(getPosition(venue)).isEqualTo(17);
    }

    @Test
    void resyncRepeatsTheResetAtAVenueThatRefusesEveryOtherLogon() {
        SequencedLink link = new SequencedLink(new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS)));
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        link.connect();
        restoreJournal(link);

        assertThat(refuseLogonsAndResync(link)).contains("1 LOGON 1");
    }

    @Test
    void resyncResetsTheNumbersIfTheBackupHadNoPendingReset() {
        SequencedLink link = new SequencedLink(new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS)));
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        link.logOn();
        restoreJournal(link);

        assertThat(refuseLogonsAndResync(link)).contains("1 LOGON 1");
    }

    @ParameterizedTest
    @CsvSource({"LOGON_FLAG, 3, true", "VENUE_SCHEDULE, 1, true", "VENUE_SCHEDULE, 3, false", "NEVER, 3, false"})
    void onlyAResyncResetsTheNumbersAfterARefusal(SequenceResetPolicy policy, long refusalNumber, boolean isReset) {
        SequencedLink link = new SequencedLink(new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS)));
        link.resetPolicy = policy;
        link.logOn();
        restoreJournal(link);
        link.nextInboundNumber = refusalNumber;
        link.receive(InboundType.LOGOUT, 0);
        link.connect();
        assertThat(link.takeMessages()).containsExactly("4 LOGON");
        link.receive(InboundType.LOGOUT, 0);

        link.fixture.applyCommand(new Command.ResyncSessions(1));
        link.connect();

        assertThat(link.takeMessages()).containsExactly(isReset ? "1 LOGON 1" : "5 LOGON");
    }

    @Test
    void resetRaisesAnAlarmIfTheBackupHadNoRequest() {
        SequencedLink link = new SequencedLink(new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS)));
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        link.logOn();
        restoreJournal(link);
        refuseLogonsAndResync(link);

        link.nextInboundNumber = 1;
        link.receive(InboundType.LOGON, 0);

        assertThat(link.fixture.getActiveAlarms()).contains(Alarm.Kind.RECONCILIATION_NEEDED);
    }

    @Test
    void resyncKeepsTheNumbersOnceTheVenueHasAcceptedALogon() {
        SequencedLink link = new SequencedLink(new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS)));
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        link.logOn();
        restoreJournal(link);
        link.receive(InboundType.LOGOUT, 0);
        link.connect();
        link.receive(InboundType.LOGON, 0);

        link.fixture.applyCommand(new Command.ResyncSessions(1));
        link.connect();

        assertThat(link.takeMessages()).containsExactly("6 LOGON");
    }

    /** The venue refuses one Logon outside its hours, and would accept the next. */
    @Test
    void resyncThatDiscardsTheLostReportsLeavesTheRestoreWaitingForTheStatement() {
        SequencedLink link = new SequencedLink(new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS)));
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        link.connect();
        restoreJournal(link);
        link.receive(InboundType.LOGOUT, 0);

        link.fixture.applyCommand(new Command.ResyncSessions(1));
        link.nextInboundNumber = 1;
        link.logOn();
        link.fireTimer(200);
        link.fixture.applyCommand(new Command.AcceptJournal());
        IntStream.rangeClosed(1, 4).forEach(venueId -> link.fixture.applyCommand(new Command.ConfirmCancels(venueId)));

        assertThat(link.fixture
                        .sendCommand(new Command.ConfirmRestore(EngineFixture.FIRST_DAY))
                        .detail())
                .contains("waits for the statement");
    }

    private static List<String> refuseLogonsAndResync(SequencedLink link) {
        List<String> messages = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            link.receive(InboundType.LOGOUT, 0);
            link.fixture.applyCommand(new Command.ResyncSessions(1));
            link.connect();
            messages.addAll(link.takeMessages());
        }
        return messages;
    }

    /** Books a fill of 10, starts two connections with a resync's reset, and restores the journal before any reply. */
    private static ReportingVenue restoreDuringReset() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        venue.sendFill(1, 71, 10, 10, 0);
        venue.link.nextInboundNumber = 2;
        venue.link.receive(InboundType.HEARTBEAT, 0);
        venue.fixture.applyCommand(new Command.ResyncSessions(1));
        venue.link.connect();
        venue.link.connect();
        assertThat(venue.link.takeMessages()).containsExactly("1 LOGON 1");

        restoreJournal(venue.link);
        assertThat(venue.link.takeMessages()).containsExactly("2 LOGON");
        venue.link.nextInboundNumber = 1;
        venue.link.receive(InboundType.LOGON, 0);
        return venue;
    }

    private static void restoreJournal(SequencedLink link) {
        link.fixture.startEpoch();
        link.fixture.applyEntry(new RestoreEntryEncoder().wrap(link.fixture.body, 0));
        link.connect();
    }

    private static long getPosition(ReportingVenue venue) {
        return venue.fixture.getExposure().positions().get(0).position();
    }
}
