package com.rakestone.engine.allocation;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.risk.Amounts;
import com.rakestone.engine.state.AccountGroupTable;
import com.rakestone.engine.state.AllocationTable;
import com.rakestone.engine.state.HolderTable;
import com.rakestone.protocol.sbe.AllocationKind;
import java.util.stream.IntStream;

/** Hands out a new or changed limit in equal shares, so that a group's first orders need not wait for a transfer. */
final class EqualShares {
    /** Shares are optional, so a peer with this many unconfirmed messages gets none. */
    private static final int MAX_UNCONFIRMED_MESSAGES = 1 << 18;

    /** A base row is not shared if that would exclude more symbols, each of which takes several messages in one entry. */
    private static final int MAX_EXCLUDED_SYMBOLS = 4096;

    private final AllocationTable allocations;
    private final HolderTable holders;
    private final AccountGroupTable accountGroups;
    private final Balances balances;
    private final Mailbox mailbox;
    private final Transfers transfers;

    EqualShares(AllocationContext shared, Transfers transfers) {
        this.transfers = transfers;
        allocations = shared.tables().allocations;
        holders = shared.tables().holders;
        accountGroups = shared.tables().accountGroups;
        balances = shared.balances();
        mailbox = shared.mailbox();
    }

    /** Raises each member towards an equal share of the limit, by at most an equal share of what is unused. */
    void distributeUnused(int row) {
        if (balances.getCaps().isCapped(row)) {
            // A share of one symbol's cap would use the headroom of all symbols.
            return;
        }
        int groupCount = accountGroups.countGroups(allocations.getAccountId(row));
        long limitShare = Balances.toAllocatable(balances.getLimit(row)) / groupCount;
        long unusedShare = balances.getUnused(row) / groupCount;
        int[] excludedRows = null;
        for (int holder = holders.getFirstMember(row); holder != NO_ROW; holder = holders.getNext(holder)) {
            int groupId = holders.getInt(holder, HolderTable.GROUP_ID);
            long amount = Math.min(unusedShare, Amounts.addSaturated(limitShare, -transfers.getGranted(holder)));
            if (amount > 0 && hasOutboxCapacity(groupId)) {
                if (excludedRows == null) {
                    long total = Math.min(unusedShare, limitShare) * (groupCount - 1);
                    if (hasTooManyExclusions(row, total)) {
                        break;
                    }
                    excludedRows = findExcludedRows(row, total);
                }
                // The exclusions come first, so that the member never has more than was granted.
                for (int symbolRow : excludedRows) {
                    sendShare(holders.findMember(symbolRow, groupId), -amount);
                }
                sendShare(holder, amount);
            }
        }
        balances.resetWatermark(row);
        if (excludedRows != null) {
            IntStream.of(excludedRows).forEach(this::distributeUnused);
        }
    }

    /** A share of a base row applies to every symbol, so it must exclude those that cannot spare {@code total}. */
    private int[] findExcludedRows(int row, long total) {
        return allocations.isBaseRow(row) ? balances.findSymbolRowsBelow(row, total) : new int[0];
    }

    private boolean hasTooManyExclusions(int row, long total) {
        return allocations.isBaseRow(row)
                && balances.streamSymbolIdsBelow(row, total)
                        .skip(MAX_EXCLUDED_SYMBOLS)
                        .findAny()
                        .isPresent();
    }

    private boolean hasOutboxCapacity(int groupId) {
        return mailbox.getLastNumber(groupId) - mailbox.getConfirmedNumber(groupId) < MAX_UNCONFIRMED_MESSAGES;
    }

    private void sendShare(int holder, long amount) {
        transfers.bookGrant(holder, amount);
        transfers.sendMessage(holder, AllocationKind.SHARE, amount);
        // The member's last release no longer shows its usage.
        holders.set(holder, HolderTable.RECALLED_ROUND, 0);
        holders.set(holder, HolderTable.ANSWERED_ROUND, 0);
    }
}
