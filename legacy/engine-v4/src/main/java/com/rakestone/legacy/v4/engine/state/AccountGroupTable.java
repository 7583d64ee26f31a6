package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import java.util.List;
import java.util.stream.IntStream;

/** The groups that share an account's limits, keyed by (account ID, group index). Index 0 is the home group. */
public final class AccountGroupTable extends KeyedTable {
    public static final int HOME_INDEX = 0;

    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column GROUP_ID = LAYOUT.addBits("group_id", Short.SIZE);

    AccountGroupTable() {
        super(LAYOUT, 0);
    }

    /** Returns 0 if the account has no group at {@code groupIndex}. */
    public int getGroupId(int accountId, int groupIndex) {
        return getInt(findRow(accountId, groupIndex), GROUP_ID);
    }

    /** Returns the home group first; an empty list if the account is not shared. */
    public List<Integer> listGroupIds(int accountId) {
        return IntStream.iterate(HOME_INDEX, index -> index + 1)
                .map(index -> getGroupId(accountId, index))
                .takeWhile(groupId -> groupId != 0)
                .boxed()
                .toList();
    }

    public int countGroups(int accountId) {
        int count = 0;
        while (getGroupId(accountId, count) != 0) {
            count++;
        }
        return count;
    }

    /** Returns false if the account already has the group. */
    public boolean addGroup(int accountId, int groupId) {
        List<Integer> groupIds = listGroupIds(accountId);
        if (groupIds.contains(groupId)) {
            return false;
        }
        set(insertRow(accountId, groupIds.size()), GROUP_ID, groupId);
        return true;
    }
}
