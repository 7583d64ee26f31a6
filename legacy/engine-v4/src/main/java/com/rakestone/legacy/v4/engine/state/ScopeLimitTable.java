package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.BytesColumn;
import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.protocol.reference.LimitType;
import com.rakestone.legacy.v4.protocol.reference.ScopeLimitType;
import com.rakestone.legacy.v4.protocol.sbe.HaltScope;

/** The limits of the firm and of strategies, keyed like the {@link HaltTable}. A row has at least one limit. */
public final class ScopeLimitTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();
    public static final Column SCOPE = OWNER;
    public static final Column TARGET_ID = KEY;

    /** Each is {@link LimitType#NONE} minus the limit, so that an empty row and {@code NO_ROW} have none. */
    private static final BytesColumn LIMITS = LAYOUT.addBytes("limits", ScopeLimitType.ALL.size() * Long.BYTES);

    /** For each limit, the part that belongs to the other groups. */
    private static final BytesColumn OTHER_SHARES =
            LAYOUT.addBytes("other_shares", ScopeLimitType.ALL.size() * Long.BYTES);

    public static final AttributionColumns ATTRIBUTION = AttributionColumns.addTo(LAYOUT);

    ScopeLimitTable() {
        super(LAYOUT, 0);
    }

    public int findFirmRow() {
        return findRow(HaltScope.FIRM.value(), 0);
    }

    public int findStrategyRow(int strategyId) {
        return findRow(HaltScope.STRATEGY.value(), strategyId);
    }

    public long getLimit(int row, ScopeLimitType type) {
        return LimitType.NONE - getElement(row, LIMITS, type.getIndex());
    }

    public boolean hasLimit(int row, ScopeLimitType type) {
        return getLimit(row, type) != LimitType.NONE;
    }

    /** Returns the part of the limit that this group enforces. */
    public long getShare(int row, ScopeLimitType type) {
        return getLimit(row, type) - getElement(row, OTHER_SHARES, type.getIndex());
    }

    public void setLimit(int row, ScopeLimitType type, long limit, long share) {
        setElement(row, OTHER_SHARES, type.getIndex(), limit - share);
        setElement(row, LIMITS, type.getIndex(), LimitType.NONE - limit);
    }
}
