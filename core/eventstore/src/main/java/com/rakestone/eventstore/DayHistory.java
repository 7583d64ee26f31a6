package com.rakestone.eventstore;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The histories of every strategy for one trading day. The event stage adds them; any thread may find one. */
final class DayHistory {
    private static final int INITIAL_TABLE_LENGTH = 64;

    final int tradingDay;
    private final PageLog log;
    private final int pageLength;
    private final List<StrategyHistory> histories = new ArrayList<>();
    private volatile AtomicReferenceArray<StrategyHistory> historiesById =
            new AtomicReferenceArray<>(INITIAL_TABLE_LENGTH);

    DayHistory(int tradingDay, PageLog log, int pageLength) {
        this.tradingDay = tradingDay;
        this.log = log;
        this.pageLength = pageLength;
    }

    static DayHistory restoreState(PageLog log, int pageLength, ByteBuffer state) {
        DayHistory day = new DayHistory(state.getInt(), log, pageLength);
        for (int remaining = state.getInt(); remaining > 0; remaining--) {
            day.addHistory(StrategyHistory.restoreState(log, pageLength, state));
        }
        return day;
    }

    int getStateLength() {
        int length = 2 * Integer.BYTES;
        for (StrategyHistory history : histories) {
            length += history.getStateLength();
        }
        return length;
    }

    void captureState(ByteBuffer state) {
        state.putInt(tradingDay).putInt(histories.size());
        for (StrategyHistory history : histories) {
            history.captureState(state);
        }
    }

    @Nullable
    StrategyHistory findHistory(int strategyId) {
        AtomicReferenceArray<StrategyHistory> table = historiesById;
        return strategyId < table.length() ? table.get(strategyId) : null;
    }

    StrategyHistory getOrCreateHistory(int strategyId) {
        StrategyHistory history = findHistory(strategyId);
        if (history == null) {
            history = new StrategyHistory(strategyId, EventTree.createEmpty(log, pageLength));
            addHistory(history);
        }
        return history;
    }

    private void addHistory(StrategyHistory added) {
        if (added.strategyId >= historiesById.length()) {
            AtomicReferenceArray<StrategyHistory> table = new AtomicReferenceArray<>(2 * added.strategyId);
            for (StrategyHistory history : histories) {
                table.set(history.strategyId, history);
            }
            historiesById = table;
        }
        histories.add(added);
        historiesById.set(added.strategyId, added);
    }
}
