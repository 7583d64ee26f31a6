package com.rakestone.simulation.operator;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.DayRoll;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.TradingDays;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.invariant.HistoryCheck;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Closes, reopens and opens trading days. It knows each group's day only from the outcomes of its own commands. */
final class DayOperations {
    private static final int ONE_YEAR = 10_000;

    private final SimulatedCluster cluster;
    private final HistoryCheck history;
    private final Operator operator;
    private final Consumer<String> counter;
    private final Map<Integer, Integer> daysByGroupId = new TreeMap<>();
    private final Set<Integer> closedGroupIds = new HashSet<>();

    /** The latest day that every group has opened. */
    private int commonDay = ClusterOptions.FIRST_TRADING_DAY;

    DayOperations(SimulatedCluster cluster, HistoryCheck history, Consumer<String> counter) {
        this.history = history;
        this.cluster = cluster;
        this.counter = counter;
        operator = cluster.getOperator();
        cluster.getGroups().forEach(group -> daysByGroupId.put(group.id(), commonDay));
    }

    boolean isEveryGroupTrading() {
        return closedGroupIds.isEmpty();
    }

    boolean isClosed(int groupId) {
        return closedGroupIds.contains(groupId);
    }

    void closeDay() {
        operator.executeInEveryGroup(new Command.CloseDay());
        closedGroupIds.addAll(daysByGroupId.keySet());
    }

    void awaitClosedDay() {
        cluster.runUntil(() -> cluster.getGroups().stream().allMatch(ReplicaGroup::isDayClosed));
    }

    void reopenDay() {
        Outcomes.listDoneResults(
                        () -> createRoll().reopenDay(operator.createOrigin()).groupResults())
                .forEach(result -> closedGroupIds.remove(result.groupId()));
    }

    void openNextDay() {
        openNextDay(false);
    }

    /** A group keeps the events of only one earlier day, so every strategy must have read the day before that. */
    void openNextDay(boolean isRepeated) {
        cluster.runUntil(() -> cluster.getStrategies().stream()
                .allMatch(strategy -> strategy.getLog().getTradingDay() == commonDay));
        if (closedGroupIds.containsAll(daysByGroupId.keySet())) {
            ScheduledResets.restartVenues(cluster, counter);
            startOuchSessions();
        }
        int nextDay = addDays(commonDay, 1);
        for (GroupResult result : openDay(nextDay)) {
            daysByGroupId.put(result.groupId(), nextDay);
            closedGroupIds.remove(result.groupId());
        }
        if (!daysByGroupId.containsValue(commonDay)) {
            counter.accept("DAY_ROLL");
            if (isRepeated) {
                repeatRoll(nextDay);
            }
            commonDay = nextDay;
            cluster.announceTradingDay(nextDay);
        }
    }

    /** The other OUCH venues keep their SoupBinTCP session, and its numbers, over the day roll. */
    private void startOuchSessions() {
        for (VenueNode venue : cluster.getVenues()) {
            if (venue.isOuch() && venue.isRunning() && cluster.getRandom().nextBoolean()) {
                venue.submitOuchCommand(exchange -> {
                    // The end of a session discards the reports that no gateway has read.
                    if (cluster.getGroups().stream().allMatch(ReplicaGroup::isDayClosed)
                            && history.isEveryExecutionDelivered()) {
                        counter.accept("NEW_OUCH_SESSION");
                        exchange.startDay(addDays(Integer.parseInt(exchange.getSessionName()), 1));
                    }
                });
            }
        }
    }

    /** No strategy knows {@code nextDay} yet, so only a late execution can have used it. */
    private void repeatRoll(int nextDay) {
        closeDay();
        awaitClosedDay();
        DayRoll roll = createRoll();
        try {
            int selectedDay = roll.selectNextDay(TradingDays.toDate(commonDay));
            if (selectedDay != nextDay) {
                throw new AssertionError(
                        "ADMIN_COMMAND: a repeated roll opens " + selectedDay + "; expected " + nextDay);
            }
            counter.accept("DAY_ROLL_REPEATED");
        } catch (AdminException refusal) {
            if (!hasActivityToday()) {
                throw new AssertionError("ADMIN_COMMAND: a repeated roll was refused", refusal);
            }
            counter.accept("DAY_USED_BEFORE_REPETITION");
        }
        openDay(nextDay).forEach(result -> closedGroupIds.remove(result.groupId()));
    }

    private boolean hasActivityToday() {
        awaitClosedDay();
        return cluster.getGroups().stream()
                .map(group -> group.findPrimary()
                        .orElseThrow()
                        .getEngine()
                        .getSummary()
                        .counters())
                .anyMatch(counters -> counters.ackedCount()
                                + counters.deniedCounts().size()
                                + counters.fillCount()
                                + counters.bustCount()
                        > 0);
    }

    void openMistypedDay() {
        if (!openDay(commonDay + ONE_YEAR).isEmpty()) {
            throw new AssertionError("ADMIN_COMMAND: a date one year ahead opened without a confirmation");
        }
    }

    void finishRoll() {
        if (isEveryGroupTrading()) {
            return;
        }
        closeDay();
        awaitClosedDay();
        openNextDay();
        if (!isEveryGroupTrading()) {
            throw new AssertionError("ADMIN_COMMAND: the closed groups " + closedGroupIds + " refused the next day");
        }
    }

    private List<GroupResult> openDay(int tradingDay) {
        return Outcomes.listDoneResults(() ->
                createRoll().openDay(tradingDay, false, operator.createOrigin()).groupResults());
    }

    private DayRoll createRoll() {
        return new DayRoll(operator.createRequests(cluster.getConfiguration()));
    }

    int getDay(int groupId) {
        return Objects.requireNonNull(daysByGroupId.get(groupId));
    }

    private static int addDays(int tradingDay, int dayCount) {
        return TradingDays.fromDate(TradingDays.toDate(tradingDay).plusDays(dayCount));
    }
}
