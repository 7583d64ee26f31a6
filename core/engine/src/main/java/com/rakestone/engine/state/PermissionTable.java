package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;

/** The set of (strategy ID, account ID) pairs that may trade. */
public final class PermissionTable extends KeyedTable {
    public static final Column STRATEGY_ID = OWNER;
    public static final Column ACCOUNT_ID = KEY;

    PermissionTable() {
        super(createKeyedLayout(), 0);
    }

    public boolean isPermitted(int strategyId, int accountId) {
        return findRow(strategyId, accountId) != NO_ROW;
    }
}
