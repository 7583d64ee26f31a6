package com.rakestone.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.SessionControlType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The ranges and the timing of the adapter's ResendRequests. Each test plays the state machine, which assigns their slots. */
class ResendRequestTest extends FixAdapterFixture {
    private long nextSlot = 1;
    private long nextVenueNumber;
    private int answeredCount;

    @Test
    void longGapIsRequestedInRanges() throws IOException {
        startGap(25_001);
        assertThat(requestResend(1)).isEqualTo("1-10000");

        fillGap(1, 9_000);
        assertThat(pollResendDue()).isFalse();
        fillGap(9_000, 10_001);
        assertThat(pollResendDue()).isTrue();

        assertThat(requestResend(10_001)).isEqualTo("10001-20000");
        fillGap(10_001, 20_001);
        assertThat(requestResend(20_001)).isEqualTo("20001-25000");
    }

    @Test
    void rangeIsConfigurable() throws IOException {
        adapter = createAdapter(1, "max_resend_messages=2500");
        startGap(3_001);

        assertThat(requestResend(1)).isEqualTo("1-2500");
    }

    @Test
    void rejectedRangeIsShortenedAndStaysShort() throws IOException {
        startGap(3_001);
        assertThat(requestResend(1)).isEqualTo("1-3000");

        rejectRequest();

        assertThat(awaitResendDue()).isLessThanOrEqualTo(200);
        assertThat(requestResend(1)).isEqualTo("1-750");
        fillGap(1, 751);
        assertThat(pollResendDue()).isTrue();
        assertThat(requestResend(751)).isEqualTo("751-1500");
    }

    @Test
    void rangeThatCausesALogoutIsShorterOnTheNextConnection() throws IOException {
        startGap(3_001);
        requestResend(1);

        writeMessages("5|34=3002");
        venueSockets.get(0).close();
        runCycles(adapter, 200);
        startRecovery(1);
        writeMessages("A|34=3003");

        assertThat(requestResend(1)).isEqualTo("1-750");
    }

    @Test
    void unansweredRequestIsRepeatedAtGrowingIntervals() throws IOException {
        startGap(101);
        List<Integer> intervalsSeconds = new ArrayList<>();

        for (int count = 0; count < 6; count++) {
            requestResend(1);
            intervalsSeconds.add(Math.round(awaitResendDue() / 1000f));
        }

        assertThat(intervalsSeconds).containsExactly(5, 10, 20, 40, 60, 60);
    }

    @Test
    void lateResendIsNotRequestedAgainAtTheEndOfTheShorterRepetition() throws IOException {
        startGap(1_001);
        requestResend(1);
        awaitResendDue();
        assertThat(requestResend(1)).isEqualTo("1-250");

        fillGap(1, 500);

        assertThat(pollResendDue()).isFalse();
    }

    @Test
    void resendThatStopsEarlyIsContinuedAfterASecond() throws IOException {
        startGap(3_001);
        requestResend(1);

        fillGap(1, 2_501);

        assertThat(awaitResendDue()).isBetween(800, 1_000);
        assertThat(requestResend(2_501)).isEqualTo("2501-3000");
    }

    @Test
    void refusalOfEveryRangeIsJournaledOnlyAfterAboutHalfAMinute() throws IOException {
        startGap(10_001);
        int elapsedMs = 0;
        String range = "";

        while (!listConnectionEvents().contains(SessionControlType.RESEND_REFUSED) && elapsedMs < 100_000) {
            range = requestResend(1);
            rejectRequest();
            elapsedMs += awaitResendDue();
        }

        assertThat(range).isEqualTo("1-1");
        assertThat(elapsedMs).isBetween(20_000, 60_000);
    }

    private void startGap(long logonNumber) throws IOException {
        connectWithExpectedNumber(1);
        writeMessages("A|34=" + logonNumber);
        nextVenueNumber = logonNumber + 1;
    }

    /** Returns the range that the venue reads. */
    private String requestResend(long beginNumber) throws IOException {
        fillStream(OutboundQueue.Phase.RECOVERING, 1, ++nextSlot, OutboundMessage.Type.RESEND_REQUEST, beginNumber);
        runCycles(adapter, 10);
        return readOutput().replaceFirst(".*\\|7=(\\d+)\\|16=(\\d+)\\|.*", "$1-$2");
    }

    private void fillGap(long number, long nextNumber) throws IOException {
        writeMessages("4|34=" + number + "|43=Y|123=Y|36=" + nextNumber);
    }

    private void rejectRequest() throws IOException {
        writeMessages("3|34=" + nextVenueNumber++ + "|45=" + (nextSlot - 1));
    }

    private boolean pollResendDue() {
        int previousCount = answeredCount;
        answeredCount = Collections.frequency(listConnectionEvents(), SessionControlType.RESEND_DUE);
        return answeredCount > previousCount;
    }

    /** Returns the elapsed milliseconds, during which the venue sends Heartbeats. */
    private int awaitResendDue() throws IOException {
        int elapsedMs = 0;
        for (; !pollResendDue() && elapsedMs < 100_000; elapsedMs += 100) {
            writeMessages("0|34=" + nextVenueNumber++);
            runCycles(adapter, 90);
        }
        return elapsedMs;
    }
}
