package com.rakestone.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.VenueRequestCodec;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.OrderWithheldEntryDecoder;
import com.rakestone.protocol.sbe.SessionDownEntryDecoder;
import com.rakestone.protocol.sbe.SessionReconciledEntryDecoder;
import com.rakestone.protocol.sbe.VenueExecutionReportDecoder;
import com.rakestone.protocol.sbe.VenueLogonAcceptedDecoder;
import com.rakestone.protocol.sbe.VenueLogonRefusedDecoder;
import com.rakestone.protocol.sbe.VenueOrderReportDecoder;
import com.rakestone.protocol.sbe.VenueRequestNumberEntryDecoder;
import com.rakestone.protocol.sbe.VenueStatusReplyDecoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VenueSessionTest {
    @Test
    void queriesEveryRequestInDoubtAndSendsOnlyThoseThatTheVenueLacks() {
        SessionFixture fixture = new SessionFixture(300);
        fixture.lastReceivedNumber = 100;

        fixture.acceptLogon(100, 0, 0);
        assertThat(fixture.queriedNumbers).isEqualTo(listNumbers(1, 300));
        assertThat(fixture.session.adapter.getNotReceivedCount()).isEqualTo(200);
        assertThat(fixture.sentNumbers).isEmpty();

        fixture.applyReconciliation(100);
        assertThat(fixture.sentNumbers).isEqualTo(listNumbers(101, 300));
        assertThat(fixture.getBreakCauses()).isEmpty();
    }

    @Test
    void reconciliationOfAnotherLogonPermitsNoSend() {
        SessionFixture fixture = new SessionFixture(2);
        fixture.acceptLogon(0, 0, 0);

        fixture.session.adapter.onSessionReconciled(SessionFixture.EPOCH, fixture.logonNumber - 1, 0);
        fixture.session.adapter.onSessionReconciled(SessionFixture.EPOCH - 1, fixture.logonNumber, 0);
        fixture.runUntilIdle();

        assertThat(fixture.sentNumbers).isEmpty();
    }

    @Test
    void requestsThatTheStateMachineCountsAsReceivedAreNotResent() {
        SessionFixture fixture = new SessionFixture(5);
        fixture.acceptLogon(0, 0, 0);
        fixture.queue.lastRequestNumber = 6;

        fixture.applyReconciliation(5);

        assertThat(fixture.sentNumbers).containsExactly(6L);
    }

    @Test
    void requestsMadeDuringTheLogonDoNotHideAnUnknownRequest() {
        SessionFixture fixture = new SessionFixture(2);
        fixture.lastReceivedNumber = 3;
        fixture.queue.lastRequestNumber = 4;

        fixture.acceptLogon(3, 0, 0);

        assertThat(fixture.getBreakCauses()).containsExactly(BreakCause.UNKNOWN_REQUEST);
    }

    @Test
    void contradictingStatusCountsOnlyTheRequestsInDoubtAsReceived() {
        SessionFixture fixture = new SessionFixture(3);
        fixture.lastReceivedNumber = 2;
        fixture.queue.lastRequestNumber = 4;

        fixture.acceptLogon(1, 0, 0);

        assertThat(fixture.getBreakCauses()).containsExactly(BreakCause.STATUS_MISMATCH);
        assertThat(fixture.getEntries(VenueRequestNumberEntryDecoder.TEMPLATE_ID))
                .map(entry ->
                        entry.decodeWith(new VenueRequestNumberEntryDecoder()).lastRequestNumber())
                .containsExactly(1L);
        assertThat(fixture.getEntries(SessionReconciledEntryDecoder.TEMPLATE_ID))
                .map(entry ->
                        entry.decodeWith(new SessionReconciledEntryDecoder()).lastRequestNumber())
                .containsExactly(3L);
    }

    @Test
    void reportGapCausesOneNewLogonAndDoesNotBlockRequestsIfItPersists() {
        SessionFixture fixture = new SessionFixture(1);
        fixture.acceptLogon(0, 0, 0);

        fixture.sendReports(1, 3);
        assertThat(fixture.logonNumber).isEqualTo(2);

        fixture.acceptLogon(0, 3, 0);
        fixture.sendReports(1, 3);
        fixture.applyReconciliation(0);
        assertThat(fixture.logonNumber).isEqualTo(2);
        assertThat(fixture.sentNumbers).containsExactly(1L);
        assertThat(fixture.getBreakCauses()).containsExactly(BreakCause.REPORTS_UNAVAILABLE);
    }

    @Test
    void repeatedReportIsNoGap() {
        SessionFixture fixture = new SessionFixture(0);
        fixture.acceptLogon(0, 0, 0);

        fixture.sendReports(1, 2, 1, 3);

        assertThat(fixture.logonNumber).isEqualTo(1);
        assertThat(fixture.getJournaledSequences()).containsExactly(1L, 2L, 1L, 3L);
    }

    @Test
    void replayTimesOutOnlyWithoutProgress() {
        SessionFixture fixture = new SessionFixture(0);
        fixture.acceptLogon(0, 2, 0);
        fixture.runCycles(4_000);
        fixture.sendReports(1);
        fixture.runCycles(4_000);
        assertThat(fixture.logonNumber).isEqualTo(1);

        fixture.runCycles(2_000);

        assertThat(fixture.logonNumber).isEqualTo(2);
        assertThat(fixture.getEntries(SessionDownEntryDecoder.TEMPLATE_ID)).isNotEmpty();
        assertThat(fixture.getEntries(SessionReconciledEntryDecoder.TEMPLATE_ID))
                .isEmpty();
    }

    @Test
    void refusalReportsTheEpochOfTheVenueUnlessItWouldOverflow() {
        SessionFixture fixture = new SessionFixture(0);

        fixture.refuseLogon(Long.MAX_VALUE);
        fixture.refuseLogon(7);

        assertThat(fixture.refusingEpochs).containsExactly(7L);
    }

    @ParameterizedTest
    @ValueSource(
            ints = {
                VenueOrderReportDecoder.TEMPLATE_ID,
                VenueExecutionReportDecoder.TEMPLATE_ID,
                VenueStatusReplyDecoder.TEMPLATE_ID,
                VenueLogonAcceptedDecoder.TEMPLATE_ID,
                VenueLogonRefusedDecoder.TEMPLATE_ID
            })
    void truncatedFrameEndsOnlyTheConnection(int type) {
        SessionFixture fixture = new SessionFixture(0);
        fixture.acceptLogon(0, 0, 0);

        fixture.sendEmptyFrame(type);

        assertThat(fixture.logonNumber).isEqualTo(2);
    }

    @Test
    void burstAfterAnIdlePeriodStaysWithinTheThrottle() {
        SessionFixture fixture = new SessionFixture(0);
        fixture.acceptLogon(0, 0, 2_000);
        fixture.applyReconciliation(0);
        fixture.runCycles(3_000);

        fixture.queue.lastRequestNumber = 10_000;
        fixture.runCycles(1_000);

        assertThat(fixture.sentNumbers).hasSizeBetween(1_900, 2_000);
    }

    @Test
    void venueWithAnotherNameGetsNoRequest() {
        SessionFixture fixture = new SessionFixture(1);
        fixture.venueName = "OTHER";

        fixture.acceptLogon(0, 0, 0);
        fixture.runCycles(1_500);

        assertThat(fixture.getEntries(SessionReconciledEntryDecoder.TEMPLATE_ID))
                .isEmpty();
        assertThat(fixture.getEntries(SessionDownEntryDecoder.TEMPLATE_ID)).isNotEmpty();
    }

    @Test
    void ordersThatExpireWhileTheSocketIsFullAreWithheld() {
        SessionFixture fixture = new SessionFixture(0);
        fixture.acceptLogon(0, 0, 0);
        fixture.applyReconciliation(0);
        fixture.isVenueReading = false;
        long deadlineNs = fixture.getTimeNs() + TimeUnit.MILLISECONDS.toNanos(40);
        listNumbers(1, 1_999).forEach(number -> fixture.queue.sendDeadlinesByNumber.put(number, deadlineNs));
        fixture.queue.lastRequestNumber = 2_000;
        fixture.runUntilIdle();
        fixture.isVenueReading = true;
        fixture.runCycles(200);

        int writtenCount = fixture.sentNumbers.size() - 1;
        assertThat(writtenCount)
                .isBetween(1, PipelineFixture.BUFFER_SIZES.sendCapacity() / VenueRequestCodec.ORDER_FRAME_LENGTH + 1);
        assertThat(fixture.sentNumbers)
                .containsSequence(listNumbers(1, writtenCount))
                .endsWith(2_000L);
        assertThat(fixture.getEntries(OrderWithheldEntryDecoder.TEMPLATE_ID)).hasSize(1_999 - writtenCount);
    }

    @Test
    void orderThatIsKilledInTheRequestStreamIsWithheldWithItsCancel() {
        SessionFixture fixture = startSending(10);
        fixture.queue.lastRequestNumber = 2;
        fixture.runCycles(2);

        fixture.queue.withheldNumbers.add(2L);
        fixture.queue.kindsByNumber.putAll(Map.of(3L, RequestRecord.CANCEL, 5L, RequestRecord.CANCEL));
        // Request 4 is another order, which reuses the handle.
        fixture.queue.orderHandlesByNumber.putAll(Map.of(3L, 2, 4L, 2, 5L, 2));
        fixture.queue.lastRequestNumber = 5;
        fixture.runCycles(500);

        assertThat(fixture.sentNumbers).containsExactly(1L, 4L, 5L);
    }

    @Test
    void cancelAfterAWithheldReplaceIsSent() {
        SessionFixture fixture = startSending(0);
        fixture.queue.kindsByNumber.putAll(Map.of(2L, RequestRecord.REPLACE, 3L, RequestRecord.CANCEL));
        fixture.queue.orderHandlesByNumber.putAll(Map.of(2L, 1, 3L, 1));
        fixture.queue.withheldNumbers.add(2L);
        fixture.queue.lastRequestNumber = 3;

        fixture.runUntilIdle();

        assertThat(fixture.sentNumbers).containsExactly(1L, 3L);
    }

    @Test
    void reportsStayUnreadWhileTooManyAreUnapplied() {
        SessionFixture fixture = startSending(0);

        fixture.sendReports(LongStream.rangeClosed(1, 12).toArray());
        assertThat(fixture.getJournaledSequences()).hasSize(SessionFixture.MAX_UNAPPLIED_REPORTS);

        fixture.queue.lastReportSequence = 4;
        fixture.runUntilIdle();
        assertThat(fixture.getJournaledSequences()).isEqualTo(listNumbers(1, 12));
    }

    private static SessionFixture startSending(int maxRequestsPerSecond) {
        SessionFixture fixture = new SessionFixture(0);
        fixture.acceptLogon(0, 0, maxRequestsPerSecond);
        fixture.applyReconciliation(0);
        return fixture;
    }

    private static List<Long> listNumbers(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }
}
