package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.api.LimitValues;
import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.protocol.reference.LimitType;

/** {@link Limits#getAccountLimit} for one type, at a constant offset of the account's row. */
public record LimitColumn(Column column) {
    public static LimitColumn of(LimitType type) {
        return new LimitColumn(AccountTable.LIMITS.getWordColumn(type.getIndex()));
    }

    public long get(long[] words, long accountOffset) {
        return column.get(words, accountOffset) + LimitValues.UNSET;
    }
}
