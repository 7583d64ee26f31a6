package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SessionControlType;
import org.junit.jupiter.api.Test;

/** An operator sets a FIX session's numbers. After the logon, the next slot and number are 3. */
class OperatorNumbersTest {
    private final ReportingVenue venue = new ReportingVenue();
    private final EngineFixture fixture = venue.fixture;
    private final SequencedLink link = venue.link;

    @Test
    void onlyADisconnectedFixSessionAcceptsValidNumbers() {
        assertThat(fixture.sendCommand(new Command.SetSequenceNumbers(1, 9, 9)).detail())
                .contains("is logged on");
        link.applyControl(SessionControlType.DISCONNECT);
        assertThat(fixture.sendCommand(new Command.SetSequenceNumbers(2, 9, 9)).detail())
                .contains("no sequence numbers");
        assertThat(fixture.sendCommand(new Command.SetSequenceNumbers(1, -1, 9)).status())
                .isEqualTo(CommandResult.Status.REFUSED);

        assertThat(fixture.engine.getSummary().sessions().get(0))
                .returns(3L, EngineSummary.Session::nextOutboundNumber)
                .returns(3L, EngineSummary.Session::nextInboundNumber);
    }

    @Test
    void numberingBreakContinuesAtTheOperatorsNumbersWithoutAReset() {
        venue.openOrder(1, 10);
        link.connect();
        link.receive(InboundType.LOGOUT, 500);
        assertThat(link.queue.mayConnect()).isFalse();

        fixture.applyCommand(new Command.SetSequenceNumbers(1, 500, 70));
        fixture.applyCommand(new Command.ResyncSessions(1));
        link.connect();
        link.nextInboundNumber = 70;
        link.receive(InboundType.LOGON, 0);

        assertThat(link.takeMessages()).containsExactly("500 LOGON", "501 TEST_REQUEST");
        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.RECONCILIATION_NEEDED);
    }

    @Test
    void cancelAfterALowerNumberStillFollowsTheSlotOfItsUnconfirmedOrder() {
        for (int count = 0; count < 20; count++) {
            link.applyControl(SessionControlType.PROBE);
        }
        long orderSlot = link.queue.getNextSlot();
        fixture.submitOrder(buy(1, 10, 20));
        link.applyControl(SessionControlType.DISCONNECT);

        fixture.applyCommand(new Command.SetSequenceNumbers(1, 3, 0));
        link.logOn();

        assertThat(venue.passTimeouts(2)).startsWith("CANCEL 0 of 1");
        assertThat(venue.cancels.get(0).getSequenceNumber()).isGreaterThan(orderSlot);
    }
}
