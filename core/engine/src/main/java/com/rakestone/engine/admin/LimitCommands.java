package com.rakestone.engine.admin;

import static com.rakestone.engine.api.LimitValues.UNSET;

import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.ResultData.LimitChange;
import com.rakestone.engine.order.RiskNotifier;
import com.rakestone.engine.risk.OpenNotionals;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.Limits;
import com.rakestone.engine.state.StagingStatusTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.reference.LimitType;
import java.util.ArrayList;
import java.util.List;

/** Changes limits. A cut below current exposure is applied and raises an alarm; it cancels nothing. */
final class LimitCommands implements RowHandler {
    private final State state;
    private final AccountTable accounts;
    private final Limits limits;
    private final StagedLimitRow staged;
    private final LimitDiff diff;
    private final RiskNotifier notifier;
    private final OpenNotionals openNotionals;

    LimitCommands(State state, RiskNotifier notifier, OpenNotionals openNotionals) {
        this.openNotionals = openNotionals;
        this.notifier = notifier;
        this.state = state;
        accounts = state.accounts;
        limits = state.limits;
        staged = new StagedLimitRow(state.staging, state.accounts, state.symbols, state.positions, state.limits);
        diff = new LimitDiff(
                state.staging, state.accounts, state.symbols, state.positions, state.limits, state.changedRows);
    }

    @Override
    public void validateRow(int row) {
        staged.loadRow(row);
        staged.validateFields();

        if (staged.isEmptyOverride()) {
            return;
        }
        if (staged.isOverride() && staged.position == SlotTable.NO_ROW) {
            state.staging.status.add(StagingStatusTable.NEW_POSITION_COUNT, 1);
        } else if (staged.accountId < 0) {
            state.staging.status.add(StagingStatusTable.NEW_ACCOUNT_COUNT, 1);
        }
        diff.compareRow(row, staged);
    }

    @Override
    public void prepareRow(int row) {
        staged.loadRow(row);
        if (staged.isEmptyOverride()) {
            return;
        }
        int accountId = staged.accountId >= 0 ? staged.accountId : addAccount();
        if (staged.countChanges() > 0) {
            accounts.setFlag(accountId, AccountTable.HAS_STAGED_CHANGE, true);
        }
        if (staged.isOverride()) {
            int position = Validation.requirePosition(state, accountId, staged.symbolId);
            prepareOverride(position, LimitType.MAX_LONG_POSITION);
            prepareOverride(position, LimitType.MAX_SHORT_POSITION);
        } else {
            accounts.set(accountId, AccountTable.STAGED_LIMITS_ROW, row);
        }
    }

    /** Changes the values that are set in the one staged row. */
    CommandEffect setLimits(Attribution attribution) {
        Validation.requireRange("rowCount", state.staging.size(), 1, 1);
        staged.loadRow(1);
        // A misspelt account must not look like a successful limit cut.
        int accountId =
                AccountMoveCommands.requireRoutedAccount(state, staged.getKey().account());
        List<LimitChange> changes = new ArrayList<>();
        diff.listChanges(staged, attribution, changes);
        changes.removeIf(change -> change.newValue() == UNSET);
        for (LimitChange change : changes) {
            if (staged.isOverride()) {
                int position = state.positions.findOrAddPosition(accountId, staged.symbolId);
                limits.getActiveOverrides().setLimit(position, change.type(), change.newValue());
            } else {
                limits.setAccountLimit(accountId, change.type(), change.newValue());
            }
            state.scheduleReview(accountId, AccountTable.HAS_NEW_LIMITS);
        }
        openNotionals.reviewLimit(accountId);
        state.ownBooks.reviewModes();
        state.limitHistory.appendChanges(changes);
        notifier.notifyLimitChange(id -> id == accountId && !changes.isEmpty());
        return new CommandEffect(changes.size(), new ResultData.LimitChanges(changes));
    }

    /** Returns what {@link #applyLimits} would change. */
    CommandEffect previewLimits(Attribution attribution) {
        requireModeValues();
        return createEffect(diff.completeDiff(attribution));
    }

    /** Makes the prepared rows the only limits. {@code revision} is 0, or the one on which the rows are based. */
    CommandEffect applyLimits(Attribution attribution, int revision) {
        if (revision != 0 && revision != state.limitHistory.getRevision()) {
            throw new CommandRefusal("another command has changed the limits since revision " + revision);
        }
        if (revision == 0) {
            requireModeValues();
        }
        List<LimitChange> changes = diff.completeDiff(attribution);
        state.limitHistory.appendChanges(changes);
        limits.switchOverrides();
        for (int accountId = 0; accountId < accounts.size(); accountId++) {
            if (accounts.isSet(accountId, AccountTable.HAS_STAGED_CHANGE)) {
                storeAccountLimits(accountId);
            }
        }
        state.ownBooks.reviewModes();
        notifier.notifyLimitChange(id -> accounts.isSet(id, AccountTable.HAS_STAGED_CHANGE));
        return createEffect(changes);
    }

    private void requireModeValues() {
        for (int accountId = 0; accountId < accounts.size(); accountId++) {
            if (accounts.isSet(accountId, AccountTable.STAGED_LIMITS_ROW)
                    && accounts.isSet(accountId, AccountTable.HAS_OPTIONAL_LIMIT)) {
                staged.loadRow(accounts.getInt(accountId, AccountTable.STAGED_LIMITS_ROW));
                limits.getAccountRow(accountId)
                        .findOmittedMode(staged::getNewValue)
                        .ifPresent(problem -> {
                            throw new CommandRefusal(problem);
                        });
            }
        }
    }

    private CommandEffect createEffect(List<LimitChange> changes) {
        return new CommandEffect(
                state.staging.status.get(StagingStatusTable.CHANGED_LIMIT_COUNT),
                new ResultData.LimitChanges(changes.stream()
                        .limit(ResultData.LimitChanges.MAX_CHANGES_PER_COMMAND)
                        .toList()));
    }

    /** Validation has not counted an account that has only overrides. */
    private int addAccount() {
        Validation.requireCapacity("maxAccounts", accounts.size() + 1L, state.group.get(GroupTable.MAX_ACCOUNTS));
        return accounts.internName(staged.getKey().account());
    }

    private void prepareOverride(int position, LimitType type) {
        limits.getInactiveOverrides().setLimit(position, type, staged.getNewValue(type));
    }

    private void storeAccountLimits(int accountId) {
        int row = accounts.getInt(accountId, AccountTable.STAGED_LIMITS_ROW);
        if (row != 0) {
            staged.loadRow(row);
        }
        for (LimitType type : LimitType.ALL) {
            limits.setAccountLimit(accountId, type, row == 0 ? UNSET : staged.getNewValue(type));
        }
        openNotionals.reviewLimit(accountId);
        state.scheduleReview(accountId, AccountTable.HAS_NEW_LIMITS);
    }
}
