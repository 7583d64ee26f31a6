package com.rakestone.engine.admin;

import static com.rakestone.engine.api.LimitValues.UNSET;
import static com.rakestone.engine.state.StagingStatusTable.BEGIN_INDEX;
import static com.rakestone.engine.state.StagingStatusTable.CHANGED_LIMIT_COUNT;
import static com.rakestone.engine.state.StagingStatusTable.RETAINED_OVERRIDE_COUNT;

import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData.LimitChange;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.ChangedRowTable;
import com.rakestone.engine.state.LimitHistoryTable;
import com.rakestone.engine.state.Limits;
import com.rakestone.engine.state.OverrideTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.StagingStatusTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.state.SymbolTable;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.reference.LimitType;
import java.util.ArrayList;
import java.util.List;

/** Compares a staged limits file with the limits in force. */
final class LimitDiff {
    private final AccountTable accounts;
    private final Limits limits;
    private final ChangedRowTable changedRows;
    private final StagingStatusTable status;
    private final StagedLimitRow changedRow;

    LimitDiff(
            StagingTable staging,
            AccountTable accounts,
            SymbolTable symbols,
            PositionTable positions,
            Limits limits,
            ChangedRowTable changedRows) {
        this.accounts = accounts;
        this.limits = limits;
        this.changedRows = changedRows;
        status = staging.status;
        changedRow = new StagedLimitRow(staging, accounts, symbols, positions, limits);
    }

    void compareRow(int row, StagedLimitRow staged) {
        int changeCount = staged.countChanges();
        if (changeCount > 0 && status.get(CHANGED_LIMIT_COUNT) < LimitHistoryTable.CAPACITY) {
            changedRows.set(changedRows.appendRow(), ChangedRowTable.STAGED_ROW, row);
        }
        status.add(CHANGED_LIMIT_COUNT, changeCount);
        if (staged.isOverride()) {
            retainOverride(staged.position);
        } else if (staged.accountId >= 0) {
            accounts.set(staged.accountId, AccountTable.STAGED_LIMITS_ROW, row);
        }
    }

    /** Adds the limits that the file omits. Returns the first changes. */
    List<LimitChange> completeDiff(Attribution attribution) {
        List<LimitChange> changes = new ArrayList<>();
        for (int row = 1; row <= changedRows.size(); row++) {
            changedRow.loadRow(changedRows.getInt(row, ChangedRowTable.STAGED_ROW));
            listChanges(changedRow, attribution, changes);
        }
        for (int accountId = 0; accountId < accounts.size(); accountId++) {
            if (!accounts.isSet(accountId, AccountTable.STAGED_LIMITS_ROW)) {
                int limitCount = listRemovals(limits.getAccountRow(accountId), attribution, changes);
                if (limitCount > 0) {
                    status.add(CHANGED_LIMIT_COUNT, limitCount);
                    markChanged(accountId);
                }
            }
        }
        compareOverrides(attribution, changes);
        return changes;
    }

    void listChanges(StagedLimitRow staged, Attribution attribution, List<LimitChange> changes) {
        PositionKey key = staged.getKey();
        for (LimitType type : LimitType.ALL) {
            long oldValue = staged.getOldValue(type);
            long newValue = staged.getNewValue(type);
            if (oldValue != newValue) {
                addChange(new LimitChange(key.account(), key.symbol(), type, oldValue, newValue, attribution), changes);
            }
        }
    }

    private void retainOverride(int position) {
        OverrideTable overrides = limits.getActiveOverrides();
        int row = overrides.findOverride(position);
        if (row != SlotTable.NO_ROW && overrides.get(row, OverrideTable.RETAINED_INDEX) != status.get(BEGIN_INDEX)) {
            overrides.set(row, OverrideTable.RETAINED_INDEX, status.get(BEGIN_INDEX));
            status.add(RETAINED_OVERRIDE_COUNT, overrides.countLimits(row));
        }
    }

    /** Stops once {@code changes} is full, and then marks every account instead of finding the others. */
    private void compareOverrides(Attribution attribution, List<LimitChange> changes) {
        long remainingCount = limits.getActiveOverrides().getLimitCount() - status.get(RETAINED_OVERRIDE_COUNT);
        status.add(CHANGED_LIMIT_COUNT, remainingCount);
        for (int row = 1; remainingCount > 0 && changes.size() < LimitHistoryTable.CAPACITY; row++) {
            remainingCount -= checkOverride(row, attribution, changes);
        }
        for (int accountId = 0; remainingCount > 0 && accountId < accounts.size(); accountId++) {
            markChanged(accountId);
        }
    }

    /** Returns the number of limits that the file removes with this override. */
    private int checkOverride(int row, Attribution attribution, List<LimitChange> changes) {
        OverrideTable overrides = limits.getActiveOverrides();
        if (overrides.get(row, OverrideTable.RETAINED_INDEX) == status.get(BEGIN_INDEX)) {
            return 0;
        }
        markChanged(overrides.getInt(row, OverrideTable.ACCOUNT_ID));
        if (changes.size() < LimitHistoryTable.CAPACITY) {
            listRemovals(limits.getOverrideRow(overrides.getInt(row, OverrideTable.POSITION)), attribution, changes);
        }
        return overrides.countLimits(row);
    }

    private void markChanged(int accountId) {
        accounts.setFlag(accountId, AccountTable.HAS_STAGED_CHANGE, true);
    }

    /** Returns the number of limits that are set in {@code row}. */
    private int listRemovals(LimitValues row, Attribution attribution, List<LimitChange> changes) {
        int limitCount = 0;
        for (LimitType type : LimitType.ALL) {
            if (row.getLimit(type) != UNSET) {
                addChange(
                        new LimitChange(row.account(), row.symbol(), type, row.getLimit(type), UNSET, attribution),
                        changes);
                limitCount++;
            }
        }
        return limitCount;
    }

    private void addChange(LimitChange change, List<LimitChange> changes) {
        if (changes.size() < LimitHistoryTable.CAPACITY) {
            changes.add(change);
        }
    }
}
