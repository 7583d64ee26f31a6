package com.rakestone.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class WorkloadTest {
    private static final TrafficOptions STEADY = TrafficOptions.createSteady(20_000, 10, 7);
    private static final Workload WORKLOAD = Workload.generate(STEADY, 60, 3000);
    private static final List<TraceRow> ROWS = readRows(WORKLOAD);

    @Test
    void oldRetriesRepeatRequestsOfAnyAge() {
        Map<Long, Long> firstTimesUs = new HashMap<>();
        LongSummaryStatistics agesUs = generateRows(new TrafficOptions(
                        5_000, 4, 1, false, true, 0, 0, 1_000, TrafficOptions.DEFAULT_REPLACE_PERCENT, false))
                .stream()
                .mapToLong(row -> row.timeUs - firstTimesUs.merge(row.clientOrderId, row.timeUs, Math::min))
                .filter(ageUs -> ageUs > 0)
                .summaryStatistics();

        assertThat(agesUs.getCount()).isBetween(3_700L, 4_300L);
        assertThat(agesUs.getAverage()).isGreaterThan(700_000);
    }

    @Test
    void mixIsHalfNewOrdersAndMostlyCancels() {
        assertThat((double) ROWS.size()).isCloseTo(200_000, within(2_000.0));
        assertThat(getShare(ROWS, row -> row.action == Action.NEW)).isCloseTo(0.50, within(0.01));
        assertThat(getShare(ROWS, row -> row.action == Action.CANCEL)).isCloseTo(0.43, within(0.01));
        assertThat(getShare(ROWS, row -> row.action == Action.REPLACE)).isCloseTo(0.07, within(0.01));
    }

    @Test
    void fivePercentOfOrdersCrossTheReferencePrice() {
        Map<String, Long> prices = WORKLOAD.symbols().stream()
                .collect(Collectors.toMap(SymbolDefinition::symbol, SymbolDefinition::referencePrice));
        List<TraceRow> orders =
                ROWS.stream().filter(row -> row.action == Action.NEW).toList();

        assertThat(getShare(orders, row -> (row.side == Side.BUY) == (row.price > prices.get(row.symbol))))
                .isCloseTo(0.05, within(0.005));
    }

    @Test
    void everyDimensionIsSkewed() {
        List<Function<TraceRow, Object>> keys =
                List.of(row -> row.strategyId, row -> row.account, row -> row.symbol, row -> row.venue);
        for (Function<TraceRow, Object> key : keys) {
            Collection<Long> counts = ROWS.stream()
                    .collect(Collectors.groupingBy(key, Collectors.counting()))
                    .values();
            assertThat(Collections.max(counts)).isGreaterThan(3 * Collections.min(counts));
        }
    }

    @Test
    void retriesRepeatEveryFieldOfTheOriginal() {
        Map<List<Long>, TraceRow> originals = new HashMap<>();
        for (TraceRow row : ROWS) {
            TraceRow original = originals.putIfAbsent(List.of((long) row.strategyId, row.clientOrderId), row);
            if (original != null) {
                assertThat(row)
                        .usingRecursiveComparison()
                        .ignoringFields("timeUs")
                        .isEqualTo(original);
            }
        }
        assertThat(ROWS.size() - originals.size()).isBetween(200, 600);
    }

    @Test
    void traceDependsOnlyOnTheSeed() {
        Workload workload = Workload.generate(TrafficOptions.createSteady(200, 1, 1), 5, 10);
        Workload otherSeed = Workload.generate(TrafficOptions.createSteady(200, 1, 2), 5, 10);

        assertThat(readRows(workload))
                .usingRecursiveComparison()
                .isEqualTo(readRows(workload))
                .isNotEqualTo(readRows(otherSeed));
    }

    @Test
    void workingOrdersBuildUpToTheTargetAndStayThere() {
        List<TraceRow> rows = generateRows(new TrafficOptions(
                20_000, 10, 1, false, false, 20_000, 0, 0, TrafficOptions.DEFAULT_REPLACE_PERCENT, false));

        assertThat(countWorkingOrders(rows.subList(0, rows.size() / 2))).isBetween(19_500, 21_000);
        assertThat(countWorkingOrders(rows)).isBetween(19_500, 21_000);
    }

    @Test
    void replacePercentSetsTheShareOfReplacesAndKeepsTheWorkingOrders() {
        List<TraceRow> rows = generateRows(new TrafficOptions(20_000, 5, 1, false, false, 2_000, 0, 0, 80, false));

        assertThat(rows.stream().filter(row -> row.action == Action.REPLACE).count() * 100.0 / rows.size())
                .isBetween(79.0, 81.0);
        assertThat(countWorkingOrders(rows)).isBetween(1_900, 2_600);
    }

    @Test
    void cancelsAtEndLeaveNoWorkingOrder() {
        assertThat(countWorkingOrders(generateRows(new TrafficOptions(
                        5_000, 2, 1, false, true, 0, 0, 0, TrafficOptions.DEFAULT_REPLACE_PERCENT, true))))
                .isZero();
    }

    @Test
    void microburstsKeepTheMeanRate() {
        List<TraceRow> rows = generateRows(
                new TrafficOptions(50_000, 5, 1, true, false, 0, 0, 0, TrafficOptions.DEFAULT_REPLACE_PERCENT, false));
        Collection<Long> countsPerMs = rows.stream()
                .collect(Collectors.groupingBy(row -> row.timeUs / 1000, Collectors.counting()))
                .values();

        assertThat((double) rows.size()).isCloseTo(250_000, within(10_000.0));
        assertThat(Collections.max(countsPerMs)).isBetween(7 * 50L, 10 * 50L);
    }

    @Test
    void lastStrategyFloodsWithoutChangingTheRateOfTheOthers() {
        List<TraceRow> rows = generateRows(new TrafficOptions(
                10_000, 1, 1, false, false, 0, 40_000, 0, TrafficOptions.DEFAULT_REPLACE_PERCENT, false));

        assertThat(rows.stream().filter(row -> row.strategyId == 60).count()).isBetween(39_000L, 41_000L);
        assertThat(rows.stream().filter(row -> row.strategyId < 60).count()).isBetween(9_500L, 10_500L);
    }

    @Test
    void shiftedIdsStayPositiveAndKeepTheirTargets() {
        TrafficOptions traffic =
                new TrafficOptions(5_000, 1, 1, false, true, 0, 0, 0, TrafficOptions.DEFAULT_REPLACE_PERCENT, true);
        List<TraceRow> rows = readRows(Workload.generate(traffic, 3, 10).shiftIds(Long.MAX_VALUE / 2));

        assertThat(rows).allMatch(row -> row.clientOrderId > 0);
        assertThat(countWorkingOrders(rows)).isZero();
    }

    @Test
    void invalidRateNamesTheOption() {
        assertThatThrownBy(() -> TrafficOptions.createSteady(0, 1, 1))
                .hasMessage("--rate 0 must be from 1 to 20000000");
    }

    private static int countWorkingOrders(List<TraceRow> rows) {
        Set<List<Long>> seenIds = new HashSet<>();
        Set<List<Long>> workingIds = new HashSet<>();
        for (TraceRow row : rows) {
            List<Long> id = List.of((long) row.strategyId, row.clientOrderId);
            if (seenIds.add(id) && row.timeInForce == TimeInForce.DAY) {
                workingIds.remove(List.of((long) row.strategyId, row.origClientOrderId));
                if (row.action != Action.CANCEL) {
                    workingIds.add(id);
                }
            }
        }
        return workingIds.size();
    }

    private static double getShare(List<TraceRow> rows, Predicate<TraceRow> filter) {
        return (double) rows.stream().filter(filter).count() / rows.size();
    }

    private static List<TraceRow> generateRows(TrafficOptions traffic) {
        return readRows(Workload.generate(traffic, 60, 100));
    }

    private static List<TraceRow> readRows(Workload workload) {
        List<TraceRow> rows = new ArrayList<>();
        workload.trace().forEachRow(row -> rows.add(new TraceRow().copyFrom(row)));
        return rows;
    }
}
