package com.rakestone.engine.admin;

import static com.rakestone.engine.state.ReleasedAccountTable.EXPORT_COUNT;
import static com.rakestone.engine.state.ReleasedAccountTable.HALT;
import static com.rakestone.engine.state.ReleasedAccountTable.NO_SYMBOL;
import static com.rakestone.engine.state.ReleasedAccountTable.POSITION;
import static com.rakestone.engine.state.ReleasedAccountTable.VALUE;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.ReleasedAccountTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.BitSet;
import java.util.List;

/** Keeps what the group erases when an account moves, because the new holder's backup may predate the move. */
final class ReleasedAccounts {
    private final State state;
    private final ReleasedAccountTable copies;

    ReleasedAccounts(State state) {
        this.state = state;
        copies = state.releasedAccounts;
    }

    /** Earlier copies give way to new ones. A restored group's state is outdated, so it copies nothing. */
    void copyAccounts(BitSet accountIds) {
        if (accountIds.isEmpty()) {
            return;
        }
        copies.deleteCopies(accountIds);
        if (state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)
                || accountIds.stream().allMatch(this::tryCopyAccount)) {
            return;
        }
        BitSet everyAccountId = new BitSet();
        everyAccountId.set(0, state.accounts.size());
        copies.deleteCopies(everyAccountId);
        var unused = accountIds.stream().allMatch(this::tryCopyAccount);
    }

    void countExport(int accountId) {
        if (state.accounts.isSet(accountId, AccountTable.IS_RELEASED)) {
            int row = copies.findField(accountId, NO_SYMBOL, EXPORT_COUNT);
            if (row == NO_ROW) {
                copies.tryPutField(accountId, NO_SYMBOL, EXPORT_COUNT, 1);
            } else {
                copies.add(row, VALUE, 1);
            }
        }
    }

    ResultData.AccountCopy describeCopy(String account) {
        int accountId = Validation.requireKnownName("account", state.accounts, account);
        if (!copies.hasUsableCopy(accountId)) {
            throw new CommandRefusal("the group has no copy of account '" + account + "'");
        }
        List<OpeningPosition> positions = copies.streamAccountRows(accountId)
                .filter(row -> copies.getField(row) == POSITION)
                .mapToObj(row -> new OpeningPosition(
                        account, state.symbols.getName(copies.getSymbolId(row)), copies.get(row, VALUE)))
                .toList();
        List<LimitValues> limits = copies.streamAccountRows(accountId)
                .filter(row -> copies.getField(row) >= 0)
                .map(copies::getSymbolId)
                .distinct()
                .mapToObj(symbolId -> describeLimits(accountId, symbolId))
                .toList();
        return new ResultData.AccountCopy(
                positions, limits, copies.isSet(copies.findField(accountId, NO_SYMBOL, HALT), VALUE));
    }

    private LimitValues describeLimits(int accountId, int symbolId) {
        return LimitValues.of(
                state.accounts.getName(accountId),
                symbolId == NO_SYMBOL ? LimitValues.ALL_SYMBOLS : state.symbols.getName(symbolId),
                type -> {
                    int row = copies.findField(accountId, symbolId, type.getIndex());
                    return row == NO_ROW ? LimitValues.UNSET : copies.get(row, VALUE);
                });
    }

    private boolean tryCopyAccount(int accountId) {
        PositionTable positions = state.positions;
        boolean isCopied = tryCopyLimits(accountId, NO_SYMBOL, state.limits.getAccountRow(accountId));
        for (int position = state.accounts.getInt(accountId, AccountTable.FIRST_POSITION);
                isCopied && position != NO_ROW;
                position = positions.getInt(position, PositionTable.NEXT_POSITION)) {
            int symbolId = positions.getInt(position, PositionTable.SYMBOL_ID);
            long quantity = positions.get(position, PositionTable.NET_QUANTITY);
            isCopied = (quantity == 0 || copies.tryPutField(accountId, symbolId, POSITION, quantity))
                    && (state.limits.getActiveOverrides().findOverride(position) == NO_ROW
                            || tryCopyLimits(accountId, symbolId, state.limits.getOverrideRow(position)));
        }
        return isCopied
                && copies.tryPutField(
                        accountId, NO_SYMBOL, HALT, state.halts.isHalted(HaltScope.ACCOUNT, accountId) ? 1 : 0);
    }

    private boolean tryCopyLimits(int accountId, int symbolId, LimitValues limits) {
        return LimitType.ALL.stream()
                .filter(type -> limits.getLimit(type) != LimitValues.UNSET)
                .allMatch(type -> copies.tryPutField(accountId, symbolId, type.getIndex(), limits.getLimit(type)));
    }
}
