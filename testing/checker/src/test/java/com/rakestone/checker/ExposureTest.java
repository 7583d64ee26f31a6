package com.rakestone.checker;

import static com.rakestone.checker.HistoryRecorder.ACCOUNT;
import static com.rakestone.checker.HistoryRecorder.START_TIME_NS;
import static com.rakestone.checker.HistoryRecorder.SYMBOL;
import static com.rakestone.checker.HistoryRecorder.UNLIMITED;
import static com.rakestone.checker.HistoryRecorder.createLimits;
import static com.rakestone.checker.HistoryRecorder.toPrice;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.LimitChange;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.checker.result.Check;
import com.rakestone.checker.result.CheckResult;
import com.rakestone.checker.result.Violation;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.ExposureAmounts;
import com.rakestone.protocol.reference.ExposureAmounts.SymbolExposure;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 3: working plus filled exposure stays within the limits. */
class ExposureTest {
    private final HistoryRecorder history = new HistoryRecorder();

    @ParameterizedTest
    @CsvSource({"BUY,4000", "SELL,6000"})
    void buysAreValuedAtTheirPriceAndSellsAtTheBandTop(Side side, long notional) {
        history.completeRequest(history.sendNew(1, "ALPHA", side, 100));
        history.completeRequest(history.sendNew(2, "BRAVO", side, 100));
        history.limits = createLimits(toPrice(notional), UNLIMITED, UNLIMITED);
        assertThat(history.checkHistory().violations()).isEmpty();

        history.limits = createLimits(toPrice(notional) - 1, UNLIMITED, UNLIMITED);
        assertThat(history.getFailedChecks()).containsExactly(Check.LEDGER_EXPOSURE, Check.JOURNAL_EXPOSURE);
    }

    /** The limit is 1,000, the position 600, and 400 are working on each side. One more share exceeds the limit. */
    @ParameterizedTest
    @CsvSource({"BUY,SELL", "SELL,BUY"})
    void workingOrdersOnTheOtherSideOffsetNothing(Side side, Side otherSide) {
        limitPosition(1000);
        history.completeFill(history.completeRequest(history.sendNew(1, "ALPHA", side, 1000)), 600);
        history.completeRequest(history.sendNew(2, "ALPHA", otherSide, 400));
        assertThat(history.checkHistory().violations()).isEmpty();

        history.completeRequest(history.sendNew(3, "BRAVO", side, 1));
        assertThat(history.getFailedChecks()).containsExactly(Check.LEDGER_EXPOSURE, Check.JOURNAL_EXPOSURE);
    }

    /** 100 at the band's top of 30 fill the limit. After a cut, only an order that reduces the position is legal. */
    @ParameterizedTest
    @CsvSource({"MAX_OPEN_NOTIONAL,0", "REDUCE_ONLY,1"})
    void onlyAReducingOrderIsLegalOverAnOptionalLimit(LimitType type, long value) {
        AccountLimits limits = history.limits.accounts().get(0);
        history.limits =
                new LimitTable(List.of(limits.withLimit(LimitType.MAX_OPEN_NOTIONAL, toPrice(3000))), List.of());
        history.completeFill(history.completeRequest(history.sendNew(1)), 100);
        LimitTable cut = new LimitTable(List.of(limits.withLimit(type, value)), List.of());
        history.metadata.limitChanges(List.of(new LimitChange(history.timeNs - 1, history.timeNs, 0, cut)));
        history.completeRequest(history.sendNew(2, "ALPHA", Side.SELL, 100));
        assertThat(history.checkHistory().violations()).isEmpty();

        history.completeRequest(history.sendNew(3, "ALPHA", Side.SELL, 1));
        assertThat(history.getFailedChecks()).containsExactly(Check.LEDGER_EXPOSURE, Check.JOURNAL_EXPOSURE);
    }

    @Test
    void multiplierAndExchangeRateScaleTheNotional() {
        history.symbols =
                List.of(history.symbols.get(0).withValuation(new Valuation(toPrice(5), "EUR", 2 * Valuation.UNIT)));
        history.completeFill(history.completeRequest(history.sendNew(1)), 100);
        history.completeRequest(history.sendNew(2, "ALPHA", Side.SELL, 100));

        history.limits = createLimits(toPrice(50_000), UNLIMITED, UNLIMITED);
        assertThat(history.checkHistory().violations()).isEmpty();
        history.limits = createLimits(toPrice(50_000) - 1, UNLIMITED, UNLIMITED);
        assertThat(history.getFailedChecks()).containsExactly(Check.LEDGER_EXPOSURE, Check.JOURNAL_EXPOSURE);
    }

