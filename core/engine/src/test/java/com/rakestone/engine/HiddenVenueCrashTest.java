package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SessionControlType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Order 1 has slot 3 and order 2 has slot 4 when the connection is lost. The next inbound number is 3. */
class HiddenVenueCrashTest {
    private SequencedLink link;

    @Test
    void orderIsNotResentIfAnUnreadReportAnswersIt() {
        requestResendAboveGap();
        List<String> messages = new ArrayList<>(link.takeMessages());

        link.receiveResent(3, InboundType.ACCEPTED, 1);
        link.receiveResent(4, InboundType.GAP_FILL, 6);
        messages.addAll(link.takeMessages());

        assertThat(messages).containsSubsequence("3 GAP_FILL", "4 NEW_ORDER 2 resent");
    }

    @Test
    void orderIsResentIfNoUnreadReportAnswersIt() {
        requestResendAboveGap();

        link.receiveResent(3, InboundType.GAP_FILL, 6);

        assertThat(link.takeMessages()).contains("3 NEW_ORDER 1 resent", "4 NEW_ORDER 2 resent");
    }

    @Test
    void venueThatAwaitsTheResendGetsItWithoutTheFirstOrder() {
        requestResendAboveGap();

        link.fireTimer(1000);

        assertThat(link.takeMessages()).contains("3 GAP_FILL", "4 NEW_ORDER 2 resent");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void firstOrderIsNotResentAfterAnUnansweredOrLateLogon(boolean isLate) {
        loseConnection();
        link.connect();
        if (isLate) {
            link.fireTimer(1000);
        } else {
            link.applyControl(SessionControlType.DISCONNECT);
            link.connect();
        }

        assertThat(requestResend()).contains("3 GAP_FILL", "4 NEW_ORDER 2 resent");
    }

    @Test
    void connectionResetCostsNoOrder() {
        loseConnection();
        link.connect();

        assertThat(requestResend()).contains("3 NEW_ORDER 1 resent");
    }

    /** Up to the resend, this history equals that of {@link #connectionResetCostsNoOrder}. */
    @Test
    @ExpectedToFail(
            value = "a crash that loses the order's report too and delays no logon is invisible",
            withExceptions = AssertionError.class)
    void orderIsNotResentAfterACrashThatLeavesNoEvidence() {
        loseConnection();
        link.connect();

        assertThat(requestResend()).doesNotContain("3 NEW_ORDER 1 resent");
    }

    @Test
    @ExpectedToFail(value = "a late logon counts as evidence of a crash", withExceptions = AssertionError.class)
    void orderThatTheVenueNeverReceivedIsResentAfterALateLogon() {
        loseConnection();
        link.connect();
        link.fireTimer(1000);

        assertThat(requestResend()).contains("3 NEW_ORDER 1 resent");
    }

    private void loseConnection() {
        EngineFixture fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        link = new SequencedLink(fixture);
        link.logOn();
        fixture.submitOrder(TestOrder.buy(1, 10, 20));
        fixture.submitOrder(TestOrder.buy(2, 10, 20));
        link.applyControl(SessionControlType.DISCONNECT);
    }

    private void requestResendAboveGap() {
        loseConnection();
        link.connect();
        link.nextInboundNumber = 4;
        link.receive(InboundType.LOGON, 0);
        link.receive(InboundType.RESEND_REQUEST, 3);
    }

    private List<String> requestResend() {
        link.receive(InboundType.LOGON, 0);
        link.receive(InboundType.RESEND_REQUEST, 3);
        return link.takeMessages();
    }
}
