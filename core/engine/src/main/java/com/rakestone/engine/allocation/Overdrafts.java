package com.rakestone.engine.allocation;

import com.rakestone.engine.state.AccountGroupTable;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.AllocationTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.PeerTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.reference.LimitType;

/**
 * In a member group: the positions that a bust or a load has taken beyond their allocations, until the home group has
 * answered. It computed the other symbols' allocations without that open notional, so they may exceed the headroom.
 */
final class Overdrafts {
    private final State state;
    private final AllocationTable allocations;
    private final PeerTable peers;

    Overdrafts(State state) {
        this.state = state;
        allocations = state.shared.allocations;
        peers = state.shared.peers;
    }

    void setOverdrawn(int row, boolean isOverdrawn) {
        if (isOverdrawn != allocations.isSet(row, AllocationTable.IS_OVERDRAWN)
                && allocations.getType(row).isPerSymbol()) {
            int accountId = allocations.getAccountId(row);
            int change = isOverdrawn ? 1 : -1;
            allocations.setFlag(row, AllocationTable.IS_OVERDRAWN, isOverdrawn);
            state.accounts.add(accountId, AccountTable.OVERDRAFT_COUNT, change);
            peers.add(getHomeGroupId(accountId), PeerTable.OVERDRAFT_COUNT, change);
        }
    }

    void setUnreported(int row, boolean isUnreported) {
        if (isUnreported != allocations.isSet(row, AllocationTable.HAS_UNREPORTED_OVERDRAFT)) {
            allocations.setFlag(row, AllocationTable.HAS_UNREPORTED_OVERDRAFT, isUnreported);
            peers.add(
                    getHomeGroupId(allocations.getAccountId(row)),
                    PeerTable.UNREPORTED_OVERDRAFT_COUNT,
                    isUnreported ? 1 : -1);
        }
    }

    /** Returns whether an overdraft counts towards a limit on the open notional that covers the account. */
    boolean blocksAccount(int accountId) {
        if (state.group.isSet(GroupTable.HAS_FIRM_OPEN_NOTIONAL_LIMIT)) {
            return !state.accounts.isSet(accountId, AccountTable.IS_HOME)
                    && peers.isSet(getHomeGroupId(accountId), PeerTable.OVERDRAFT_COUNT);
        }
        return state.accounts.isSet(accountId, AccountTable.HAS_OPTIONAL_LIMIT)
                && state.accounts.isSet(accountId, AccountTable.OVERDRAFT_COUNT)
                && state.limits.isEnabled(accountId, LimitType.MAX_OPEN_NOTIONAL);
    }

    private int getHomeGroupId(int accountId) {
        return state.shared.accountGroups.getGroupId(accountId, AccountGroupTable.HOME_INDEX);
    }
}
