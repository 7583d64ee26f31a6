package com.rakestone.engine.strategy;

import static com.rakestone.engine.state.ReviewTable.LAST_SWEPT_POSITION;
import static com.rakestone.engine.state.ReviewTable.SWEPT_ACCOUNT_ID;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.StateImages;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.Candidate;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.ReviewTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import org.agrona.BitUtil;

/**
 * Adds the position rows that orders need, and deletes the unused ones while the table is nearly full. Deleting a row with
 * its last order would cost most orders an insertion and a deletion. See journal/position-rows.md.
 */
final class PositionRows {
    /** Denials can start at seven eighths of the capacity. */
    private static final int MIN_SWEPT_SIXTEENTHS = 13;

    /** A pass over rows that are all in use then adds under a sixteenth of the capacity. */
    private static final int MAX_VISITS_PER_STEP = 32;

    /** More than the one row that the order adds. */
    private static final int MAX_DELETIONS_PER_STEP = 2;

    private final State state;
    private final PositionTable positions;
    private final AccountTable accounts;
    private final ReviewTable cursor;
    private final StateImages images;

    PositionRows(State state, StateImages images) {
        this.state = state;
        this.images = images;
        positions = state.positions;
        accounts = state.accounts;
        cursor = state.review;
    }

    int addPosition(Candidate candidate) {
        // A deletion does not know the strategy, so the count only grows, and would overflow its column.
        if (state.strategies.get(candidate.strategyId, StrategyTable.ADDED_POSITION_COUNT) < getCapacity()) {
            state.strategies.add(candidate.strategyId, StrategyTable.ADDED_POSITION_COUNT, 1);
        }
        return positions.addReclaimablePosition(candidate.accountId, candidate.symbolId);
    }

    /** Must precede the capacity check of an order without a position row. Continues a pass over the accounts' lists. */
    void reclaimRows() {
        long capacity = getCapacity();
        if (16L * positions.size() < MIN_SWEPT_SIXTEENTHS * capacity) {
            return;
        }
        int accountId = cursor.getInt(SWEPT_ACCOUNT_ID);
        int previous = cursor.getInt(LAST_SWEPT_POSITION);
        // The end of each account's list is a visit too.
        long visitCount = MAX_VISITS_PER_STEP * (1 + accounts.size() / Math.max(1, capacity));
        for (int deletionCount = 0; visitCount > 0 && deletionCount < MAX_DELETIONS_PER_STEP; visitCount--) {
            int position = previous == NO_ROW
                    ? accounts.getInt(accountId, AccountTable.FIRST_POSITION)
                    : positions.getInt(previous, PositionTable.NEXT_POSITION);
            // The allocations of an account that spans groups refer to its rows.
            if (position == NO_ROW || accounts.isSet(accountId, AccountTable.IS_SHARED)) {
                accountId = BitUtil.next(accountId, accounts.size());
                previous = NO_ROW;
            } else if (positions.isUnused(position) && position != cursor.getInt(ReviewTable.NEXT_POSITION)) {
                images.skipPosition(position);
                positions.deletePosition(previous, position);
                deletionCount++;
            } else {
                previous = position;
            }
        }
        cursor.set(SWEPT_ACCOUNT_ID, accountId);
        cursor.set(LAST_SWEPT_POSITION, previous);
    }

    private long getCapacity() {
        return state.group.get(GroupTable.MAX_POSITIONS);
    }
}
