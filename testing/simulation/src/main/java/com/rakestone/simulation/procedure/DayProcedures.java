package com.rakestone.simulation.procedure;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.DayRoll;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.TradingDays;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;

/** Rolls days, opens and corrects wrong dates, and repeats both in a restored group. */
final class DayProcedures {
    private static final int MISTYPED_DAY_COUNT = 200;

    /** {@code isCorrection} is whether the day continues the filled notional of the one before. */
    private record Day(int date, boolean isCorrection) {}

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final List<Day> days = new ArrayList<>(List.of(new Day(ClusterOptions.FIRST_TRADING_DAY, false)));
    private LocalDate lastPlannedDate = TradingDays.toDate(ClusterOptions.FIRST_TRADING_DAY);

    DayProcedures(SimulatedCluster cluster) {
        this.cluster = cluster;
        operator = cluster.getOperator();
    }

    /** Returns the current date, and the wrong dates that it has corrected. */
    List<Integer> listCurrentDates() {
        List<Integer> dates = new ArrayList<>();
        int index = days.size();
        do {
            dates.add(days.get(--index).date());
        } while (days.get(index).isCorrection());
        return dates;
    }

    void closeDay() {
        operator.executeInEveryGroup(new Command.CloseDay());
        cluster.runUntil(() -> cluster.getGroups().stream().allMatch(ReplicaGroup::isDayClosed));
    }

    void openNextDay() {
        openDay(new Day(planNextDate(), false));
    }

    /** Opens a date before or after the one that {@link #correctDate} will open. */
    void openWrongDate(boolean isTooEarly) {
        int date = isTooEarly ? planNextDate() : TradingDays.fromDate(lastPlannedDate.plusDays(MISTYPED_DAY_COUNT));
        openDay(new Day(date, false));
    }

    void correctDate() {
        openDay(new Day(planNextDate(), true));
    }

    /** Repeats the openings after the date that the restored {@code group} has, each after {@code preparation}. */
    void repeatLostDays(ReplicaGroup group, Runnable preparation) {
        cluster.runUntil(group::hasTradingDay);
        int date = operator.executeCommand(group.id(), new Command.QueryGroupState())
                .getData(ResultData.GroupState.class)
                .tradingDay();
        for (Day day : days.stream()
                .dropWhile(candidate -> candidate.date() != date)
                .skip(1)
                .toList()) {
            preparation.run();
            new DayRoll(operator.createRequests(cluster.getConfiguration()))
                    .repeatOpening(day.date(), true, day.isCorrection(), operator.createOrigin())
                    .groupResults()
                    .forEach(GroupResult::requireDone);
        }
    }

    private int planNextDate() {
        lastPlannedDate = lastPlannedDate.plusDays(1);
        return TradingDays.fromDate(lastPlannedDate);
    }

    private void openDay(Day day) {
        DayRoll roll = new DayRoll(operator.createRequests(cluster.getConfiguration()));
        DayRoll.Result result = day.isCorrection()
                ? roll.correctDay(day.date(), true, operator.createOrigin())
                : roll.openDay(day.date(), true, operator.createOrigin());
        result.groupResults().forEach(GroupResult::requireDone);
        days.add(day);
    }
}
