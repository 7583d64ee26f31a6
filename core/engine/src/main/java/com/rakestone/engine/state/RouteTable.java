package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import java.util.BitSet;

/** The session, or the pool of sessions, for each (account ID, venue ID). */
public final class RouteTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final Column ACCOUNT_ID = OWNER;
    public static final Column SESSION_ID = LAYOUT.addBits("session_id", Short.SIZE);

    RouteTable() {
        super(LAYOUT, 0);
    }

    public BitSet findRoutedAccountIds() {
        BitSet accountIds = new BitSet();
        forEachRow(row -> accountIds.set(getInt(row, ACCOUNT_ID)));
        return accountIds;
    }

    /** Returns 0 if the account has no route to the venue. */
    public int findSessionId(int accountId, int venueId) {
        return getInt(findRow(accountId, venueId), SESSION_ID);
    }
}
