package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SessionControlType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The primary gap-fills order 1 in slot 3, and fails before it journals that. */
class LostGapFillTest {
    private EngineFixture fixture;
    private SequencedLink link;

    @Test
    void orderIsCanceledAtTheRecoveryAfterItsHaltHasEnded() {
        sendOrder();
        fixture.applyCommand(new Command.Halt(HaltTarget.FIRM));
        fixture.failOver();
        fixture.applyCommand(new Command.Resume(HaltTarget.FIRM));

        assertThat(recoverAndCheckForCancel()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void orderOfAResendIsCanceledAtTheRecoveryOnlyInGapFillMode(boolean isGapFillMode) {
        sendOrder();
        link.connect();
        if (isGapFillMode) {
            link.applyControl(SessionControlType.NO_RESENDS);
        }
        link.receive(InboundType.LOGON, 0);
        link.receive(InboundType.RESEND_REQUEST, 3);
        fixture.failOver();

        assertThat(recoverAndCheckForCancel()).isEqualTo(isGapFillMode);
    }

    private void sendOrder() {
        fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        link = new SequencedLink(fixture);
        link.logOn();
        fixture.submitOrder(TestOrder.buy(1, 10, 20));
    }

    private boolean recoverAndCheckForCancel() {
        link.connect();
        link.receive(InboundType.LOGON, 0);
        link.confirmSlots();
        return link.takeMessages().stream().anyMatch(message -> message.endsWith("CANCEL 0 of 1"));
    }
}
