package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A Logon with ResetSeqNumFlag is unanswered at a takeover. The venue reads it after the successor's first order. */
class DelayedResetTest {
    private EngineFixture fixture;
    private SequencedLink link;

    @Test
    void sessionLogsOnAgainWithoutAnOperator() {
        rewindVenue(0);

        assertThat(link.queue.mayConnect()).isTrue();
    }

    @Test
    void rewindAfterTheLogonHasExpiredAwaitsTheOperator() {
        rewindVenue(TimeUnit.MINUTES.toNanos(3));

        assertThat(link.queue.mayConnect()).isFalse();
    }

    @Test
    void fillIsRecoveredAndOnlyTheOperatorEndsTheBreak() {
        rewindVenue(0);
        link.nextInboundNumber = 1;
        link.logOn();
        link.fireTimer(200);

        link.receive(InboundType.CANCELED, 1, message -> {
            message.hasOrderState = true;
            message.cumulativeQuantity = 4;
        });
        link.fireTimer(200);
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(80);
        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.VENUE_BREAK);

        fixture.applyCommand(new Command.ResyncSessions(1));
        link.fireTimer(200);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.RECONCILIATION_NEEDED);
    }

    private void rewindVenue(long delayNs) {
        fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        link = new SequencedLink(fixture);
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        link.connect();
        fixture.failOver();
        link.logOn();
        fixture.submitOrder(TestOrder.buy(1, 10, 20));
        link.receive(InboundType.ACCEPTED, 1);
        fixture.advanceTime(delayNs);
        link.nextInboundNumber = 1;
        link.receive(InboundType.LOGON, 1);
    }
}
