package com.rakestone.engine.risk;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.PositionCapacity;
import com.rakestone.engine.state.State;
import java.util.stream.Stream;

/** Reports the tables that are full enough to deny a strategy's requests. Each alarm ends with its cause. */
public final class CapacityAlarms {
    private CapacityAlarms() {}

    public static Stream<Alarm> streamAlarms(State state) {
        return Stream.of(
                        checkTable("max_open_orders", state.group.get(GroupTable.MAX_OPEN_ORDERS), state.orders.size()),
                        checkTable("max_positions", PositionCapacity.findLowestCapacity(state), state.positions.size()),
                        checkTable(
                                "max_replace_aliases",
                                state.group.get(GroupTable.MAX_REPLACE_ALIASES),
                                state.replaceChainIndex.getPinnedCount()))
                .flatMap(alarms -> alarms);
    }

    private static Stream<Alarm> checkTable(String key, long capacity, long rowCount) {
        return rowCount > 0 && CapacityShares.isScarce(capacity, rowCount)
                ? Stream.of(new Alarm(
                        Alarm.Kind.LOW_CAPACITY,
                        rowCount + " of " + capacity + " rows of " + key
                                + " are in use; requests that need another can be denied"))
                : Stream.empty();
    }
}
