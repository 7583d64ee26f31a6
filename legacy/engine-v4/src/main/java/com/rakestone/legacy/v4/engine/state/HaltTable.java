package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.protocol.OrderTerms;
import com.rakestone.legacy.v4.protocol.sbe.HaltScope;

/** Active halts, keyed by (scope code, target ID). The firm's target ID is 0. */
public final class HaltTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final Column SCOPE = OWNER;
    public static final Column TARGET_ID = KEY;
    public static final Column IS_KILL = LAYOUT.addFlag("is_kill");

    /** The order row from which a kill continues to queue cancels; {@code NO_ROW} once it has queued all. */
    public static final Column NEXT_ORDER = LAYOUT.addRowNumber("next_order");

    public static final AttributionColumns ATTRIBUTION = AttributionColumns.addTo(LAYOUT);

    HaltTable() {
        super(LAYOUT, 0);
    }

    public boolean isHalted(HaltScope scope, int targetId) {
        return findRow(scope.value(), targetId) != NO_ROW;
    }

    public boolean isOrderHalted(int accountId, int strategyId, long attributes) {
        return isHalted(HaltScope.FIRM, 0)
                || isHalted(HaltScope.ACCOUNT, accountId)
                || isHalted(HaltScope.STRATEGY, strategyId)
                || isHalted(HaltScope.SYMBOL, OrderTerms.getSymbolId(attributes))
                || isHalted(HaltScope.VENUE, OrderTerms.getVenueId(attributes));
    }

    public HaltScope getScope(int halt) {
        return HaltScope.get((short) get(halt, SCOPE));
    }
}
