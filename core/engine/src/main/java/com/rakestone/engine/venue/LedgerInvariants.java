package com.rakestone.engine.venue;

import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.CarriedExposureTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.sbe.Side;
import java.util.HashMap;
import java.util.Map;

/**
 * What must hold of the reservations that outlast their orders. No input can violate these, so a violation is a fault of
 * this code or of the host's memory. Its {@link IllegalStateException} stops the replica, whose limits would be wrong.
 */
public final class LedgerInvariants {
    private LedgerInvariants() {}

    /** Precedes the start of a trading day, which visits every position too. */
    public static void checkEndedDay(State state) {
        require(
                state.orders.size() == 0,
                "orders have rows at the start of a day; their number is",
                state.orders.size());
        checkWorkingTotals(state);
        CarriedExposureTable rows = state.carriedExposure;
        rows.forEachRow(row -> require(
                rows.getInt(row, CarriedExposureTable.OWNER) < CarriedExposureTable.RESTORABLE,
                "a bust's reservation has outlasted its order; its row is",
                row));
        require(
                state.group.isSet(GroupTable.HAS_UNSETTLED_FILLS)
                        == rows.streamUnsettledRows().findAny().isPresent(),
                "the alarm of unsettled exposure contradicts the rows, whose number is",
                rows.size());
    }

    static void requireReservation(long remainingNotional, int row) {
        require(remainingNotional >= 0, "a release has exceeded its reservation; its row is", row);
    }

    /** Without an order, every working total is the sum of its carried rows. */
    private static void checkWorkingTotals(State state) {
        CarriedExposureTable rows = state.carriedExposure;
        PositionTable positions = state.positions;
        long[] notionalsByAccount = new long[state.accounts.size()];
        Map<Long, Long> quantitiesByKey = new HashMap<>();
        rows.forEachRow(row -> {
            if (rows.isSet(row, CarriedExposureTable.QUANTITY) || rows.isSet(row, CarriedExposureTable.NOTIONAL)) {
                int position = rows.getPosition(row);
                require(positions.isAllocated(position), "a reservation has no position; its row is", row);
                notionalsByAccount[positions.getInt(position, PositionTable.ACCOUNT_ID)] +=
                        rows.get(row, CarriedExposureTable.NOTIONAL);
                quantitiesByKey.merge(
                        rows.get(row, CarriedExposureTable.KEY),
                        rows.get(row, CarriedExposureTable.QUANTITY),
                        Long::sum);
            }
        });
        positions.forEachRow(position -> require(
                positions.get(position, PositionTable.WORKING_BUYS)
                                == quantitiesByKey.getOrDefault(CarriedExposureTable.toKey(position, Side.BUY), 0L)
                        && positions.get(position, PositionTable.WORKING_SELLS)
                                == quantitiesByKey.getOrDefault(CarriedExposureTable.toKey(position, Side.SELL), 0L),
                "a working quantity differs from its reservations; the position's row is",
                position));
        for (int accountId = 0; accountId < notionalsByAccount.length; accountId++) {
            require(
                    state.accounts.get(accountId, AccountTable.WORKING_NOTIONAL) == notionalsByAccount[accountId],
                    "a working notional differs from its reservations; the account's ID is",
                    accountId);
        }
    }

    private static void require(boolean condition, String violation, long value) {
        if (!condition) {
            throw new IllegalStateException("ledger invariant: " + violation + " " + value);
        }
    }
}
