package com.rakestone.checker;

import static com.rakestone.checker.HistoryRecorder.START_TIME_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.Exemption;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.result.Check;
import com.rakestone.checker.result.RequestTiming;
import com.rakestone.checker.result.TimingListener;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Promise 5: no request waits longer than one second, except where the fault model promises no service. */
class WaitTest {
    private final HistoryRecorder history = new HistoryRecorder();

    @Test
    void waitEndsAtTheArrivalAndNotAtTheAck() {
        TraceRow order = history.receiveAck(history.sendNew(1));
        VenueRow arrival = history.recordArrival(order);
        arrival.timeNs = START_TIME_NS + order.timeUs * 1000 + 1_000_000_000;
        assertThat(history.checkHistory().violations()).isEmpty();

        arrival.timeNs++;
        assertThat(history.getFailedChecks()).containsExactly(Check.WAIT);
    }

    @ParameterizedTest
    @CsvSource({"SESSION_DOWN,1", "CAPACITY,1", "ORDER_TOO_OLD,1", "RATE_LIMIT,0"})
    void refusedRequestWaitsUntilTheEndOfTheRun(Reason reason, long violationCount) {
        history.receiveDenial(history.sendNew(1), reason);
        history.metadata.endTimeNs(toTimeNs(60_000));
        assertThat(history.checkHistory().countViolations(5)).isEqualTo(violationCount);

        history.metadata.exemptions(List.of(new Exemption(toTimeNs(0), toTimeNs(10), "", "venue outage")));
        assertThat(history.checkHistory().violations()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "900,4100,'',true",
        "900,4100,ALPHA,true",
        "900,4100,BRAVO,false",
        "1100,5000,'',false",
        "0,3900,'',false"
    })
    void exemptionMustCoverTheWaitExceptOneSecondAtEachEnd(long startMs, long endMs, String venue, boolean isPassed) {
        TraceRow order = history.sendNew(1);
        history.advanceTimeMs(5000);
        history.completeRequest(order);
        history.metadata.exemptions(List.of(new Exemption(toTimeNs(startMs), toTimeNs(endMs), venue, "KILL_ALL")));
        assertThat(history.checkHistory().isPassed()).isEqualTo(isPassed);
    }

    @ParameterizedTest
    @CsvSource({"0,true", "1,false"})
    void exemptionOfOneStrategyCoversNoOther(int idOffset, boolean isPassed) {
        TraceRow order = history.sendNew(1);
        history.advanceTimeMs(5000);
        history.completeRequest(order);
        history.metadata.exemptions(
                List.of(new Exemption(toTimeNs(0), toTimeNs(5000), "", order.strategyId + idOffset, "backlog")));

        assertThat(history.checkHistory().isPassed()).isEqualTo(isPassed);
    }

    @ParameterizedTest
    @CsvSource({"900,0", "1100,1"})
    void orderThatIsTooOldWaitsUntilTheNextAckedOrderArrives(long arrivalDelayMs, long violationCount) {
        TraceRow earlierOrder = history.sendNew(1);
        history.completeRequest(earlierOrder);
        history.receiveDenial(history.sendNew(2), Reason.ORDER_TOO_OLD);
        history.receiveRetryAnswer(history.sendRetry(earlierOrder), EventType.ACKED);
        history.receiveDenial(history.sendNew(3), Reason.RATE_LIMIT);
        history.advanceTimeMs(500);
        TraceRow nextOrder = history.receiveAck(history.sendNew(4));
        history.advanceTimeMs(arrivalDelayMs - 500);
        history.recordArrival(nextOrder);
        history.metadata.endTimeNs(toTimeNs(60_000));

        assertThat(history.checkHistory().countViolations(5)).isEqualTo(violationCount);
    }

    @Test
    void listenerReceivesTheEndOfEachWaitAndTheTimesOfEachFill() {
        List<Long> expectedWaitEnds = new ArrayList<>();
        TraceRow order = history.receiveAck(history.sendNew(1));
        expectedWaitEnds.add(history.recordArrival(order).timeNs);
        VenueRow fill = history.recordFill(order, 1, order.price);
        EventRow fillEvent = history.receiveReport(order, fill);
        expectedWaitEnds.add(history.receiveEvent(history.sendNew(2), EventType.DENIED).receiveTimeNs);
        expectedWaitEnds.add(
                history.receiveEvent(history.receiveAck(history.sendNew(3)), EventType.CANCELED).receiveTimeNs);
        expectedWaitEnds.add(history.receiveRetryAnswer(history.sendRetry(order), EventType.ACKED).receiveTimeNs);
        history.sendNew(4);
        history.metadata.endTimeNs(toTimeNs(7));
        expectedWaitEnds.add(toTimeNs(7));

        List<Long> waitEnds = new ArrayList<>();
        List<Long> fillTimes = new ArrayList<>();
        TimingListener listener = new TimingListener() {
            @Override
            public void onRequest(RequestTiming timing) {
                waitEnds.add(timing.waitEndTimeNs);
            }

            @Override
            public void onFill(long venueTimeNs, long receiveTimeNs) {
                fillTimes.addAll(List.of(venueTimeNs, receiveTimeNs));
            }
        };
        new HistoryChecker(Runnable::run, strategyId -> listener).checkHistory(history.toHistory());

        assertThat(waitEnds).isEqualTo(expectedWaitEnds);
        assertThat(fillTimes).containsExactly(fill.timeNs, fillEvent.receiveTimeNs);
    }

    private static long toTimeNs(long elapsedMs) {
        return START_TIME_NS + TimeUnit.MILLISECONDS.toNanos(elapsedMs);
    }
}
