package com.rakestone.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.checker.result.Check;
import com.rakestone.checker.result.CheckResult;
import com.rakestone.checker.result.SessionActivity;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 2: an ID arrives at most once, and never from a fenced primary. */
class AtMostOnceTest {
    private final HistoryRecorder history = new HistoryRecorder();

    @ParameterizedTest
    @ValueSource(strings = {"ALPHA", "BRAVO"})
    void secondArrivalAtAnyVenueOfTheGroupIsReported(String venue) {
        history.recordArrival(history.completeRequest(history.sendNew(1))).venue = venue;
        assertThat(history.getFailedChecks()).containsExactly(Check.DUPLICATE_ARRIVAL);
    }

    @Test
    void twoStrategiesMayUseOneId() {
        history.completeRequest(history.sendNew(1));
        TraceRow other = history.sendNew(1);
        other.strategyId = 2;
        history.completeRequest(other);
        assertThat(history.checkHistory().violations()).isEmpty();
    }

    @Test
    void twoGroupsMayUseOneId() {
        history.usePerVenueLayout();
        history.completeRequest(history.sendNew(1));
        history.completeRequest(history.sendNew(1, "BRAVO", Side.SELL, 5));
        assertThat(history.checkHistory().violations()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void routesAreDeclaredOrInferredFromAnIdUsedAtOneVenue(boolean isDeclared) {
        Map<String, Integer> routes = Map.of("ALPHA", 2, "BRAVO", 1);
        history.groupRouter = request -> routes.get(request.venue);
        history.completeRequest(history.sendNew(1));
        history.receiveDenial(history.sendNew(1, "BRAVO", Side.SELL, 5), Reason.RATE_LIMIT);
        if (isDeclared) {
            history.metadata.groupByVenue(routes);
        } else {
            history.completeRequest(history.sendNew(2));
        }
        assertThat(history.checkHistory().violations()).isEmpty();
    }

    @Test
    void arrivalBelowTheAcceptedEpochIsReported() {
        history.recordSessionRow(VenueRowType.LOGON, 2);
        history.completeRequest(history.sendNew(1));
        assertThat(history.getFailedChecks()).containsExactly(Check.STALE_EPOCH);
    }

    @Test
    void logonBelowTheAcceptedEpochIsReported() {
        history.recordSessionRow(VenueRowType.LOGON, 2);
        history.recordSessionRow(VenueRowType.LOGON, 1);
        assertThat(history.getFailedChecks()).containsExactly(Check.STALE_EPOCH);
    }

    @Test
    void refusalsAndOtherSessionsAreCountedWithoutViolation() {
        history.recordSessionRow(VenueRowType.LOGON, 5).sessionId = 2;
        history.completeRequest(history.sendNew(1));
        history.recordSessionRow(VenueRowType.LOGON, 2);
        history.recordSessionRow(VenueRowType.LOGON, 2);
        history.recordSessionRow(VenueRowType.FENCED, 1);
        history.recordSessionRow(VenueRowType.FENCED, 1);
        history.recordSessionRow(VenueRowType.LOGON_REFUSED, 1);
        CheckResult result = history.checkHistory();
        assertThat(result.violations()).isEmpty();
        assertThat(result.sessions().logons())
                .extracting(SessionActivity.Logon::epoch)
                .containsExactlyInAnyOrder(2L, 2L, 5L);
        assertThat(result.sessions().fencedCount()).isEqualTo(2);
        assertThat(result.sessions().refusedLogonCount()).isEqualTo(1);
    }
}
