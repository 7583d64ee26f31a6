package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;

/** Orders, keyed by (strategy ID, order ID). A finished order keeps its row until all its requests are answered. */
public final class OrderTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final Column STRATEGY_ID = OWNER;
    public static final Column ORDER_ID = KEY;
    public static final Column SESSION_ID = LAYOUT.addBits("session_id", Short.SIZE);
    public static final Column IS_OPEN = LAYOUT.addFlag("is_open");

    /** The order was proven never to have reached the venue, so its queued requests are dropped. */
    public static final Column IS_ENDED_UNSENT = LAYOUT.addFlag("is_ended_unsent");

    public static final Column IS_SELL = LAYOUT.addFlag("is_sell");
    public static final Column IS_IOC = LAYOUT.addFlag("is_ioc");

    /** The code of the {@link Reason} for the pending cancel; 0 if no cancel is pending. */
    public static final Column CANCEL_REASON = LAYOUT.addBits("cancel_reason", Byte.SIZE);

    public static final Column PENDING_REPLACE_COUNT = LAYOUT.addBits("pending_replace_count", Short.SIZE);

    /** Rows of the {@link RequestTable}: at most the new order, the pending replaces and one cancel. */
    public static final Column UNANSWERED_COUNT = LAYOUT.addBits("unanswered_count", Short.SIZE);

    /** With QUANTITY and PRICE: the new order, or the last replace that the venue confirmed. */
    public static final Column CURRENT_ID = LAYOUT.addLong("current_id");

    public static final Column QUANTITY = LAYOUT.addLong("quantity");
    public static final Column PRICE = LAYOUT.addLong("price");

    /** A bust does not reduce it, because a venue does not reopen busted quantity. */
    public static final Column FILLED_QUANTITY = LAYOUT.addLong("filled_quantity");

    /** The order's share of its account's working notional is RESERVED_QUANTITY times VALUATION_PRICE. */
    public static final Column RESERVED_QUANTITY = LAYOUT.addLong("reserved_quantity");

    public static final Column VALUATION_PRICE = LAYOUT.addLong("valuation_price");
    public static final Column POSITION = LAYOUT.addRowNumber("position");
    public static final Column ACCOUNT_ID = LAYOUT.addRowNumber("account_id");

    /** The heads of the order's three lists in the {@link AliasTable}; see {@link ReplaceChains}. */
    public static final Column PENDING_ALIASES = LAYOUT.addRowNumber("pending_aliases");

    public static final Column SETTLED_ALIASES = LAYOUT.addRowNumber("settled_aliases");
    static final Column OLDER_PENDING_ALIASES = LAYOUT.addRowNumber("older_pending_aliases");

    OrderTable(int initialCapacity) {
        super(LAYOUT, initialCapacity);
    }

    public boolean isCancelable(int order) {
        return isSet(order, IS_OPEN) && !isSet(order, CANCEL_REASON);
    }

    public long getOpenQuantity(int order) {
        return Math.max(0, get(order, QUANTITY) - get(order, FILLED_QUANTITY));
    }

    public Side getSide(int order) {
        return isSet(order, IS_SELL) ? Side.SELL : Side.BUY;
    }

    public TimeInForce getTimeInForce(int order) {
        return isSet(order, IS_IOC) ? TimeInForce.IOC : TimeInForce.DAY;
    }

    public Reason getCancelReason(int order) {
        return Reason.get((short) get(order, CANCEL_REASON));
    }
}
