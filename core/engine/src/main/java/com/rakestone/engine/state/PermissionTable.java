package com.rakestone.engine.state;

import com.rakestone.engine.api.ReferenceSnapshot.Permission;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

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

    List<Permission> listPermissions(StrategyTable strategies, AccountTable accounts) {
        Stream<Permission> current = streamRows()
                .mapToObj(row -> new Permission(getInt(row, STRATEGY_ID), accounts.getName(getInt(row, ACCOUNT_ID))));
        Stream<Permission> former = strategies
                .streamIds()
                .filter(strategyId -> !strategies.isSet(strategyId, StrategyTable.HAS_KEPT_ACCOUNTS))
                .mapToObj(strategyId -> new Permission(strategyId, ""));
        return Stream.concat(current, former)
                .sorted(Comparator.comparingInt(Permission::strategyId).thenComparing(Permission::account))
                .toList();
    }
}
