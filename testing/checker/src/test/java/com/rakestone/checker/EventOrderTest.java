package com.rakestone.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.ImportedEvent;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.checker.result.Check;
import com.rakestone.checker.result.Violation;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.util.Collections;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 4: a strategy sees its events in journal order, with no gaps. */
class EventOrderTest {
    private final HistoryRecorder history = new HistoryRecorder();

    @ParameterizedTest
    @CsvSource({"2,3", "1,3", "1,1", "1,0"})
    void sequencesMustBeDenseFromOne(long firstSequence, long secondSequence) {
        history.completeRequest(history.sendNew(1));
        history.events.get(0).event.sequence = firstSequence;
        history.events.get(1).event.sequence = secondSequence;
        assertThat(history.getFailedChecks()).containsExactly(Check.SEQUENCE);
    }

    @Test
    void partialDayMayStartAtAnySequenceAndReportEarlierOrdersButHasNoGap() {
        TraceRow earlierOrder = history.completeRequest(history.sendNew(1));
        history.trace.clear();
        history.events.clear();
        history.metadata.partialDay(true);
        history.completeFill(earlierOrder, 10);
        history.completeRequest(history.sendNew(2));
        assertThat(history.getFailedChecks()).isEmpty();
        assertThat(history.checkHistory().skippedChecks()).contains(Check.LIFECYCLE, Check.JOURNAL_EXPOSURE);

        history.events.get(2).event.sequence++;
        assertThat(history.getFailedChecks()).containsExactly(Check.SEQUENCE);
    }

    @Test
    void journalIndexMayRepeatButNotDecrease() {
        history.completeRequest(history.sendNew(1));
        history.events.get(0).event.journalIndex++;
        assertThat(history.checkHistory().violations()).isEmpty();

        history.events.get(0).event.journalIndex++;
        assertThat(history.getFailedChecks()).containsExactly(Check.JOURNAL_ORDER);
    }

    @Test
    void journalTimeMustNotDecrease() {
        history.completeRequest(history.sendNew(1));
        history.events.get(1).event.journalTimeNs = history.events.get(0).event.journalTimeNs - 1;
        assertThat(history.getFailedChecks()).containsExactly(Check.JOURNAL_ORDER);
    }

    @Test
    void reportMustFollowTheAck() {
        TraceRow order = history.sendNew(1);
        history.recordArrival(order);
        history.completeReport(order, VenueRowType.ACCEPTED);
        history.receiveAck(order);
        assertThat(history.getFailedChecks()).containsExactly(Check.LIFECYCLE);
    }

    @Test
    void completeFillMayPrecedeAccepted() {
        TraceRow order = history.receiveAck(history.sendNew(1));
        history.recordArrival(order);
        history.completeFill(order, 100);
        history.completeReport(order, VenueRowType.ACCEPTED);
        assertThat(history.checkHistory().violations()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ACCEPTED", "REJECTED", "CANCELED", "CANCEL_REJECTED"})
    void filledOrderAcceptsNoFurtherAnswer(VenueRowType type) {
        TraceRow order = history.completeRequest(history.sendNew(1));
        history.completeFill(order, 100);
        history.completeReport(order, type);
        assertThat(history.getFailedChecks()).containsExactly(Check.LIFECYCLE);
    }

    @Test
    void cancelOfDeniedOrderMustNotBeAcked() {
        TraceRow order = history.receiveDenial(history.sendNew(1), Reason.RATE_LIMIT);
        history.recordArrival(history.receiveAck(history.sendCancel(2, order)));
        assertThat(history.getFailedChecks()).containsExactly(Check.LIFECYCLE);
    }

    @ParameterizedTest
    @CsvSource({"1,ALPHA,1", "2,ALPHA,1", "1,BRAVO,0"})
    void reportsKeepTheirOrderWithinASession(int secondStrategyId, String secondVenue, int violationCount) {
        TraceRow first = history.completeRequest(history.sendNew(1));
        TraceRow second = history.sendNew(2, secondVenue, Side.BUY, 100);
        second.strategyId = secondStrategyId;
        history.completeRequest(second);
        VenueRow earlierFill = history.recordFill(first, 1, first.price);
        history.completeFill(second, 1);
        history.receiveReport(first, earlierFill);
        assertThat(history.checkHistory().violations())
                .extracting(Violation::check)
                .isEqualTo(Collections.nCopies(violationCount, Check.REPORT_ORDER));
    }

    @ParameterizedTest
    @CsvSource({"true,false,0", "false,false,2", "true,true,1"})
    void onlyAnImportedExecutionMayOvertakeReports(boolean isImported, boolean swapsReports, int violationCount) {
        TraceRow order = history.completeRequest(history.sendNew(1));
        VenueRow firstFill = history.recordFill(order, 1, order.price);
        VenueRow secondFill = history.recordFill(order, 2, order.price);
        VenueRow lastFill = history.recordFill(order, 3, order.price);
        ImportedEvent earlyEvent =
                ImportedEvent.fromEvent(order.strategyId, history.receiveReport(order, lastFill).event);
        history.receiveReport(order, swapsReports ? secondFill : firstFill);
        history.receiveReport(order, swapsReports ? firstFill : secondFill);

        assertThat(new HistoryChecker()
                        .checkHistory(history.toHistory(), isImported ? Set.of(earlyEvent) : Set.of())
                        .violations())
                .extracting(Violation::check)
                .isEqualTo(Collections.nCopies(violationCount, Check.REPORT_ORDER));
    }
}
