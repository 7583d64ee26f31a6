package com.rakestone.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Promise 5: each request has one outcome, which a retry returns. */
class OutcomeTest {
    private final HistoryRecorder history = new HistoryRecorder();

    @Test
    void requestMustBeAnswered() {
        history.sendNew(1);
        assertThat(history.getFailedChecks()).containsExactly(Check.UNANSWERED);
    }

    @Test
    void retryMustBeAnsweredAfterItWasSent() {
        TraceRow order = history.completeRequest(history.sendNew(1));
        history.receiveRetryAnswer(order, EventType.ACKED);
        history.sendRetry(order);
        assertThat(history.getFailedChecks()).containsExactly(Check.UNANSWERED);
    }

    @Test
    void secondSequencedOutcomeIsReported() {
        history.receiveAck(history.completeRequest(history.sendNew(1)));
        assertThat(history.getFailedChecks()).containsExactly(Check.OUTCOME);
    }

    @Test
    void answersWithoutARequestAreReported() {
        history.receiveRetryAnswer(history.receiveAck(history.sendNew(1)), EventType.ACKED);
        history.trace.clear();
        assertThat(history.getFailedChecks()).containsExactly(Check.OUTCOME, Check.RETRY);
    }

    /** The sequenced denial has the journal index 1. */
    @ParameterizedTest
    @CsvSource({"6, 1, true", "4, 1, false", "6, 0, false"})
    void shedDenialNeedsAJournaledRun(long runId, long journalIndex, boolean isValid) {
        EventRow denial = history.receiveRetryAnswer(history.sendNew(5), EventType.DENIED);
        denial.event.reason = Reason.ORDER_TOO_OLD;
        denial.event.journalIndex = journalIndex;
        history.receiveDenial(history.sendNew(runId), Reason.ORDER_TOO_OLD);
        history.completeRequest(history.sendNew(7));
        assertThat(history.getFailedChecks().isEmpty()).isEqualTo(isValid);
    }

    @Test
    void retryAnswerMayOvertakeTheOutcome() {
        TraceRow order = history.sendNew(1);
        history.receiveRetryAnswer(history.sendRetry(order), EventType.ACKED);
        history.completeRequest(order);
        assertThat(history.checkHistory().violations()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"ACKED,NONE", "DENIED,POSITION_LIMIT", "ID_CONFLICT,NONE"})
    void retryMustReturnTheOriginalDenial(EventType type, Reason reason) {
        TraceRow order = history.receiveDenial(history.sendNew(1), Reason.RATE_LIMIT);
        history.receiveRetryAnswer(history.sendRetry(order), type).event.reason = reason;
        assertThat(history.getFailedChecks()).containsExactly(Check.RETRY);
    }

    static List<Consumer<TraceRow>> getRetryMutations() {
        return List.of(
                row -> row.quantity++,
                row -> row.venue = "BRAVO",
                row -> row.symbol = "OTHER",
                row -> row.timeInForce = TimeInForce.IOC,
                row -> row.action = Action.CANCEL);
    }

    @ParameterizedTest
    @MethodSource("getRetryMutations")
    void changedRetryMustReturnIdConflict(Consumer<TraceRow> mutation) {
        TraceRow retry = history.sendRetry(history.completeRequest(history.sendNew(1)));
        mutation.accept(retry);
        EventRow answer = history.receiveRetryAnswer(retry, EventType.ID_CONFLICT);
        assertThat(history.checkHistory().violations()).isEmpty();

        answer.event.type = EventType.ACKED;
        assertThat(history.getFailedChecks()).containsExactly(Check.RETRY, Check.UNANSWERED);
    }

    @Test
    void cancelRetryIgnoresFieldsThatAreNotSent() {
        TraceRow cancel = history.receiveAck(history.sendCancel(2, history.completeRequest(history.sendNew(1))));
        history.recordArrival(cancel);
        history.sendRetry(cancel).quantity++;
        history.receiveRetryAnswer(cancel, EventType.ACKED);
        assertThat(history.checkHistory().violations()).isEmpty();
    }
}
