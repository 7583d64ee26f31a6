package com.rakestone.cli.strategy;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.ResumePoint;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Refuses a request whose ID may belong to an ended trading day. IDs restart each day, so it would trade again. */
record RetryDayCheck(
        StrategyCommand command,
        long clientOrderId,
        @Nullable Integer requestDay) {
    /** Returns the group's current trading day, in which the request may be sent. */
    int requireCurrentDay(GroupRoute route) {
        int currentDay = command.resolveTradingDay(route, 0);
        if (requestDay != null && requestDay == currentDay) {
            return currentDay;
        }
        Optional<String> problem;
        try {
            problem = findProblem(route, currentDay);
        } catch (AdminException failure) {
            if (isRetryOfCurrentDay(route, currentDay)) {
                return currentDay;
            }
            throw createRefusal(failure.getOutcome(), String.valueOf(failure.getMessage()), currentDay);
        }
        if (problem.isPresent()) {
            throw createRefusal(Outcome.REFUSED, problem.get(), currentDay);
        }
        return currentDay;
    }

    private boolean isRetryOfCurrentDay(GroupRoute route, int currentDay) {
        return requestDay == null && !listEvents(route, currentDay, this::hasId).isEmpty();
    }

    private static AdminException createRefusal(Outcome outcome, String problem, int currentDay) {
        return new AdminException(
                outcome, problem + "; nothing was sent. To send a new request with this ID, use --day " + currentDay);
    }

    /** A restored day has the fills of a lost order, but not its outcome, so any event with the ID shows its use. */
    private Optional<String> findProblem(GroupRoute route, int currentDay) {
        List<RetainedDays.Day> days = new RetainedDays(command)
                .findDays(List.of(route)).stream()
                        .filter(day -> requestDay == null || requestDay == day.tradingDay())
                        .toList();
        for (RetainedDays.Day day : days) {
            List<Event> events = listEvents(day.route(), day.tradingDay(), this::hasId);
            if (events.isEmpty() && day.hasRestoredJournal()) {
                // A restore books a day's fills in the next one if another session has already replayed that.
                events = listEvents(route, currentDay, this::isExecutionOfEndedDay);
            }
            if (!events.isEmpty()) {
                return isRetryOfCurrentDay(route, currentDay) ? Optional.empty() : Optional.of(reportUse(day, events));
            }
        }
        if (requestDay == null
                && new RetainedDays(command).hasRemovedGroup(route)
                && !isRetryOfCurrentDay(route, currentDay)) {
            return Optional.of("a group that has been removed may have used ID " + clientOrderId);
        }
        return Optional.ofNullable(requestDay).map(day -> describeMissingId(day, days));
    }

    private String reportUse(RetainedDays.Day day, List<Event> events) {
        List<Event> outcomes = events.stream().filter(Event::isOutcome).toList();
        (outcomes.isEmpty() ? events : outcomes)
                .forEach(event -> command.printEvent(day.route().groupId(), event));
        return "ID " + clientOrderId + " was used on trading day " + day.tradingDay();
    }

    private String describeMissingId(int tradingDay, List<RetainedDays.Day> days) {
        if (days.isEmpty()) {
            return "trading day " + tradingDay + " is neither current nor retained ('order explain' reads its archive)";
        }
        return days.stream().anyMatch(RetainedDays.Day::hasRestoredJournal)
                ? "ID " + clientOrderId + " has no event on trading day " + tradingDay
                        + ", but a restore may have lost its outcome"
                : "ID " + clientOrderId + " was not used on trading day " + tradingDay;
    }

    private boolean hasId(Event event) {
        return event.clientOrderId == clientOrderId;
    }

    private boolean isExecutionOfEndedDay(Event event) {
        return event.clientOrderId == -clientOrderId && event.reason == Reason.PREVIOUS_DAY;
    }

    private List<Event> listEvents(GroupRoute route, int tradingDay, Predicate<Event> filter) {
        List<Event> events = new ArrayList<>();
        command.replayDay(route, new ResumePoint(tradingDay, 0), (groupId, event) -> {
            if (filter.test(event)) {
                events.add(event.copy());
            }
        });
        return events;
    }
}
