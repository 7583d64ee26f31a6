package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;

/** What a home group knows about each holder of an allocation, itself included. Keyed by (group index, allocation). */
public final class HolderTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final Column ALLOCATION = KEY;
    public static final Column GROUP_ID = LAYOUT.addBits("group_id", Short.SIZE);

    /** Grants sent minus releases received: the holder's amount plus the transfers in flight in both directions. */
    public static final Column GRANTED = LAYOUT.addLong("granted");

    public static final Column IS_FROZEN = LAYOUT.addFlag("is_frozen");

    /** The journal index of the holder's unanswered demand; 0 for none. */
    public static final Column DEMAND_INDEX = LAYOUT.addLong("demand_index");

    /** The allocation that the demand asks for, usage included. */
    public static final Column DEMAND_TARGET = LAYOUT.addLong("demand_target");

    /** The round of recalls that the demand waits for; 0 if it has not needed one. */
    public static final Column DEMAND_ROUND = LAYOUT.addLong("demand_round");

    /** A holder has at most one unanswered recall, which bounds the messages to an unreachable group. */
    public static final Column IS_RECALLED = LAYOUT.addFlag("is_recalled");

    public static final Column RECALL_TIME_NS = LAYOUT.addLong("recall_time_ns");
    public static final Column RECALLED_ROUND = LAYOUT.addLong("recalled_round");
    public static final Column ANSWERED_ROUND = LAYOUT.addLong("answered_round");

    private final AllocationTable allocations;
    private final AccountGroupTable accountGroups;

    HolderTable(AllocationTable allocations, AccountGroupTable accountGroups) {
        super(LAYOUT, 0);
        this.allocations = allocations;
        this.accountGroups = accountGroups;
    }

    /** Returns the home group's own row. {@link #getNext} continues with the members. */
    public int getHome(int allocation) {
        return findOrAddHolder(allocation, AccountGroupTable.HOME_INDEX);
    }

    public int getFirstMember(int allocation) {
        return findOrAddHolder(allocation, AccountGroupTable.HOME_INDEX + 1);
    }

    /** Returns {@code NO_ROW} after the last member. */
    public int getNext(int holder) {
        return findOrAddHolder(getInt(holder, ALLOCATION), getInt(holder, OWNER) + 1);
    }

    /** Returns {@code NO_ROW} if the group is not a member of the allocation's account. */
    public int findMember(int allocation, int groupId) {
        int holder = getFirstMember(allocation);
        while (holder != NO_ROW && getInt(holder, GROUP_ID) != groupId) {
            holder = getNext(holder);
        }
        return holder;
    }

    public boolean isHome(int holder) {
        return getInt(holder, OWNER) == AccountGroupTable.HOME_INDEX;
    }

    /** Returns the same group's row for the base allocation; {@code NO_ROW} unless the allocation has a symbol. */
    public int findBaseHolder(int holder) {
        return findRow(getInt(holder, OWNER), allocations.findBaseRow(getInt(holder, ALLOCATION)));
    }

    private int findOrAddHolder(int allocation, int groupIndex) {
        int groupId = accountGroups.getGroupId(allocations.getAccountId(allocation), groupIndex);
        int holder = findRow(groupIndex, allocation);
        if (holder == NO_ROW && groupId != 0) {
            holder = insertRow(groupIndex, allocation);
            set(holder, GROUP_ID, groupId);
        }
        return holder;
    }
}
