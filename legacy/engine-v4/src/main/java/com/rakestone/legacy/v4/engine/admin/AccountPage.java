package com.rakestone.legacy.v4.engine.admin;

import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.state.AccountTable;
import com.rakestone.legacy.v4.engine.state.PositionTable;
import com.rakestone.legacy.v4.engine.state.State;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;

/**
 * Consecutive accounts and their positions. An empty account name selects every account.
 *
 * @param nextCursor where the next page starts: a position, a negated account ID, or 0 if this page is the last
 */
public record AccountPage(List<Segment> segments, int nextCursor) {
    private static final int MAX_ROW_COUNT = 1024;

    /** The positions of one account that are on this page. {@code isFirst} unless the account began on an earlier one. */
    record Segment(int accountId, boolean isFirst, IntArrayList positions) {}

    /** Selects the accounts without their positions, on one page of any size. */
    public static AccountPage selectAccounts(State state, String account) {
        return selectRows(state, account, false, 0, Integer.MAX_VALUE);
    }

    /** Selects the accounts with their positions, on one page of any size. */
    public static AccountPage selectAll(State state, String account) {
        return selectRows(state, account, true, 0, Integer.MAX_VALUE);
    }

    /** {@code cursor} is 0 for the first page. */
    static AccountPage selectPage(State state, String account, boolean includesPositions, int cursor) {
        return selectRows(state, account, includesPositions, cursor, MAX_ROW_COUNT);
    }

    /** Returns the accounts that begin on this page. */
    IntStream streamAccountIds() {
        return segments.stream().filter(Segment::isFirst).mapToInt(Segment::accountId);
    }

    private static AccountPage selectRows(
            State state, String account, boolean includesPositions, int cursor, int maxRowCount) {
        int firstId = account.isEmpty() ? 0 : Validation.requireKnownName("account", state.accounts, account);
        int endId = account.isEmpty() ? state.accounts.size() : firstId + 1;
        List<Segment> segments = new ArrayList<>();
        int rowCount = 0;
        int position = Math.max(NO_ROW, cursor);
        for (int accountId = cursor == 0 ? firstId : getAccountId(state, cursor); accountId < endId; accountId++) {
            if (rowCount++ >= maxRowCount) {
                return new AccountPage(segments, -accountId);
            }
            Segment segment = new Segment(accountId, position == NO_ROW, new IntArrayList());
            segments.add(segment);
            if (segment.isFirst() && includesPositions) {
                position = state.accounts.getInt(accountId, AccountTable.FIRST_POSITION);
            }
            for (; position != NO_ROW; position = state.positions.getInt(position, PositionTable.NEXT_POSITION)) {
                if (rowCount++ >= maxRowCount) {
                    return new AccountPage(segments, position);
                }
                segment.positions().addInt(position);
            }
        }
        return new AccountPage(segments, 0);
    }

    private static int getAccountId(State state, int cursor) {
        if (cursor < 0) {
            return (int) -Validation.requireRange("cursor", cursor, -state.accounts.size(), -1);
        }
        if (!state.positions.isAllocated(cursor)) {
            throw new CommandRefusal("cursor " + cursor + " is not a position; repeat the query");
        }
        return state.positions.getInt(cursor, PositionTable.ACCOUNT_ID);
    }
}
