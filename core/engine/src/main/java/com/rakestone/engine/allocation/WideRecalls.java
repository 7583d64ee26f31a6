package com.rakestone.engine.allocation;

import static com.rakestone.engine.state.AllocationTable.NO_SYMBOL;

import com.rakestone.engine.state.AccountGroupTable;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.AllocationTable;
import com.rakestone.engine.state.ReviewTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.AllocationKind;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.BitUtil;

/**
 * In a member group: the recalls for which the home group also needs the unused position allocations of other symbols,
 * because they count as open notional. One pass over the symbols serves every recall that has arrived since the last.
 */
final class WideRecalls {
    private static final List<LimitType> POSITION_TYPES =
            List.of(LimitType.MAX_LONG_POSITION, LimitType.MAX_SHORT_POSITION);

    /** A pass for the firm's limit continues with further accounts until it has visited this many allocations. */
    private static final int MAX_VISITS_FOR_FIRM = 8192;

    /** Replaces the scope of a recall for the firm's limit that the current cycle over the accounts serves. */
    private static final int AWAITING_CYCLE_END = RecallScope.FIRM + 1;

    /** Each visit beyond {@link #UNDELAYED_VISIT_COUNT} delays the next pass by several times its cost. */
    private static final long DELAY_PER_VISIT_NS = TimeUnit.MICROSECONDS.toNanos(1);

    private static final int UNDELAYED_VISIT_COUNT = 256;
    private static final int MIN_PASSES_PER_WAIT = 8;

    private final AllocationContext shared;
    private final State state;
    private final AllocationTable allocations;
    private final Balances balances;
    private final KeyedTable recalls;

    WideRecalls(AllocationContext shared) {
        this.shared = shared;
        state = shared.state();
        allocations = shared.tables().allocations;
        balances = shared.balances();
        recalls = shared.tables().wideRecalls;
    }

    void addRecall(int row, int recallScope) {
        recalls.findOrInsertRow(recallScope, row);
    }

    /** If a pass is due, returns the other symbols' allocations, and then postpones each recall like an ordinary one. */
    void runDuePass() {
        long nowNs = shared.entry().journalTimeNs;
        if (recalls.size() == 0 || nowNs < state.review.get(ReviewTable.NEXT_WIDE_RECALL_NS)) {
            return;
        }
        boolean isCycleRunning = state.review.isSet(ReviewTable.UNRECALLED_ACCOUNT_COUNT);
        BitSet accountIds = new BitSet();
        boolean includesFirm = false;
        for (int recall : recalls.streamRows().toArray()) {
            int row = recalls.getInt(recall, KeyedTable.KEY);
            boolean isFirm = recalls.getInt(recall, KeyedTable.OWNER) != RecallScope.ACCOUNT;
            // A running cycle has passed some accounts, so a new recall for the firm waits for the next one.
            if (isFirm && isCycleRunning) {
                continue;
            }
            accountIds.set(allocations.getAccountId(row));
            includesFirm |= isFirm;
            if (isFirm) {
                recalls.deleteRow(recall);
                recalls.findOrInsertRow(AWAITING_CYCLE_END, row);
                state.review.set(ReviewTable.UNRECALLED_ACCOUNT_COUNT, state.accounts.size());
            } else {
                postponeRecall(recall);
            }
        }
        int visitCount = accountIds.stream().map(this::releaseAccount).sum();
        if (includesFirm || isCycleRunning) {
            visitCount += releaseOtherAccounts(accountIds);
        }
        if (!state.review.isSet(ReviewTable.UNRECALLED_ACCOUNT_COUNT)) {
            for (int recall : recalls.streamRows().toArray()) {
                if (recalls.getInt(recall, KeyedTable.OWNER) == AWAITING_CYCLE_END) {
                    postponeRecall(recall);
                }
            }
        }
        long delayNs = Math.max(0, visitCount - UNDELAYED_VISIT_COUNT) * DELAY_PER_VISIT_NS;
        state.review.set(
                ReviewTable.NEXT_WIDE_RECALL_NS,
                nowNs + Math.min(delayNs, state.group.getMaxAllocationWaitNs() / MIN_PASSES_PER_WAIT));
    }

    private void postponeRecall(int recall) {
        shared.tables().postponedRecalls.findOrInsertRow(1, recalls.getInt(recall, KeyedTable.KEY));
        recalls.deleteRow(recall);
    }

    /** Takes the accounts round-robin, and returns the number of visits. */
    private int releaseOtherAccounts(BitSet releasedAccountIds) {
        int accountId = state.review.getInt(ReviewTable.WIDE_RECALL_ACCOUNT_ID);
        int visitCount = 0;
        int cycleCount = state.review.getInt(ReviewTable.UNRECALLED_ACCOUNT_COUNT);
        int remainingCount = cycleCount == 0 ? state.accounts.size() : cycleCount;
        for (; remainingCount > 0 && visitCount < MAX_VISITS_FOR_FIRM; remainingCount--) {
            accountId = BitUtil.next(accountId, state.accounts.size());
            if (!releasedAccountIds.get(accountId)
                    && state.accounts.isSet(accountId, AccountTable.IS_SHARED)
                    && !balances.isHome(accountId)) {
                visitCount += 1 + releaseAccount(accountId);
            }
        }
        state.review.set(ReviewTable.WIDE_RECALL_ACCOUNT_ID, accountId);
        state.review.set(ReviewTable.UNRECALLED_ACCOUNT_COUNT, Math.min(cycleCount, remainingCount));
        return visitCount;
    }

    /** Returns the number of visits. */
    private int releaseAccount(int accountId) {
        int visitCount = 0;
        for (LimitType type : POSITION_TYPES) {
            int baseRow = allocations.findOrAddAllocation(accountId, type, NO_SYMBOL);
            for (int symbolId : balances.streamSymbolIds(baseRow).toArray()) {
                releaseSymbol(accountId, type, symbolId);
                visitCount++;
            }
        }
        return visitCount;
    }

    /** If a grant crosses the release and falls short, its orders ask again. */
    private void releaseSymbol(int accountId, LimitType type, int symbolId) {
        long unused = balances.getReleasable(accountId, type, symbolId);
        if (unused == 0) {
            return;
        }
        int row = allocations.findOrAddAllocation(accountId, type, symbolId);
        balances.addAmount(row, -unused);
        balances.resetWatermark(row);
        int homeGroupId = shared.tables().accountGroups.getGroupId(accountId, AccountGroupTable.HOME_INDEX);
        shared.mailbox().sendMessage(homeGroupId, row, AllocationKind.RETAIN, -unused);
    }
}
