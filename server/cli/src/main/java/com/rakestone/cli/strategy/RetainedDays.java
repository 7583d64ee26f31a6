package com.rakestone.cli.strategy;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.ResumePoint;
import com.rakestone.client.TerminationReason;
import com.rakestone.config.StrategyClients;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.TradingDays;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Finds the groups that retain a strategy's last ended day. After an account move, its routes do not lead to them. */
record RetainedDays(StrategyCommand command) {
    /**
     * One group's last ended day with trading. Every strategy that was in the group has events of it.
     *
     * @param tradingDay 0 if the group has none
     */
    record Day(GroupRoute route, int tradingDay, boolean hasEvents, boolean hasRestoredJournal) {}

    /**
     * Returns the days that have events of the strategy, in the groups of {@code ownRoutes} and in the others.
     *
     * @throws AdminException if another group does not answer
     */
    List<Day> findDays(List<GroupRoute> ownRoutes) {
        List<Day> days = new ArrayList<>(ownRoutes.stream().map(this::readDay).toList());
        int oldestDay = days.stream()
                .mapToInt(day -> day.hasEvents() ? day.tradingDay() : 0)
                .min()
                .orElse(0);
        for (GroupRoute route : StrategyClients.buildObserverRoutes(command.configuration.get())) {
            if (ownRoutes.stream().noneMatch(ownRoute -> ownRoute.groupId() == route.groupId())) {
                Day day = readOtherGroup(route);
                if (day.tradingDay() >= oldestDay) {
                    days.add(day);
                }
            }
        }
        return days.stream().filter(Day::hasEvents).toList();
    }

    /** Returns whether a group has been removed from the cluster. {@link #findDays} lacks its days. */
    boolean hasRemovedGroup(GroupRoute ownRoute) {
        AtomicBoolean hasNotice = new AtomicBoolean();
        ClientListener listener = new ClientListener() {
            @Override
            public void onEvent(int groupId, Event event) {}

            @Override
            public void onRemovedGroup() {
                hasNotice.set(true);
            }
        };
        ClientOptions options = command.buildOptions(List.of(ownRoute))
                .replayFromStartOfDay()
                .observer(true)
                .manual(true)
                .build();
        try (GatewayClient client = GatewayClient.connect(options, listener)) {
            command.awaitCondition(
                    client,
                    () -> client.getResumePoint(ownRoute.groupId()).tradingDay() > 0,
                    "no primary accepted the logon");
        }
        return hasNotice.get();
    }

    private Day readOtherGroup(GroupRoute route) {
        try {
            return readDay(route);
        } catch (AdminException | ClientTerminatedException failure) {
            String problem = "the previous day of strategy " + command.strategyId + " in group " + route.groupId()
                    + " is unknown: " + failure.getMessage();
            throw new AdminException(Outcome.REFUSED, problem);
        }
    }

    private Day readDay(GroupRoute route) {
        ClientOptions options = command.buildOptions(List.of(route))
                .resumeFrom(route.groupId(), new ResumePoint(TradingDays.PREVIOUS, 0))
                .observer(true)
                .build();
        try (GatewayClient client = GatewayClient.connect(options, (groupId, event) -> {})) {
            try {
                command.awaitCondition(
                        client,
                        () -> client.getResumePoint(route.groupId()).lastSequence() > 0,
                        "no primary accepted the logon");
            } catch (ClientTerminatedException termination) {
                if (termination.getReason() != TerminationReason.WRONG_TRADING_DAY
                        && termination.getReason() != TerminationReason.UNKNOWN_STRATEGY) {
                    throw termination;
                }
            }
            ResumePoint point = client.getResumePoint(route.groupId());
            int tradingDay = Math.max(0, point.tradingDay());
            return new Day(route, tradingDay, point.lastSequence() > 0, point.journalGeneration() != 0);
        }
    }
}
