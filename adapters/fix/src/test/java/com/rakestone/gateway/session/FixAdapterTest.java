package com.rakestone.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.adapters.fix.CodecFixture;
import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.protocol.sbe.InboundMessageEntryDecoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Connections, input and reachability. */
class FixAdapterTest extends FixAdapterFixture {
    @Test
    void standbyProbesWithoutSendingAByte() throws IOException {
        runCycles(adapter, 2_500);

        assertThat(venueSockets).hasSize(3);
        for (Socket socket : venueSockets) {
            assertThat(socket.read(ByteBuffer.allocate(1))).isEqualTo(-1);
        }
        assertThat(adapter.isDirectlyReachable()).isTrue();
        assertThat(entries).isEmpty();
    }

    @Test
    void primaryLosesAFailedVenueOnlyAfterAStandbyHas() {
        VenueAdapter primary = createAdapter(1);
        primary.setServingEpoch(EPOCH);
        runCycles(adapter, 1_001);
        runCycles(primary, 1);
        listener.close();
        venueSockets.forEach(Socket::close);

        runCycles(adapter, 1_001);
        runCycles(primary, 1);
        assertThat(List.of(adapter.isDirectlyReachable(), primary.isDirectlyReachable()))
                .containsExactly(false, true);

        runCycles(primary, 3_100);
        assertThat(primary.isDirectlyReachable()).isFalse();
        assertThat(primary.getLastFailure()).contains("Connection refused");
    }

    @Test
    void garbledInputIsJournaledAndTheSessionReconnects() throws IOException {
        adapter.setServingEpoch(EPOCH);
        runCycles(adapter, 10);

        venueSockets.get(0).write(StandardCharsets.US_ASCII.encode("HTTP/1.1 400 Bad Request"));
        runCycles(adapter, 100);

        assertThat(PipelineFixture.filterByType(entries, InboundMessageEntryDecoder.TEMPLATE_ID))
                .extracting(entry ->
                        entry.decodeWith(new InboundMessageEntryDecoder()).type())
                .containsExactly(InboundType.GARBLED);
        assertThat(listConnectionEvents())
                .containsExactly(SessionControlType.CONNECT, SessionControlType.DISCONNECT, SessionControlType.CONNECT);
        assertThat(adapter.getLastFailure()).contains("does not start with 8=FIX.4.4");
    }

    @Test
    void messagesBetweenThoseOfAResendAreJournaledAgainInSequence() throws IOException {
        connectWithExpectedNumber(3);

        writeMessages("A|34=5", "2|34=6|7=1", "0|34=7|112=70", "B|34=3|43=Y", "0|34=8|112=80", "B|34=4|43=Y", "0|34=9");

        assertThat(listMessages())
                .endsWith(
                        "4 IGNORED PossDup",
                        "5 IGNORED PossDup",
                        "6 IGNORED PossDup",
                        "7 HEARTBEAT PossDup",
                        "8 HEARTBEAT PossDup",
                        "9 HEARTBEAT");
    }

    @Test
    void eachSkippedNumberOfAResendIsRevealedOnce() throws IOException {
        connectWithExpectedNumber(1);

        writeMessages("A|34=7", "B|34=1|43=Y", "B|34=3|43=Y", "B|34=4|43=Y", "B|34=6|43=Y", "B|34=2|43=Y");

        assertThat(listMessages())
                .extracting(text -> text.substring(0, 1))
                .containsExactly("7", "1", "3", "2", "3", "4", "6");
    }

    @Test
    void resetDiscardsTheKeptMessages() throws IOException {
        connectWithExpectedNumber(1);

        writeMessages("A|34=2", "0|34=3", "0|34=5", "4|34=1|43=Y|123=Y|36=3", "A|34=1|141=Y", "4|34=2|123=Y|36=5");

        assertThat(listMessages())
                .endsWith("2 IGNORED PossDup", "3 HEARTBEAT PossDup", "5 HEARTBEAT PossDup", "1 LOGON", "2 GAP_FILL");
    }

    @Test
    void gapFillDoesNotDiscardAReceivedMessage() throws IOException {
        connectWithExpectedNumber(1);

        writeMessages("A|34=2", "3|34=4|45=7", "4|34=1|43=Y|123=Y|36=7", "0|34=7");

        assertThat(listMessages())
                .endsWith(
                        "1 GAP_FILL PossDup",
                        "2 IGNORED PossDup",
                        "3 GAP_FILL PossDup",
                        "4 MESSAGE_REJECT PossDup",
                        "5 GAP_FILL PossDup",
                        "7 HEARTBEAT");
    }

    @Test
    void pausedInputStaysInTheSocketAndIsNoSilence() throws IOException {
        connectWithExpectedNumber(1);
        channel.isInputPaused = true;
        String fill = "|150=F|11=#1|17=E1|32=1|31=1";
        writeMessages("A|34=1", "8|34=2" + fill, "0|34=3");
        runCycles(adapter, 4_000);
        assertThat(listMessages()).containsExactly("1 LOGON");

        channel.isInputPaused = false;
        runCycles(adapter, 10);

        assertThat(listMessages()).containsExactly("1 LOGON", "3 HEARTBEAT");
        assertThat(venueSockets).hasSize(1);
    }

