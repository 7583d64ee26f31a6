package com.rakestone.admin.change;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData.GroupState;
import com.rakestone.protocol.TradingDays;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Predicate;

/** Opens one trading day in every group that answers. Repeating a call brings the other groups to the same day. */
public final class DayRoll {
    /** The day that was requested, and each group's result. */
    public record Result(int tradingDay, List<GroupResult> groupResults) {}

    private final GroupRequests requests;
    private final GroupStates states;

    /** Reads each group's trading day. Throws {@link AdminException} if no group answers. */
    public DayRoll(GroupRequests requests) {
        this.requests = requests;
        states = GroupStates.read(requests);
        if (states.streamStates().allMatch(state -> state.tradingDay() == 0)) {
            states.requireEveryGroup();
        }
    }

    public Result openNextDay(LocalDate today, CommandOrigin origin) {
        return openDay(selectNextDay(today), false, origin);
    }

    /**
     * Returns the day that a group has already opened; otherwise {@code today}. A closed day that is not past is selected
     * again after a repeated roll. A later date is never selected, because it would renew the daily limits.
     *
     * @throws AdminException if the closed day is not past, and was used or ended by a move
     */
    public int selectNextDay(LocalDate today) {
        int closedDay = findLatestDay(state -> !state.isDayOpen());
        int openDay = findLatestDay(GroupState::isDayOpen);
        int calendarDay = TradingDays.fromDate(today);
        if (states.streamStates().allMatch(GroupState::isDayOpen)) {
            return Math.max(openDay, calendarDay);
        } else if (openDay > closedDay) {
            return openDay;
        } else if (closedDay < calendarDay) {
            return calendarDay;
        }
        List<GroupState> closedStates = states.streamStates()
                .filter(state -> isClosedOn(state, closedDay))
                .toList();
        LocalDate closedDate = TradingDays.toDate(closedDay);
        if (closedStates.stream().anyMatch(GroupState::hasMoveSinceClose)) {
            throw new AdminException(
                    Outcome.REFUSED,
                    "today is " + today + " (UTC), so trading day " + closedDate
                            + " is not past, but 'config apply' has ended it; 'day open --date "
                            + closedDate.plusDays(1)
                            + "' starts the next day, with new daily limits; nothing was changed");
        }
        if (closedStates.stream()
                .allMatch(state -> state.isDayUnused() && (closedDay > calendarDay || state.isDayOpenedOnItsDate()))) {
            return closedDay;
        }
        throw new AdminException(
                Outcome.REFUSED,
                "today is " + today + " (UTC), so trading day " + closedDate
                        + " is not past; 'day reopen' continues it, and 'day open --date " + closedDate.plusDays(1)
                        + "' ends it permanently; nothing was changed");
    }

    /** Opens {@code tradingDay}. A group that has closed this very day reopens it. */
    public Result openDay(int tradingDay, boolean isConfirmed, CommandOrigin origin) {
        Command open = isConfirmed ? new Command.OpenConfirmedDay(tradingDay) : new Command.OpenDay(tradingDay);
        return executeOpening(tradingDay, open, origin);
    }

    /** As {@link #openDay}, but the closed day had a wrong date, and its filled notional continues. */
    public Result correctDay(int tradingDay, boolean isConfirmed, CommandOrigin origin) {
        return executeOpening(tradingDay, new Command.CorrectDay(tradingDay, isConfirmed), origin);
    }

    /** Repeats an opening that the unconfirmed restores have lost, in those groups alone. It needs no close. */
    public Result repeatOpening(int tradingDay, boolean isConfirmed, boolean isCorrection, CommandOrigin origin) {
        List<Integer> groupIds = states.getGroupIds().stream()
                .filter(groupId -> states.getState(groupId).isRestoreUnconfirmed())
                .toList();
        if (groupIds.isEmpty()) {
            throw new AdminException(Outcome.REFUSED, "no group that answers has an unconfirmed restore");
        }
        Command plainOpening = isConfirmed ? new Command.OpenConfirmedDay(tradingDay) : new Command.OpenDay(tradingDay);
        Command open = isCorrection ? new Command.CorrectDay(tradingDay, isConfirmed) : plainOpening;
        // A group with a later backup has this opening.
        List<Integer> laggingIds = groupIds.stream()
                .filter(groupId -> !states.getState(groupId).endedDays().contains(tradingDay))
                .toList();
        return new Result(
                tradingDay,
                requests.executeInGroups(
                        laggingIds.isEmpty() ? groupIds : laggingIds,
                        origin,
                        groupId -> isClosedOn(states.getState(groupId), tradingDay)
                                ? new Command.ReopenDay(tradingDay)
                                : open));
    }

    private Result executeOpening(int tradingDay, Command open, CommandOrigin origin) {
        if (states.streamStates().anyMatch(state -> state.isDayOpen() && state.tradingDay() != tradingDay)) {
            throw states.createDayRefusal("trading day " + tradingDay + " can open only after 'day close'");
        }
        // A group that was idle on that day would accept it, and the groups would then be on different days.
        if (states.streamStates().anyMatch(state -> state.endedDays().contains(tradingDay))) {
            throw new AdminException(
                    Outcome.REFUSED,
                    "tradingDay " + tradingDay
                            + " has ended, and its client order IDs would be reused; nothing was changed");
        }
        tryTransferExecutions();
        List<GroupResult> results = requests.executeInGroups(
                states.getGroupIds(), origin, groupId -> selectOpening(states.getState(groupId), tradingDay, open));
        return new Result(tradingDay, states.mergeFailures(results));
    }

    private Command selectOpening(GroupState state, int tradingDay, Command open) {
        if (isClosedOn(state, tradingDay)) {
            return new Command.ReopenDay(tradingDay);
        }
        return states.selectOpening(state, tradingDay, open);
    }

    /** Reverts the close of the current day. */
    public Result reopenDay(CommandOrigin origin) {
        int tradingDay = findLatestDay(state -> true);
        if (states.streamStates().anyMatch(state -> state.tradingDay() != tradingDay && state.tradingDay() != 0)) {
            throw states.createDayRefusal("'day reopen' needs every group on the same trading day");
        }
        List<GroupResult> results =
                requests.executeInGroups(states.getGroupIds(), origin, groupId -> new Command.ReopenDay(tradingDay));
        return new Result(tradingDay, states.mergeFailures(results));
    }

    /** A failure must not keep every account from trading, and leaves the former group's alarm active. */
    private void tryTransferExecutions() {
        try {
            ExecutionTransfers.transferExecutions(requests, states);
        } catch (AdminException failure) {
            // 'config apply' repeats the transfer, and reports the cause.
        }
    }

    private int findLatestDay(Predicate<GroupState> filter) {
        return states.streamStates()
                .filter(filter)
                .mapToInt(GroupState::tradingDay)
                .max()
                .orElse(0);
    }

    private static boolean isClosedOn(GroupState state, int tradingDay) {
        return !state.isDayOpen() && state.tradingDay() == tradingDay;
    }
}
