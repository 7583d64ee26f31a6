package com.rakestone.legacy.v4.engine.allocation;

import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.risk.OpenNotionals;
import com.rakestone.legacy.v4.engine.state.AccountGroupTable;
import com.rakestone.legacy.v4.engine.state.AllocationTable;
import com.rakestone.legacy.v4.engine.state.HolderTable;
import com.rakestone.legacy.v4.engine.state.PeerTable;
import com.rakestone.legacy.v4.engine.state.State;
import com.rakestone.legacy.v4.protocol.sbe.AllocationKind;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes two groups agree on their allocations after either was restored. The restored group discards its balances, and
 * each group then repeats those that it has. So a healthy group's allocation does not change. See journal/restore.md.
 */
final class BalanceExchange {
    private final State state;
    private final OpenNotionals openNotionals;
    private final PeerTable peers;
    private final AllocationTable allocations;
    private final HolderTable holders;
    private final Balances balances;
    private final Mailbox mailbox;
    private final Transfers transfers;
    private final MemberRole member;

    BalanceExchange(AllocationContext shared, MemberRole member) {
        this.member = member;
        state = shared.state();
        openNotionals = shared.exposure().getOpenNotionals();
        peers = shared.tables().peers;
        allocations = shared.tables().allocations;
        holders = shared.tables().holders;
        balances = shared.balances();
        mailbox = shared.mailbox();
        transfers = new Transfers(shared);
    }

    void discardBalances() {
        allocations.forEachRow(row -> {
            allocations.set(row, AllocationTable.AMOUNT, 0);
            allocations.setFlag(row, AllocationTable.IS_FROZEN, false);
        });
        holders.forEachRow(holder -> {
            holders.set(holder, HolderTable.GRANTED, 0);
            holders.setFlag(holder, HolderTable.IS_FROZEN, false);
        });
        openNotionals.recomputeAllAccounts();
        peers.streamIds().forEach(groupId -> {
            peers.setFlag(groupId, PeerTable.IS_AWAITING_BALANCES, true);
            repeatBalances(groupId);
        });
    }

    void applyPeerGeneration(int groupId, long generation) {
        if (peers.isConfigured(groupId) && generation > peers.get(groupId, PeerTable.JOURNAL_GENERATION)) {
            peers.set(groupId, PeerTable.JOURNAL_GENERATION, generation);
            repeatBalances(groupId);
        }
    }

    private void repeatBalances(int groupId) {
        mailbox.restartNumbering(groupId);
        int[] rows = allocations.streamRows().toArray();
        IntStream.of(rows)
                .filter(row -> balances.isHome(allocations.getAccountId(row)))
                .map(row -> holders.findMember(row, groupId))
                .filter(holder -> holder != NO_ROW)
                .forEach(this::repeatGrant);
        int[] heldRows = IntStream.of(rows)
                .filter(row -> state.shared.accountGroups.getGroupId(
                                allocations.getAccountId(row), AccountGroupTable.HOME_INDEX)
                        == groupId)
                .toArray();
        IntStream.of(heldRows).forEach(row -> repeatHolding(groupId, row));
        // The home group must know the usage that no allocation covers before it grants anything.
        IntStream.of(heldRows).forEach(member::reviewAllocation);
        mailbox.sendBalancesEnd(groupId);
    }

    private void repeatGrant(int holder) {
        Stream.of(
                        HolderTable.IS_RECALLED,
                        HolderTable.DEMAND_INDEX,
                        HolderTable.DEMAND_ROUND,
                        HolderTable.RECALLED_ROUND,
                        HolderTable.ANSWERED_ROUND)
                .forEach(column -> holders.set(holder, column, 0));
        int overdraft = state.shared.postponedOverdrafts.findRow(0, holder);
        if (overdraft != NO_ROW) {
            state.shared.postponedOverdrafts.deleteRow(overdraft);
        }
        if (holders.isSet(holder, HolderTable.IS_FROZEN)) {
            transfers.sendMessage(holder, AllocationKind.FREEZE, 0);
        }
        if (holders.isSet(holder, HolderTable.GRANTED)) {
            transfers.sendMessage(holder, AllocationKind.SHARE, holders.get(holder, HolderTable.GRANTED));
        }
    }

    private void repeatHolding(int homeGroupId, int row) {
        allocations.set(row, AllocationTable.REQUEST_INDEX, 0);
        if (allocations.isSet(row, AllocationTable.IS_FROZEN)) {
            mailbox.sendMessage(homeGroupId, row, AllocationKind.HELD_FROZEN, 0);
        }
        if (allocations.isSet(row, AllocationTable.AMOUNT)) {
            mailbox.sendMessage(homeGroupId, row, AllocationKind.HELD, allocations.get(row, AllocationTable.AMOUNT));
        }
    }
}
