package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RefusalsAroundResetTest {
    /** The venue has confirmed slot 2, and its refusals have since taken its numbers above those of that connection. */
    @ParameterizedTest
    @CsvSource({"2, 2 LOGON", "3, 4 LOGON"})
    void expectedNumberIdentifiesTheNumbering(long expectedNumber, String expectedLogon) {
        EngineFixture fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        SequencedLink link = new SequencedLink(fixture);
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        link.logOn();
        link.connect();
        link.nextInboundNumber = 1;
        link.receive(InboundType.LOGOUT, 0);
        link.connect();
        assertThat(link.takeMessages()).containsExactly("1 LOGON");

        link.nextInboundNumber = 40;
        link.receive(InboundType.LOGOUT, expectedNumber);
        link.connect();

        assertThat(link.takeMessages()).containsExactly(expectedLogon);
        assertThat(link.queue.getNextInboundNumber()).isEqualTo(expectedNumber == 2 ? 1 : 3);
    }

    /** Each refusal has consumed one number in both directions, so the new numbering has passed the previous one. */
    @Test
    void resetBehindRefusalsThatConsumeEveryLogonRaisesAnAlarm() {
        ReportingVenue venue = new ReportingVenue();
        SequencedLink link = venue.link;
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        venue.openOrder(1, 10);
        venue.sendFill(1, 71, 10, 10, 0);
        link.connect();
        link.nextInboundNumber = 1;
        for (int count = 0; count < 20; count++) {
            link.receive(InboundType.LOGOUT, 0);
            link.connect();
        }
        // The venue accepts only a Logon of the previous numbering, because number 1 is consumed.
        if (link.takeMessages().contains("1 LOGON")) {
            link.receive(InboundType.LOGOUT, 0);
            link.connect();
        }

        link.receive(InboundType.LOGON, 0);

        assertThat(venue.fixture.getActiveAlarms()).isNotEmpty();
    }

    /** An open order keeps the session in its numbering, and a takeover separates the refusals from the Logon. */
    @ParameterizedTest
    @EnumSource(names = {"NEVER", "VENUE_SCHEDULE", "LOGON_FLAG"})
    void resetBehindRefusalsRaisesOneAlarmWhileAnOrderIsOpen(SequenceResetPolicy policy) {
        ReportingVenue venue = new ReportingVenue();
        SequencedLink link = venue.link;
        venue.openOrder(1, 10);
        link.resetPolicy = policy;
        link.nextInboundNumber = 1;
        for (int count = 0; count < 20; count++) {
            link.connect();
            link.receive(InboundType.LOGOUT, 0);
        }
        venue.fixture.startEpoch();
        link.connect();

        link.receive(InboundType.LOGON, 0);
        assertThat(venue.fixture.getActiveAlarms()).containsExactly(Alarm.Kind.RECONCILIATION_NEEDED);

        venue.fixture.applyCommand(new Command.ClearBreaks());
        link.connect();
        link.receive(InboundType.LOGON, 0);
        assertThat(venue.fixture.getActiveAlarms()).isEmpty();
    }
}
