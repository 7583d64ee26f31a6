package com.rakestone.engine.venue;

import static com.rakestone.engine.state.FormerNotionalTable.NOTIONAL;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.FormerNotionalTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.RecoveredFillTable;
import com.rakestone.engine.state.State;
import java.util.function.IntToLongFunction;

/** Lets an operator repeat the correction of a date, which no venue's report shows. */
public final class LostDays {
    private final State state;
    private final RecoveredFills recoveredFills;
    private final FormerNotionalTable notionals;

    public LostDays(EngineServices services) {
        state = services.state();
        recoveredFills = new RecoveredFills(services);
        notionals = state.formerNotionals;
    }

    /** Precedes the opening of {@code tradingDay} by a report. */
    void recordFormerDay(int tradingDay) {
        notionals.deleteAllRows();
        int formerDay = state.group.getTradingDay();
        if (tradingDay < formerDay) {
            return;
        }
        insertRows(tradingDay, formerDay, accountId -> state.accounts.get(accountId, AccountTable.FILLED_NOTIONAL));
        RecoveredFillTable fills = state.recoveredFills;
        fills.streamRows()
                .filter(fill -> fills.getTradingDay(fill) == formerDay)
                .forEach(fill -> {
                    int row = notionals.findRow(fills.getAccountId(fill), tradingDay);
                    long recovered = fills.get(fill, RecoveredFillTable.BOOKED_NOTIONAL);
                    notionals.set(row, NOTIONAL, Math.max(0, notionals.get(row, NOTIONAL) - recovered));
                });
    }

    /** The current day continues {@code tradingDay}, and so not the day that a report has opened it after. */
    void recordMistypedDay(int tradingDay) {
        state.dates.recordCorrection(tradingDay, state.group.getTradingDay());
        notionals.deleteAllRows();
    }

    /** A slower session shows a day that the faster one has passed without an order, so a correction continues that one. */
    void recordPassedDay(int passedDay) {
        int currentDay = state.group.getTradingDay();
        int firstRow = notionals.findRow(0, currentDay);
        if (firstRow == FormerNotionalTable.NO_ROW
                || passedDay >= currentDay
                || passedDay <= notionals.getInt(firstRow, FormerNotionalTable.FORMER_DAY)) {
            return;
        }
        notionals.streamRows().forEach(row -> {
            notionals.set(row, FormerNotionalTable.FORMER_DAY, passedDay);
            notionals.set(row, NOTIONAL, 0);
        });
    }

    /**
     * Follows a replayed order of {@code orderDay}. A faster session without an order on that day has made the current day
     * the correction of a mistyped date. If this session shows that date first, {@code orderDay} has corrected it instead.
     */
    void inspectOrder(int sessionId, int orderDay) {
        int currentDay = state.group.getTradingDay();
        if (orderDay >= currentDay || state.dates.isPartOfCurrentDay(orderDay)) {
            return;
        }
        int[] mistypedDays = state.replayedDays
                .streamDays(sessionId)
                .filter(day -> day > currentDay && state.dates.isPartOfCurrentDay(day))
                .toArray();
        for (int mistypedDay : mistypedDays) {
            state.dates.recordCorrection(mistypedDay, orderDay);
            recoveredFills.endDay(mistypedDay);
        }
        if (mistypedDays.length > 0 && notionals.size() == 0) {
            insertRows(currentDay, orderDay, accountId -> 0);
        }
    }

    private void insertRows(int openedDay, int formerDay, IntToLongFunction getNotional) {
        for (int accountId = 0; accountId < state.accounts.size(); accountId++) {
            int row = notionals.insertRow(accountId, openedDay);
            notionals.set(row, FormerNotionalTable.FORMER_DAY, formerDay);
            notionals.set(row, NOTIONAL, getNotional.applyAsLong(accountId));
        }
    }

    /** Returns whether {@code tradingDay} is open, and now continues the former day. {@link RecoveredFills} adds the rest. */
    public boolean tryRepeatCorrection(int tradingDay) {
        int firstRow = notionals.findRow(0, tradingDay);
        if (firstRow == FormerNotionalTable.NO_ROW
                || tradingDay != state.group.getTradingDay()
                || !state.group.isSet(GroupTable.IS_DAY_OPEN)) {
            return false;
        }
        state.dates.recordCorrection(notionals.getInt(firstRow, FormerNotionalTable.FORMER_DAY), tradingDay);
        notionals.streamRows().forEach(row -> {
            int accountId = notionals.getInt(row, FormerNotionalTable.ACCOUNT_ID);
            long filledNotional = state.accounts.get(accountId, AccountTable.FILLED_NOTIONAL);
            state.accounts.set(
                    accountId,
                    AccountTable.FILLED_NOTIONAL,
                    Amounts.addSaturated(filledNotional, notionals.get(row, NOTIONAL)));
            state.scheduleReview(accountId, AccountTable.HAS_NEW_LIMITS);
        });
        notionals.deleteAllRows();
        state.replayedDays.endEveryDay();
        return true;
    }
}