    @Test
    void pausedSessionReplacesAClosedConnectionOnlyForACancel() throws IOException {
        connectWithExpectedNumber(1);
        channel.isInputPaused = true;
        writeMessages("A|34=1", "8|34=2|150=F|11=#1|17=E1|32=1|31=1", "0|34=3");
        environment.network.resetConnections("host", "host");
        startRecovery(1, 2);
        runCycles(adapter, 500);
        assertThat(venueSockets).hasSize(1);

        channel.hasUnansweredCancel = true;
        runCycles(adapter, 500);

        assertThat(venueSockets).hasSize(2);
    }

    @Test
    void bodyLengthThatIsFarTooHighIsJournaledAsGarbled() throws IOException {
        connectWithExpectedNumber(1);
        writeMessages("A|34=1");
        venueSockets.get(0).write(CodecFixture.toBuffer("8=FIX.4.4|9=50000|35=8|34=2|49=ALPHA|56=FIRM1|10=000|"));
        writeMessages("0|34=3");

        runCycles(adapter, 4_000);

        assertThat(listMessages()).containsExactly("1 LOGON", "2 GARBLED");
    }

    @Test
    void closedPortIsJournaledOnce() {
        listener.close();
        adapter.setServingEpoch(EPOCH);

        runCycles(adapter, 500);

        assertThat(listConnectionEvents()).containsExactly(SessionControlType.REFUSED);
    }

    @Test
    void silentConnectionIsReplaced() {
        adapter.setServingEpoch(EPOCH);

        runCycles(adapter, 2_900);
        assertThat(venueSockets).hasSize(1);

        runCycles(adapter, 300);
        assertThat(venueSockets).hasSize(2);
        assertThat(adapter.getLastFailure()).isEqualTo("the venue sent no message for 3 s");
    }

    @Test
    void recoveryThatTimedOutGetsTwiceTheTime() {
        connectWithExpectedNumber(1);
        runCycles(adapter, 3_200);
        assertThat(venueSockets).hasSize(2);

        startRecovery(1);
        runCycles(adapter, 5_500);
        assertThat(venueSockets).hasSize(2);

        runCycles(adapter, 700);
        assertThat(venueSockets).hasSize(3);
    }

    @Test
    @ExpectedToFail(
            value = "only the logon timeout reveals a path that carries nothing",
            withExceptions = AssertionError.class)
    void pathThatCarriesNothingCausesAHandoverWithinOneSecond() {
        channel.isDownDuringDay = true;
        adapter.setServingEpoch(EPOCH);

        runCycles(adapter, 1_000);

        assertThat(adapter.isDirectlyReachable()).isFalse();
    }

    /** For its first second, this history equals that of {@link #pathThatCarriesNothingCausesAHandoverWithinOneSecond}. */
    @Test
    void venueThatStallsForTwoSecondsCausesNoHandover() {
        channel.isDownDuringDay = true;
        adapter.setServingEpoch(EPOCH);

        runCycles(adapter, 2_000);

        assertThat(adapter.isDirectlyReachable()).isTrue();
    }

    @Test
    void replicaWhoseLogonsFailLosesTheVenueUntilTheOutageEnds() throws IOException {
        channel.isDownDuringDay = true;
        adapter.setServingEpoch(EPOCH);
        refuseLogons(9_000, true);
        assertThat(adapter.isDirectlyReachable()).isTrue();

        refuseLogons(1_100, true);
        assertThat(adapter.isDirectlyReachable()).isFalse();
        adapter.setServingEpoch(0);
        refuseLogons(30_000, true);
        assertThat(adapter.isDirectlyReachable()).isFalse();

        channel.isDownDuringDay = false;
        refuseLogons(1, true);
        assertThat(adapter.isDirectlyReachable()).isTrue();
    }

    @Test
    void sessionThatTheFileLacksConnectsNowhereAndSaysWhy() {
        VenueAdapter unconfigured = createAdapter(2);
        unconfigured.setServingEpoch(EPOCH);

        runCycles(unconfigured, 100);

        assertThat(venueSockets).isEmpty();
        assertThat(unconfigured.getLastFailure()).contains("[sessions.fix] table for session 2", "restart");
    }

    /** Session 2 stands for a removed session whose saved settings this replica lacks. */
    @Test
    @ExpectedToFail(value = "a removed session's settings are not replicated", withExceptions = AssertionError.class)
    void removedSessionConnectsFromAReplicaWithANewDisk() {
        VenueAdapter removed = createAdapter(2);
        removed.setServingEpoch(EPOCH);

        runCycles(removed, 100);

        assertThat(venueSockets).isNotEmpty();
    }
}
