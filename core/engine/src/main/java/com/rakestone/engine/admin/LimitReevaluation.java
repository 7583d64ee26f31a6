package com.rakestone.engine.admin;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.allocation.Allocations;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.Exposure;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.AllocationTable;
import com.rakestone.engine.state.Limits;
import com.rakestone.engine.state.OutboxTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.ReviewTable;
import com.rakestone.engine.table.Column;
import org.agrona.BitUtil;

/**
 * Brings the over-limit alarms and the other groups' allocations up to date after a change of limits or opening
 * positions, in bounded steps. This group's risk checks do not wait for it: they read the new values at once.
 */
final class LimitReevaluation {
    /** Work is counted in positions, allocation rows and allocation messages. */
    private static final int MAX_WORK_PER_STEP = 2048;

    private static final int WORK_PER_ACCOUNT = 32;

    private final AccountTable accounts;
    private final AllocationTable allocationRows;
    private final PositionTable positions;
    private final ReviewTable cursor;
    private final Limits limits;
    private final OutboxTable outbox;
    private final Exposure exposure;
    private final Allocations allocations;

    LimitReevaluation(EngineServices services) {
        accounts = services.state().accounts;
        allocationRows = services.state().shared.allocations;
        positions = services.state().positions;
        cursor = services.state().review;
        limits = services.state().limits;
        outbox = services.state().shared.outbox;
        exposure = services.exposure();
        allocations = services.allocations();
    }

    boolean isPending() {
        return cursor.isSet(ReviewTable.IS_PENDING);
    }

    void continueReviews() {
        int work = 0;
        while (work < MAX_WORK_PER_STEP && isPending()) {
            int position = cursor.getInt(ReviewTable.NEXT_POSITION);
            if (position != NO_ROW || cursor.isSet(ReviewTable.NEXT_SYMBOL_ALLOCATION)) {
                int oldMessageCount = outbox.size();
                if (position != NO_ROW) {
                    reviewPosition(position);
                } else {
                    reviewSymbolAllocation();
                }
                work += 1 + outbox.size() - oldMessageCount;
            } else {
                finishAccount();
                startNextAccount();
                work += WORK_PER_ACCOUNT;
            }
        }
        if (!isPending()) {
            allocations.finishReviews();
        }
    }

    private void reviewPosition(int position) {
        exposure.reviewPosition(position);
        // A cut of many overrides would otherwise freeze all their symbols in the account's last step.
        if (cursor.isSet(ReviewTable.HAS_NEW_POSITIONS)
                || limits.getActiveOverrides().findOverride(position) != NO_ROW) {
            allocations.reviewPosition(position);
        } else if (cursor.isSet(ReviewTable.HAS_NEW_LIMITS)) {
            allocations.reviewDefaultLimits(position);
        }
        cursor.set(ReviewTable.NEXT_POSITION, positions.get(position, PositionTable.NEXT_POSITION));
    }

    private void reviewSymbolAllocation() {
        int row = cursor.getInt(ReviewTable.NEXT_SYMBOL_ALLOCATION);
        allocations.reviewSymbolRow(row);
        cursor.set(
                ReviewTable.NEXT_SYMBOL_ALLOCATION,
                allocationRows.findNextSymbolRow(allocationRows.getAccountId(row), row));
    }

    private void finishAccount() {
        int accountId = cursor.getInt(ReviewTable.ACCOUNT_ID);
        exposure.reviewAccount(accountId);
        if (cursor.isSet(ReviewTable.HAS_NEW_LIMITS)) {
            allocations.reviewLimits(accountId, cursor.isSet(ReviewTable.HAS_NEW_LIMITS));
        }
    }

    /** Takes the accounts round-robin, so that repeated changes of one do not starve the others. */
    private void startNextAccount() {
        int accountId = cursor.getInt(ReviewTable.ACCOUNT_ID);
        for (int count = 0; count < accounts.size(); count++) {
            accountId = BitUtil.next(accountId, accounts.size());
            if (isScheduled(accountId)) {
                cursor.set(ReviewTable.NEXT_POSITION, accounts.get(accountId, AccountTable.FIRST_POSITION));
                break;
            }
        }
        cursor.set(ReviewTable.ACCOUNT_ID, accountId);
        cursor.setFlag(ReviewTable.IS_PENDING, isScheduled(accountId));
        moveFlag(accountId, AccountTable.HAS_NEW_LIMITS, ReviewTable.HAS_NEW_LIMITS);
        moveFlag(accountId, AccountTable.HAS_NEW_POSITIONS, ReviewTable.HAS_NEW_POSITIONS);
        if (cursor.isSet(ReviewTable.HAS_NEW_LIMITS) && accounts.isSet(accountId, AccountTable.IS_SHARED)) {
            cursor.set(ReviewTable.NEXT_SYMBOL_ALLOCATION, allocationRows.findNextSymbolRow(accountId, NO_ROW));
        }
    }

    private boolean isScheduled(int accountId) {
        return accounts.isSet(accountId, AccountTable.HAS_NEW_LIMITS)
                || accounts.isSet(accountId, AccountTable.HAS_NEW_POSITIONS);
    }

    private void moveFlag(int accountId, Column accountFlag, Column cursorFlag) {
        cursor.setFlag(cursorFlag, accounts.isSet(accountId, accountFlag));
        accounts.setFlag(accountId, accountFlag, false);
    }
}
