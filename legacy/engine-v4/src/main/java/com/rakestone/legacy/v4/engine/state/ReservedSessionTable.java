package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.api.Command;
import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import java.util.List;

/** The session IDs of other groups, each with its group's ID. */
public final class ReservedSessionTable extends KeyedTable {
    public static final int MAX_ROW_COUNT = 0xFFFF;

    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column GROUP_ID = LAYOUT.addBits("group_id", Short.SIZE);

    ReservedSessionTable() {
        super(LAYOUT, 0);
    }

    public void putReservation(int sessionId, int groupId) {
        set(findOrInsertRow(0, sessionId), GROUP_ID, groupId);
    }

    public List<Command.ReserveSession> listReservations() {
        return streamRows()
                .mapToObj(row -> new Command.ReserveSession(getInt(row, KEY), getInt(row, GROUP_ID)))
                .toList();
    }
}
