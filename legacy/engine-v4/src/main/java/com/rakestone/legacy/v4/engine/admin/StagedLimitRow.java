package com.rakestone.legacy.v4.engine.admin;

import static com.rakestone.legacy.v4.engine.api.LimitValues.UNSET;
import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.api.LimitValues;
import com.rakestone.legacy.v4.engine.state.AccountTable;
import com.rakestone.legacy.v4.engine.state.Limits;
import com.rakestone.legacy.v4.engine.state.PositionTable;
import com.rakestone.legacy.v4.engine.state.StagedLimitsLayout;
import com.rakestone.legacy.v4.engine.state.StagingTable;
import com.rakestone.legacy.v4.engine.state.SymbolTable;
import com.rakestone.legacy.v4.protocol.reference.LimitType;
import com.rakestone.legacy.v4.protocol.sbe.StagedLimitsDecoder;

/** A reusable view of one staged row of limits, with its names resolved. */
final class StagedLimitRow {
    /** Negative for an unknown account. */
    int accountId;

    /** Negative for an unknown symbol, and for an account's own row. */
    int symbolId;

    /** {@code NO_ROW} if there is none yet, and for an account's own row. */
    int position;

    private final StagingTable staging;
    private final AccountTable accounts;
    private final SymbolTable symbols;
    private final PositionTable positions;
    private final Limits limits;
    private final StagedLimitsDecoder decoder = new StagedLimitsDecoder();

    StagedLimitRow(
            StagingTable staging, AccountTable accounts, SymbolTable symbols, PositionTable positions, Limits limits) {
        this.staging = staging;
        this.accounts = accounts;
        this.symbols = symbols;
        this.positions = positions;
        this.limits = limits;
    }

    void loadRow(int row) {
        staging.decodeRow(row, decoder);
        accountId = accounts.findId(decoder.buffer(), StagedLimitsDecoder.accountEncodingOffset());
        symbolId = isOverride() ? symbols.findId(decoder.buffer(), StagedLimitsDecoder.symbolEncodingOffset()) : -1;
        position = accountId < 0 || symbolId < 0 ? NO_ROW : positions.findRow(accountId, symbolId);
    }

    boolean isOverride() {
        return decoder.symbol(0) != LimitValues.ALL_SYMBOLS.charAt(0) || decoder.symbol(1) != 0;
    }

    /** An override without a value is the same as no row. */
    boolean isEmptyOverride() {
        return isOverride() && decoder.maxLongPosition() == UNSET && decoder.maxShortPosition() == UNSET;
    }

    PositionKey getKey() {
        return new PositionKey(decoder.account(), decoder.symbol());
    }

    long getNewValue(LimitType type) {
        return StagedLimitsLayout.getLimit(decoder.buffer(), type);
    }

    long getOldValue(LimitType type) {
        if (isOverride()) {
            return limits.getActiveOverrides().getLimit(position, type);
        }
        return accountId < 0 ? UNSET : limits.getAccountLimit(accountId, type);
    }

    int countChanges() {
        int changeCount = 0;
        for (int index = 0; index < LimitType.ALL.size(); index++) {
            LimitType type = LimitType.ALL.get(index);
            changeCount += getNewValue(type) == getOldValue(type) ? 0 : 1;
        }
        return changeCount;
    }

    void validateFields() {
        if (accountId < 0) {
            Validation.requireName("account", decoder.account());
        }
        if (isOverride() && symbolId < 0) {
            throw getKey().createRefusal("unknown symbol");
        }
        for (int index = 0; index < LimitType.ALL.size(); index++) {
            LimitType type = LimitType.ALL.get(index);
            long value = getNewValue(type);
            if (value < UNSET) {
                throw getKey().createRefusal(type.getColumnName() + " " + value + " must not be negative");
            }
            if (type.isMode() && value > 1) {
                throw getKey().createRefusal(type.getColumnName() + " " + value + " must be 0 or 1");
            }
            if (value != UNSET && isOverride() && !type.isPerSymbol()) {
                throw getKey().createRefusal(type.getColumnName() + " cannot be set for a symbol");
            }
        }
    }
}
