package com.rakestone.cli.strategy;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.cli.Converters;
import com.rakestone.cli.ExitCodes;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.ResumePoint;
import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.TradingDays;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** {@code rakestone events}. */
@Command(
        name = "events",
        description = {
            "Print a strategy's events of the trading day. A running strategy is not disturbed.",
            "With --key observer-ID.key, each event has its time, and its order if that was acked after --after."
        })
public final class EventsCommand extends StrategyCommand {
    @Option(
            names = "--after",
            paramLabel = "SEQUENCE",
            converter = Converters.Count.class,
            description = "Start after this sequence (default: 0).")
    long lastSequence;

    @Option(
            names = "--journal-generation",
            paramLabel = "NUMBER",
            converter = Converters.Count.class,
            description = "The generation that --after belongs to. Needed on the trading day of a restore.")
    long journalGeneration;

    @Option(names = "--group", paramLabel = "ID", description = "Only this group. Each group has its own sequence.")
    @Nullable
    Integer groupId;

    @Option(
            names = "--day",
            paramLabel = "YYYYMMDD|previous",
            converter = DayConverter.class,
            description = "The current trading day (default), or the last one with trading before it.")
    int tradingDay;

    @Option(names = "--follow", description = "Keep printing new events.")
    boolean isFollowing;

    private final List<Integer> unavailableGroupIds = new ArrayList<>();

    @Override
    int runClient() {
        List<GroupRoute> routes = listRoutes().stream()
                .filter(route -> groupId == null || route.groupId() == groupId)
                .toList();
        if (routes.isEmpty()) {
            throw new InvalidInputException("strategy " + strategyId + " does not trade through group " + groupId);
        }
        if (routes.size() > 1 && lastSequence > 0) {
            throw new InvalidInputException(
                    "--after " + lastSequence + " needs --group, because each group has its own sequence");
        }
        if (tradingDay == TradingDays.PREVIOUS) {
            tradingDay = findPreviousDay(routes);
        }
        List<GroupRoute> currentRoutes = new ArrayList<>();
        for (GroupRoute route : routes) {
            if (route.venueIds().isEmpty()) {
                printFormerGroup(route);
                continue;
            }
            int currentDay = tradingDay == 0 ? 0 : resolveTradingDay(route, 0);
            if (tradingDay == currentDay) {
                currentRoutes.add(route);
            } else {
                printEndedDay(route, currentDay);
            }
        }
        if (!unavailableGroupIds.isEmpty()) {
            throw new AdminException(
                    Outcome.REFUSED,
                    "groups " + unavailableGroupIds + " retain no events of trading day " + tradingDay
                            + "; each keeps only its last day with trading, and 'audit export' reads the others");
        }
        if (!currentRoutes.isEmpty()) {
            printCurrentDay(currentRoutes);
        }
        return ExitCodes.DONE;
    }

    /** For an ended day, adds the groups that the strategy has left since. Their routes have no venue. */
    private List<GroupRoute> listRoutes() {
        List<GroupRoute> ownRoutes = buildRoutes();
        if (tradingDay == 0
                || ownRoutes.stream().anyMatch(route -> groupId != null && route.groupId() == groupId)
                || ownRoutes.stream().limit(1).anyMatch(route -> tradingDay == resolveTradingDay(route, 0))) {
            return ownRoutes;
        }
        List<RetainedDays.Day> days = new RetainedDays(this).findDays(ownRoutes);
        Stream<GroupRoute> formerRoutes = days.stream()
                .filter(day -> tradingDay == TradingDays.PREVIOUS || tradingDay == day.tradingDay())
                .map(RetainedDays.Day::route)
                .filter(route -> !ownRoutes.contains(route));
        // A group that the strategy has joined since may retain no day at all.
        boolean hasLeftEveryGroup = !days.isEmpty()
                && days.stream()
                        .allMatch(day -> !ownRoutes.contains(day.route())
                                && (tradingDay == TradingDays.PREVIOUS || tradingDay == day.tradingDay()));
        return Stream.concat(formerRoutes, hasLeftEveryGroup ? Stream.empty() : ownRoutes.stream())
                .toList();
    }

    private void printFormerGroup(GroupRoute route) {
        if (tradingDay == resolveTradingDay(route, TradingDays.PREVIOUS)) {
            replayDay(route, new ResumePoint(tradingDay, lastSequence, journalGeneration), this::bufferEvent);
        }
    }

    private void printCurrentDay(List<GroupRoute> routes) {
        ClientOptions.Builder options = buildOptions(routes);
        routes.forEach(route ->
                options.resumeFrom(route.groupId(), new ResumePoint(tradingDay, lastSequence, journalGeneration)));
        replayEvents(options, this::bufferEvent, client -> {
            while (isFollowing && !getOutput().checkError()) {
                client.poll(timeout);
            }
        });
    }

    private int findPreviousDay(List<GroupRoute> routes) {
        return routes.stream()
                .mapToInt(route -> resolveTradingDay(route, TradingDays.PREVIOUS))
                .filter(day -> day != 0)
                .max()
                .orElseThrow(() -> new AdminException(Outcome.REFUSED, "no ended trading day is retained"));
    }

    /** A group has not traded on the days between the retained one and {@code currentDay}. */
    private void printEndedDay(GroupRoute route, int currentDay) {
        int retainedDay = resolveTradingDay(route, TradingDays.PREVIOUS);
        if (tradingDay == retainedDay) {
            replayDay(route, new ResumePoint(tradingDay, lastSequence, journalGeneration), this::bufferEvent);
        } else if (retainedDay == 0 || tradingDay < retainedDay || tradingDay > currentDay) {
            unavailableGroupIds.add(route.groupId());
        }
    }

    /** Converts a date, or the word {@code previous}. */
    static final class DayConverter implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return text.equals("previous") ? TradingDays.PREVIOUS : new Converters.TradingDay().convert(text);
        }
    }
}
