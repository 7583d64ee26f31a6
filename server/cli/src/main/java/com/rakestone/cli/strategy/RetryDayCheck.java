package com.rakestone.cli.strategy;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.Outcome;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.ResumePoint;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.TradingDays;
import java.util.ArrayList;
import java.util.List;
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
        int previousDay = command.resolveTradingDay(route, TradingDays.PREVIOUS);
        boolean isRetained = previousDay != 0 && (requestDay == null || requestDay == previousDay);
        List<Event> outcomes = isRetained ? listOutcomes(route, previousDay) : List.of();
        if (requestDay == null
                && (outcomes.isEmpty() || !listOutcomes(route, currentDay).isEmpty())) {
            return currentDay;
        }
        outcomes.forEach(outcome -> command.printEvent(route.groupId(), outcome));
        String finding = isRetained
                ? "ID " + clientOrderId + (outcomes.isEmpty() ? " was not used" : " was used") + " on trading day "
                        + previousDay
                : "trading day " + requestDay + " is neither current nor retained ('order explain' reads its archive)";
        throw new AdminException(
                Outcome.REFUSED,
                finding + "; nothing was sent. To send a new request with this ID, use --day " + currentDay);
    }

    private List<Event> listOutcomes(GroupRoute route, int tradingDay) {
        List<Event> outcomes = new ArrayList<>();
        command.replayDay(route, new ResumePoint(tradingDay, 0), (groupId, event) -> {
            if (event.clientOrderId == clientOrderId && event.isOutcome()) {
                outcomes.add(event.copy());
            }
        });
        return outcomes;
    }
}
