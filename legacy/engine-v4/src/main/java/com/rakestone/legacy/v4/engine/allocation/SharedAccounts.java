package com.rakestone.legacy.v4.engine.allocation;

import static com.rakestone.legacy.v4.engine.state.AccountGroupTable.HOME_INDEX;
import static com.rakestone.legacy.v4.engine.state.AllocationTable.NO_SYMBOL;
import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.risk.OpenNotionals;
import com.rakestone.legacy.v4.engine.state.AccountGroupTable;
import com.rakestone.legacy.v4.engine.state.AccountTable;
import com.rakestone.legacy.v4.engine.state.AllocationTable;
import com.rakestone.legacy.v4.engine.state.GroupTable;
import com.rakestone.legacy.v4.engine.state.PeerTable;
import com.rakestone.legacy.v4.engine.state.State;
import com.rakestone.legacy.v4.engine.state.SymbolTable;
import com.rakestone.legacy.v4.protocol.Names;
import com.rakestone.legacy.v4.protocol.reference.LimitType;
import com.rakestone.legacy.v4.protocol.sbe.AllocationEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.AllocationKind;
import java.util.List;

/**
 * Records which groups share an account. Groups apply a new configuration at different times, so a message may name an
 * account or a symbol that this group does not know yet; it is then added, and stays untradable until its command.
 */
final class SharedAccounts {
    private final State state;
    private final OpenNotionals openNotionals;
    private final AccountGroupTable accountGroups;

    SharedAccounts(State state, OpenNotionals openNotionals) {
        this.openNotionals = openNotionals;
        this.state = state;
        accountGroups = state.shared.accountGroups;
    }

    /** {@code groupIds} starts with the home group. Returns whether any group is new to the account. */
    boolean addGroups(int accountId, List<Integer> groupIds) {
        int ownGroupId = state.group.getInt(GroupTable.GROUP_ID);
        int homeGroupId = groupIds.get(HOME_INDEX);
        state.group.setFlag(GroupTable.HAS_SHARED_ACCOUNTS, true);
        state.accounts.setFlag(accountId, AccountTable.IS_SHARED, true);
        state.accounts.setFlag(accountId, AccountTable.IS_HOME, homeGroupId == ownGroupId);
        boolean hasNewGroup = false;
        for (int groupId : groupIds) {
            hasNewGroup |= accountGroups.addGroup(accountId, groupId);
            if (groupId != ownGroupId && (ownGroupId == homeGroupId || groupId == homeGroupId)) {
                addPeer(groupId);
            }
        }
        openNotionals.reviewLimit(accountId);
        return hasNewGroup;
    }

    /** A group that the backup lacks may hold allocations too. */
    private void addPeer(int groupId) {
        PeerTable peers = state.shared.peers;
        if (!peers.isConfigured(groupId)) {
            peers.addId(groupId);
            peers.setFlag(
                    groupId, PeerTable.IS_AWAITING_BALANCES, state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED));
        }
    }

    /** Returns the allocation that {@code message} is about, or {@code NO_ROW} if its fields are invalid. */
    int resolveAllocation(AllocationEntryDecoder message) {
        if (message.limitType() >= AllocationTable.TYPES.size()) {
            return NO_ROW;
        }
        LimitType type = AllocationTable.TYPES.get(message.limitType());
        boolean hasSymbol = type.isPerSymbol() && message.symbol(0) != 0;
        int accountId = resolveAccount(message);
        int symbolId = hasSymbol ? resolveSymbol(message) : NO_SYMBOL;
        if (accountId < 0 || (hasSymbol && symbolId < 0)) {
            return NO_ROW;
        }
        if (message.kind() == AllocationKind.HELD || message.kind() == AllocationKind.HELD_FROZEN) {
            // The backup may predate the account, or this member of it.
            addGroups(accountId, List.of(state.group.getInt(GroupTable.GROUP_ID), message.groupId()));
        } else if (!state.accounts.isSet(accountId, AccountTable.IS_SHARED) && !isRequest(message.kind())) {
            addGroups(accountId, List.of(message.groupId(), state.group.getInt(GroupTable.GROUP_ID)));
        }
        return state.shared.allocations.findOrAddAllocation(accountId, type, symbolId);
    }

    /** Returns whether a message of this kind comes from a member and needs an answer. */
    static boolean isRequest(AllocationKind kind) {
        return kind == AllocationKind.DEMAND || kind == AllocationKind.REFILL || kind == AllocationKind.OVERDRAFT;
    }

    private int resolveAccount(AllocationEntryDecoder message) {
        int accountId = state.accounts.findId(
                message.buffer(), message.offset() + AllocationEntryDecoder.accountEncodingOffset());
        return accountId < 0 && Names.isValid(message.account())
                ? state.accounts.internName(message.account())
                : accountId;
    }

    private int resolveSymbol(AllocationEntryDecoder message) {
        SymbolTable symbols = state.symbols;
        int symbolId =
                symbols.findId(message.buffer(), message.offset() + AllocationEntryDecoder.symbolEncodingOffset());
        return symbolId < 0 && Names.isValid(message.symbol()) ? symbols.addPlaceholder(message.symbol()) : symbolId;
    }
}
