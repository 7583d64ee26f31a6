package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import java.util.stream.IntStream;

/**
 * The unanswered replaces of a detached session that is not sequenced. They are keyed by session and
 * request number, which is all that a confirmation names.
 */
public final class DetachedReplaceTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final Column CLIENT_ORDER_ID = LAYOUT.addLong("client_order_id");
    public static final Column QUANTITY = LAYOUT.addLong("quantity");
    public static final Column PRICE = LAYOUT.addLong("price");

    DetachedReplaceTable() {
        super(LAYOUT, 0);
    }

    public IntStream streamSessionRows(int sessionId) {
        return streamRows().filter(row -> getInt(row, OWNER) == sessionId);
    }
}
