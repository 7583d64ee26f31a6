package com.rakestone.legacy.v4.engine.admin;

import static com.rakestone.legacy.v4.engine.state.ReviewTable.IS_RAISING_POSITIONS;
import static com.rakestone.legacy.v4.engine.state.ReviewTable.LAST_REVALUED_POSITION;
import static com.rakestone.legacy.v4.engine.state.ReviewTable.UNREVALUED_ROW_COUNT;
import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.order.EngineServices;
import com.rakestone.legacy.v4.engine.risk.Exposure;
import com.rakestone.legacy.v4.engine.risk.OpenNotionals;
import com.rakestone.legacy.v4.engine.state.PositionTable;
import com.rakestone.legacy.v4.engine.state.ReviewTable;
import com.rakestone.legacy.v4.engine.state.State;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Brings the open notional to the symbols' {@link SymbolTable#SELL_VALUATION_PRICE}, in bounded steps. A band rises only
 * after the last step, and falls before the first, so no order is checked against too low an amount.
 */
final class PositionRevaluation {
    private static final int MAX_ROWS_PER_STEP = 16_384;

    /** A lookup by key costs about as much as this many rows of a sequential scan. */
    private static final int SCANNED_ROWS_PER_LOOKUP = 8;

    private final State state;
    private final PositionTable positions;
    private final ReviewTable cursor;
    private final Exposure exposure;
    private final OpenNotionals openNotionals;

    PositionRevaluation(EngineServices services) {
        state = services.state();
        positions = state.positions;
        cursor = state.review;
        exposure = services.exposure();
        openNotionals = exposure.getOpenNotionals();
    }

    /** Takes the first step for a change of these symbols. The caller reviews the accounts when its command ends. */
    void startRevaluation(BitSet symbolIds, boolean isRaise) {
        int[] accountIds = streamMaintainedAccounts().toArray();
        if ((long) accountIds.length * symbolIds.cardinality() * SCANNED_ROWS_PER_LOOKUP > MAX_ROWS_PER_STEP) {
            cursor.set(UNREVALUED_ROW_COUNT, positions.getRowLimit());
            cursor.set(ReviewTable.REVALUED_ROW_LIMIT, positions.getRowLimit());
            cursor.setFlag(IS_RAISING_POSITIONS, isRaise || isRaising());
            revalueRows();
            return;
        }
        for (int accountId : accountIds) {
            symbolIds.stream()
                    .map(symbolId -> positions.findRow(accountId, symbolId))
                    .filter(position -> position != NO_ROW)
                    .forEach(openNotionals::revaluePosition);
        }
    }

    boolean isPending() {
        return cursor.isSet(UNREVALUED_ROW_COUNT);
    }

    boolean isRaising() {
        return cursor.isSet(IS_RAISING_POSITIONS);
    }

    void continueRevaluation() {
        if (isPending()) {
            revalueRows();
            if (!isPending()) {
                reviewAccounts();
            }
        }
    }

    void reviewAccounts() {
        openNotionals.reviewAllAccounts();
        streamMaintainedAccounts().forEach(exposure::reviewAccount);
    }

    /** Rows that the table gains during a pass are current, so the pass wraps at the limit that it started with. */
    private void revalueRows() {
        int rowCount = Math.min(MAX_ROWS_PER_STEP, cursor.getInt(UNREVALUED_ROW_COUNT));
        int rowLimit = cursor.getInt(ReviewTable.REVALUED_ROW_LIMIT);
        int position = cursor.getInt(LAST_REVALUED_POSITION);
        for (int count = 0; count < rowCount; count++) {
            position = position + 1 < rowLimit ? position + 1 : NO_ROW;
            if (positions.isAllocated(position)) {
                openNotionals.revaluePosition(position);
            }
        }
        cursor.set(LAST_REVALUED_POSITION, position);
        cursor.set(UNREVALUED_ROW_COUNT, cursor.get(UNREVALUED_ROW_COUNT) - rowCount);
        cursor.setFlag(IS_RAISING_POSITIONS, isRaising() && isPending());
    }

    private IntStream streamMaintainedAccounts() {
        return IntStream.range(0, state.accounts.size()).filter(openNotionals::isMaintained);
    }
}
