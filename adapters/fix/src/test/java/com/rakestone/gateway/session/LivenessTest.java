package com.rakestone.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.SessionControlType;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** An open session whose venue stops writing, or stops reading. */
class LivenessTest extends FixAdapterFixture {
    private int nextNumber = 2;

    @Test
    void idleSilenceGetsATestRequestBeforeTheDisconnect() throws IOException {
        openSession("");

        runCycles(adapter, 1_900);
        assertThat(listConnectionEvents()).containsExactly(SessionControlType.CONNECT);
        runCycles(adapter, 300);
        assertThat(listConnectionEvents()).containsExactly(SessionControlType.CONNECT, SessionControlType.PROBE);
        runCycles(adapter, 1_000);
        assertThat(listConnectionEvents()).contains(SessionControlType.DISCONNECT);
    }

    @Test
    void longerIntervalOfTheLogonReplyExtendsTheTimeouts() throws IOException {
        openSession("|108=5");

        runCycles(adapter, 5_900);
        assertThat(listConnectionEvents()).containsExactly(SessionControlType.CONNECT);
        runCycles(adapter, 5_000);
        assertThat(listConnectionEvents()).containsExactly(SessionControlType.CONNECT, SessionControlType.PROBE);
        assertThat(getLastControl().heartbeatIntervalMs()).isEqualTo(1_000);
    }

    @Test
    void shorterIntervalOfTheLogonReplyMakesHeartbeatsMoreFrequent() throws IOException {
        adapter = createAdapter(1, "heartbeat_interval_seconds=30");
        openSession("|108=5");

        runCycles(adapter, 20_000);

        assertThat(getLastControl().heartbeatIntervalMs()).isEqualTo(5_000);
        assertThat(listConnectionEvents()).containsExactly(SessionControlType.CONNECT);
    }

    @Test
    void venueThatOnlyWritesIsDownUntilItAnswers() throws IOException {
        openSession("");
        fillStream(OutboundQueue.Phase.OPEN, 1, 2, OutboundMessage.Type.TEST_REQUEST, 1);

        writeUnrequestedMessages(1_400);
        assertThat(getLastControl().type()).isEqualTo(SessionControlType.SILENT_TIMER);

        writeMessages("0|34=" + nextNumber + "|112=1");
        runCycles(adapter, 200);
        assertThat(getLastControl().type()).isEqualTo(SessionControlType.TIMER);
    }

    @Test
    void venueThatOnlyWritesGetsANewConnection() throws IOException {
        openSession("");
        fillStream(OutboundQueue.Phase.OPEN, 1, 2, OutboundMessage.Type.TEST_REQUEST, 1);

        writeUnrequestedMessages(11_500);
        assertThat(venueSockets).hasSize(1);
        writeUnrequestedMessages(1_000);

        assertThat(venueSockets).hasSize(2);
        assertThat(adapter.getLastFailure()).contains("answered neither");
    }

    private void writeUnrequestedMessages(int durationMs) throws IOException {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
            writeMessages(
                    "8|34=" + nextNumber + "|150=F|11=#1|17=E" + nextNumber + "|32=1|31=1", "0|34=" + (nextNumber + 1));
            nextNumber += 2;
            runCycles(adapter, 90);
        }
    }
}