    @Test
    void ackThatCrossesAnOwnOrderAtItsVenueIsReported() {
        history.limits = new LimitTable(
                List.of(history.limits.accounts().get(0).withLimit(LimitType.PREVENT_SELF_TRADES, 1)), List.of());
        history.completeFill(history.completeRequest(history.sendNew(1, "BRAVO", Side.BUY, 100)), 100);
        history.completeRequest(history.sendNew(2, "ALPHA", Side.BUY, 100));
        history.completeRequest(history.sendNew(3, "BRAVO", Side.SELL, 100));
        assertThat(history.checkHistory().violations()).isEmpty();

        history.completeRequest(history.sendNew(4, "ALPHA", Side.SELL, 100));
        assertThat(history.getFailedChecks()).containsExactly(Check.SELF_TRADE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void iocOrderAtTheIndexOfAnOwnDayOrderCrossesItOnlyIfItFollows(boolean isIocFirst) {
        history.limits = new LimitTable(
                List.of(history.limits.accounts().get(0).withLimit(LimitType.PREVENT_SELF_TRADES, 1)), List.of());
        TraceRow first = history.sendNew(1, "ALPHA", Side.BUY, 100);
        TraceRow second = history.sendNew(2, "ALPHA", Side.SELL, 100);
        (isIocFirst ? first : second).timeInForce = TimeInForce.IOC;
        long journalIndex = history.receiveEvent(first, EventType.ACKED).event.journalIndex;
        history.receiveEvent(second, EventType.ACKED).event.journalIndex = journalIndex;
        history.recordArrival(first);
        history.recordArrival(second);

        assertThat(history.getFailedChecks().contains(Check.SELF_TRADE)).isEqualTo(!isIocFirst);
    }

    @Test
    void releaseBeforeTheJournaledCancelIsReportedEvenIfTheVenueHadCanceled() {
        limitPosition(100);
        TraceRow order = history.completeRequest(history.sendNew(1));
        history.recordArrival(history.receiveAck(history.sendCancel(2, order)));
        VenueRow canceled = history.recordRow(order, VenueRowType.CANCELED);
        history.completeRequest(history.sendNew(3, "BRAVO", Side.BUY, 100));
        history.receiveReport(order, canceled);
        assertThat(history.getFailedChecks()).containsExactly(Check.JOURNAL_EXPOSURE);
    }

    @Test
    void pendingReplaceReservesTheLargestQuantityAtTheHighestPrice() {
        TraceRow order = history.completeRequest(history.sendNew(1, "ALPHA", Side.BUY, 50));
        history.completeRequest(history.sendReplace(2, order, 100, toPrice(10)));
        history.completeRequest(history.sendNew(3, "ALPHA", Side.BUY, 40));
        history.limits = createLimits(toPrice(2000), UNLIMITED, UNLIMITED);
        assertThat(history.checkHistory().violations()).isEmpty();

        history.limits = createLimits(toPrice(1999), UNLIMITED, UNLIMITED);
        assertThat(history.checkHistory().violations())
                .extracting(Violation::clientOrderId)
                .containsExactly(2L, 2L);
    }

    @Test
    void groupsThatEachUseTheWholeLimitAreReportedFromTheLedgers() {
        history.usePerVenueLayout();
        limitPosition(100);
        history.completeRequest(history.sendNew(1));
        history.completeRequest(history.sendNew(2, "BRAVO", Side.BUY, 100));
        assertThat(history.getFailedChecks()).containsExactly(Check.LEDGER_EXPOSURE);

        CheckResult result =
                new HistoryChecker().checkHistory(history.toHistory().withoutCommonClock());
        assertThat(result.violationCounts()).containsOnlyKeys(Check.FINAL_EXPOSURE);
    }

    @Test
    void fillInOneGroupOffsetsThePositionInAnother() {
        history.usePerVenueLayout();
        limitPosition(100);
        history.completeFill(history.completeRequest(history.sendNew(1, "ALPHA", Side.SELL, 100)), 100);
        history.completeRequest(history.sendNew(2, "BRAVO", Side.BUY, 200));
        assertThat(history.checkHistory().violations()).isEmpty();
    }

    @Test
    void bustMayExceedTheLimitButNoLaterAckMayAddToIt() {
        limitPosition(100);
        TraceRow sell = history.completeRequest(history.sendNew(1, "ALPHA", Side.SELL, 100));
        VenueRow bust = history.recordBust(sell, history.completeFill(sell, 100));
        history.completeRequest(history.sendNew(2, "BRAVO", Side.BUY, 150));
        history.receiveReport(sell, bust);
        history.completeRequest(history.sendNew(3, "BRAVO", Side.SELL, 10));
        assertThat(history.checkHistory().violations()).isEmpty();

        history.completeRequest(history.sendNew(4, "BRAVO", Side.BUY, 1));
        assertThat(history.getFailedChecks()).containsExactly(Check.JOURNAL_EXPOSURE);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2})
    void limitCutBindsOnlyLaterIncreases(long journalIndex) {
        limitPosition(100);
        TraceRow order = history.receiveAck(history.sendNew(1));
        history.metadata.limitChanges(List.of(new LimitChange(
                history.timeNs + 1, history.timeNs + 2, journalIndex, createLimits(UNLIMITED, 10, UNLIMITED))));
        history.recordArrival(order);
        history.completeRequest(history.sendReplace(2, order, 50, order.price));
        assertThat(history.checkHistory().violations()).isEmpty();

        history.completeRequest(history.sendNew(3, "ALPHA", Side.BUY, 1));
        assertThat(history.getFailedChecks()).containsExactly(Check.LEDGER_EXPOSURE, Check.JOURNAL_EXPOSURE);
    }

    @Test
    void limitIncreaseAppliesOnlyAfterItWasRequested() {
        limitPosition(10);
        history.completeRequest(history.sendNew(1));
        LimitTable raised = createLimits(UNLIMITED, 100, UNLIMITED);
        history.metadata.limitChanges(List.of(new LimitChange(START_TIME_NS, Long.MAX_VALUE, 0, raised)));
        assertThat(history.checkHistory().violations()).isEmpty();

        history.metadata.limitChanges(List.of(new LimitChange(history.timeNs, Long.MAX_VALUE, 0, raised)));
        assertThat(history.getFailedChecks()).containsExactly(Check.LEDGER_EXPOSURE, Check.JOURNAL_EXPOSURE);
    }

    @Test
    void openingPositionCountsTowardTheSymbolOverride() {
        history.limits = new LimitTable(history.limits.accounts(), List.of(new SymbolLimits(ACCOUNT, SYMBOL, 100, 0)));
        history.completeRequest(history.sendNew(1));
        assertThat(history.checkHistory().violations()).isEmpty();

        history.metadata.openingPositions(List.of(new OpeningPosition(ACCOUNT, SYMBOL, 1)));
        assertThat(history.getFailedChecks()).containsExactly(Check.LEDGER_EXPOSURE, Check.JOURNAL_EXPOSURE);
    }

    @Test
    void gatewayExposureMustEqualTheLedgers() {
        history.completeFill(history.completeRequest(history.sendNew(1)), 30);
        history.completeRequest(history.sendNew(2, "BRAVO", Side.SELL, 10));
        ExposureAmounts buys = new ExposureAmounts(
                ACCOUNT, toPrice(1400), toPrice(600), List.of(new SymbolExposure(SYMBOL, 30, 70, 0)));
        ExposureAmounts sells =
                new ExposureAmounts(ACCOUNT, toPrice(300), 0, List.of(new SymbolExposure(SYMBOL, 0, 0, 10)));
        history.metadata.gatewayExposure(List.of(buys, sells));
        assertThat(history.checkHistory().violations()).isEmpty();

        history.metadata.gatewayExposure(List.of(new ExposureAmounts("OTHER", 1, 0, List.of())));
        assertThat(history.checkHistory().violationCounts()).isEqualTo(Map.of(Check.EXPOSURE_MISMATCH, 6L));
    }

    private void limitPosition(long maxPosition) {
        history.limits = createLimits(UNLIMITED, maxPosition, UNLIMITED);
    }
}
