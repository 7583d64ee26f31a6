package com.rakestone.gateway.session;

import static com.rakestone.protocol.RequestRecord.CANCEL;
import static com.rakestone.protocol.RequestRecord.NEW;
import static com.rakestone.protocol.RequestRecord.REPLACE;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.LoginState;
import com.rakestone.gateway.adapters.ouch.Packets;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OuchAdapterTest {
    private final OuchAdapterFixture fixture = new OuchAdapterFixture();

    @Test
    void loginWaitsForItsCommittedEntrySoThatADeposedPrimaryEvictsNobody() throws IOException {
        fixture.runCycles(2000);
        assertThat(fixture.readPackets()).isEmpty();

        fixture.setPhase(LoginState.Phase.LOGIN_DUE, 5);
        fixture.writePackets(
                "'+' 'welcome'",
                "'A' '      DAY1' '                   5'",
                "'H'",
                "'S'" + Packets.MESSAGES.get(0),
                "'S'" + Packets.MESSAGES.get(4),
                "'Z'");

        assertThat(fixture.readPackets()).startsWith("L");
        assertThat(fixture.listEntries())
                .startsWith("CONNECT", "LOGIN_ACCEPTED 5", "A 5", "E 6", "END_OF_SESSION 7", "DISCONNECT");
    }

    @Test
    void probeLogsOutWithoutAQueryOrAReport() throws IOException {
        fixture.setPhase(LoginState.Phase.LOGIN_DUE, 0);
        fixture.writePackets("'A' '      DAY1' '                   9'", "'S'" + Packets.MESSAGES.get(4));

        assertThat(fixture.listEntries()).containsExactly("CONNECT", "LOGIN_ACCEPTED 9", "DISCONNECT", "CONNECT");
    }

    @Test
    void voidOrderFollowsSkippedRequestsUnlessANewOrderDoes() throws IOException {
        fixture.openSession();
        fixture.queueRequest(NEW, 0, true);
        fixture.queueRequest(NEW, 0, false);
        fixture.queueRequest(NEW, 0, true);
        fixture.queueRequest(NEW, 0, true);
        fixture.queueRequest(CANCEL, 3, false);
        fixture.queueRequest(REPLACE, 2, true);
        fixture.queueRequest(CANCEL, 1, true);
        fixture.runCycles(5);

        assertThat(fixture.readPackets()).containsExactly("O 2", "VOID 4", "X 3", "VOID 6");
    }

    @Test
    void idleSessionSendsHeartbeatsAndEndsAfterTheVenuesSilence() throws IOException {
        fixture.openSession().runCycles(2900);
        assertThat(fixture.readPackets()).containsExactly("R", "R", "R");

        fixture.runCycles(300);
        assertThat(fixture.adapter.getLastFailure()).isEqualTo("the venue sent no packet for 3000 ms");
    }

    @Test
    void unansweredOrderEndsAConnectionThatStillHasHeartbeats() throws IOException {
        fixture.openSession().queueRequest(NEW, 0, false);
        for (int second = 0; second < 3; second++) {
            fixture.runCycles(900);
            fixture.writePackets("'H'");
        }
        fixture.runCycles(600);

        assertThat(fixture.adapter.getLastFailure()).isEqualTo("the venue answered no request for 3000 ms");
    }

    @Test
    void throttleCountsVoidOrders() throws IOException {
        OuchAdapterFixture throttled = new OuchAdapterFixture("max_requests_per_second=20").openSession();
        throttled.runCycles(1100);
        for (int count = 0; count < 8; count++) {
            throttled.queueRequest(NEW, 0, true);
            throttled.queueRequest(CANCEL, 1, false);
        }
        throttled.readPackets();
        throttled.runCycles(280);

        assertThat(throttled.readPackets()).containsExactly("VOID 1", "X 1", "VOID 3", "X 1", "VOID 5", "X 1");
    }

    @ParameterizedTest
    @CsvSource(quoteCharacter = '"', textBlock = """
            'S' 'Y' 00, GARBLED_REPORT 6
            'S', GARBLED_REPORT 6
            'Y', GARBLED_PACKET 6
            'H' 00, GARBLED_PACKET 6
            "", GARBLED_PACKET 6
            'A' '      DAY2' '                   1', GARBLED_PACKET 6
            """)
    void garbledInputEndsTheConnectionBeforeAnyLaterReport(String packet, String expectedEntry) throws IOException {
        fixture.openSession().writePackets(packet, "'S'" + Packets.MESSAGES.get(4));

        assertThat(fixture.listEntries())
                .containsSequence("Q 5", expectedEntry, "DISCONNECT")
                .doesNotContain("E 6", "E 7");
    }

    @ParameterizedTest
    @CsvSource({"A, DISCONNECT, username or the password", "S, SESSION_UNAVAILABLE, holds another one"})
    void rejectedLoginNamesItsCause(char code, String expectedEntry, String expectedFailure) throws IOException {
        fixture.setPhase(LoginState.Phase.LOGIN_DUE, 5);
        fixture.writePackets("'J" + code + "'");

        assertThat(fixture.listEntries()).startsWith("CONNECT", expectedEntry);
        assertThat(fixture.adapter.getLastFailure()).contains(expectedFailure);
    }
}
