package com.rakestone.checker;

import static com.rakestone.checker.HistoryRecorder.UNLIMITED;
import static com.rakestone.checker.HistoryRecorder.createLimits;
import static com.rakestone.checker.HistoryRecorder.toPrice;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.History;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.result.Check;
import com.rakestone.checker.result.CheckResult;
import com.rakestone.checker.result.RequestCounts;
import com.rakestone.checker.result.TimingListener;
import com.rakestone.config.Layout;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HistoryCheckerTest {
    private static final int SEED_COUNT = 50;

    private final HistoryRecorder history = new HistoryRecorder();

    @ParameterizedTest
    @EnumSource(Layout.class)
    void correctRunsThatReachEveryLimitPass(Layout layout) {
        Set<Reason> denialReasons = EnumSet.noneOf(Reason.class);
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            HistoryRecorder run = runModel(layout, seed);
            CheckResult result = run.checkHistory();
            assertThat(result.violations()).as("seed %d", seed).isEmpty();
            denialReasons.addAll(result.counts().denied().keySet());

            run.ledger.forEach(row -> row.timeNs += TimeUnit.MINUTES.toNanos(row.venue.charAt(0) - 'B'));
            assertThat(new HistoryChecker()
                            .checkHistory(run.toHistory().withoutCommonClock())
                            .violations())
                    .as("seed %d with clock skew", seed)
                    .isEmpty();
        }
        assertThat(denialReasons).containsExactly(Reason.NOTIONAL_LIMIT, Reason.POSITION_LIMIT, Reason.RATE_LIMIT);
    }

    @Test
    void parallelCheckOfSplitSourcesGivesTheSameResult() {
        HistoryRecorder run = runModel(Layout.SHARED, 1);
        run.limits = createLimits(toPrice(10_000), 100, 30);
        History whole = run.toHistory();
        History split = new History(
                splitRows(run.trace),
                splitRows(run.events),
                whole.ledgers(),
                whole.symbols(),
                whole.limits(),
                whole.metadata());

        CheckResult result =
                new HistoryChecker(ForkJoinPool.commonPool(), strategyId -> TimingListener.NONE).checkHistory(split);

        assertThat(result).isEqualTo(run.checkHistory());
        assertThat(result.violationCounts())
                .containsOnlyKeys(Check.LEDGER_EXPOSURE, Check.JOURNAL_EXPOSURE, Check.RATE_LIMIT);
    }

    @Test
    void ledgerOfOneVenueMustNotBeSplit() {
        history.completeRequest(history.sendNew(1));
        assertThatThrownBy(() -> checkWithLedgers(splitRows(history.ledger)))
                .hasMessage("venue 'ALPHA' has rows in more than one ledger source");
    }

    @Test
    void historyWithoutLedgersSkipsTheChecksThatNeedThem() {
        history.completeFill(history.completeRequest(history.sendNew(1)), 10);
        history.limits = createLimits(UNLIMITED, 99, UNLIMITED);
        CheckResult result = checkWithLedgers(List.of());
        assertThat(result.violationCounts()).containsOnlyKeys(Check.JOURNAL_EXPOSURE);
        assertThat(result.skippedChecks()).contains(Check.LOST_REQUEST, Check.DUPLICATE_ARRIVAL, Check.WAIT);
    }

    @Test
    void violationsAreBoundedButFullyCounted() {
        LongStream.rangeClosed(1, 1000).forEach(history::sendNew);
        CheckResult result = history.checkHistory();
        assertThat(result.violations()).hasSize(CheckResult.MAX_VIOLATIONS_PER_CHECK);
        assertThat(result.countViolations(5)).isEqualTo(1000);
    }

    @Test
    void countsSeparateRetriesFromOutcomes() {
        TraceRow order = history.completeRequest(history.sendNew(1));
        history.completeFill(order, 10);
        history.completeFill(order, 10);
        history.receiveDenial(history.sendNew(2), Reason.RATE_LIMIT);
        history.receiveRetryAnswer(history.sendRetry(order), EventType.ACKED);
        history.sendNew(3);
        assertThat(history.checkHistory().counts())
                .isEqualTo(new RequestCounts(4, 1, 1, Map.of(Reason.RATE_LIMIT, 1L), 1, 1, 2, 2000, 5));
    }

    private CheckResult checkWithLedgers(List<RowSource<VenueRow>> ledgers) {
        History whole = history.toHistory();
        return new HistoryChecker()
                .checkHistory(new History(
                        whole.traces(), whole.events(), ledgers, whole.symbols(), whole.limits(), whole.metadata()));
    }

    private static HistoryRecorder runModel(Layout layout, long seed) {
        HistoryRecorder run = new HistoryRecorder();
        run.limits = createLimits(toPrice(20_000), 200, 70);
        if (layout == Layout.PER_VENUE) {
            run.usePerVenueLayout();
        }
        new ModelRun(run, seed).sendRequests(300);
        if (layout == Layout.PER_ACCOUNT) {
            addSecondGroup(run, runModel(Layout.SHARED, ~seed));
        }
        return run;
    }

    /** Adds {@code other} as a group with its own account, strategies and sessions. */
    private static void addSecondGroup(HistoryRecorder run, HistoryRecorder other) {
        for (TraceRow row : other.trace) {
            row.strategyId += 10;
            row.account = "SECOND";
            run.trace.add(row);
        }
        for (EventRow row : other.events) {
            row.strategyId += 10;
            row.groupId = 2;
            run.events.add(row);
        }
        for (VenueRow row : other.ledger) {
            row.strategyId += 10;
            row.account = "SECOND";
            row.sessionId = 2;
            run.ledger.add(row);
        }
        run.ledger.sort(Comparator.comparingLong(row -> row.timeNs));
        AccountLimits limits = new AccountLimits("SECOND", toPrice(20_000), 200, 200, 70, UNLIMITED, UNLIMITED);
        run.limits = new LimitTable(List.of(run.limits.accounts().get(0), limits), List.of());
    }

    private static <R> List<RowSource<R>> splitRows(List<R> rows) {
        int middle = rows.size() / 2;
        return List.of(RowSource.of(rows.subList(0, middle)), RowSource.of(rows.subList(middle, rows.size())));
    }
}
