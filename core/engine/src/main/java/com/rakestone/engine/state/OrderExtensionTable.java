package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.RowTable;

/** The columns that most orders leave zero, by the row of their order. See {@link OrderTable#hasExtension}. */
public final class OrderExtensionTable extends RowTable {
    private static final RowLayout LAYOUT = new RowLayout();

    /** The ID of the last replace that the venue confirmed; 0 for none. */
    static final Column CURRENT_ID = LAYOUT.addLong("current_id");

    /** A bust does not reduce it, because a venue does not reopen busted quantity. */
    static final Column FILLED_QUANTITY = LAYOUT.addLong("filled_quantity");

    /** The heads of the order's three lists in the {@link ReplaceChainTable}; see {@link ReplaceChainIndex}. */
    public static final Column PENDING_ALIASES = LAYOUT.addRowNumber("pending_aliases");

    public static final Column SETTLED_ALIASES = LAYOUT.addRowNumber("settled_aliases");
    public static final Column OLDER_PENDING_ALIASES = LAYOUT.addRowNumber("older_pending_aliases");

    /** The first of its strategy's bulk cancels that covers the order; 0 if all do. */
    static final Column FIRST_BULK_CANCEL_NUMBER = LAYOUT.addBits("first_bulk_cancel_number", 38);

    static final Column PENDING_REPLACE_COUNT = LAYOUT.addBits("pending_replace_count", Short.SIZE);

    /** The reason of the gateway's cancel that follows if the venue refuses the strategy's pending one; otherwise 0. */
    public static final Column CANCEL_INTENT = LAYOUT.addBits("cancel_intent", Byte.SIZE);

    /** A report has contradicted the order, so only a fill lowers its reservation before it ends. */
    public static final Column IS_DISPUTED = LAYOUT.addFlag("is_disputed");

    /** The order had fills before version 4, which first recorded how busts and corrections change their sum. */
    public static final Column HAS_UNTRACKED_FILLS = LAYOUT.addFlag("has_untracked_fills");

    /** The session's layer had no room for a bust or a correction of the order. */
    public static final Column LACKS_ADJUSTMENT = LAYOUT.addFlag("lacks_adjustment");

    /** The highest band top since a sell's admission; 0 while that equals its valuation price. A larger top saturates. */
    static final Column HIGHEST_BAND_TOP = LAYOUT.addBits("highest_band_top", 44);

    OrderExtensionTable(int initialCapacity) {
        super(LAYOUT, initialCapacity + 1);
        ensureRow(OrderTable.NO_ROW);
    }

    void clearExtension(int order) {
        long offset = beginWrite(order);
        long[] words = getWords();
        endWrite(
                order,
                CURRENT_ID.set(words, offset, 0)
                        + FILLED_QUANTITY.set(words, offset, 0)
                        + FIRST_BULK_CANCEL_NUMBER.set(words, offset, 0)
                        + HIGHEST_BAND_TOP.set(words, offset, 0)
                        + CANCEL_INTENT.set(words, offset, 0)
                        + IS_DISPUTED.set(words, offset, 0)
                        + HAS_UNTRACKED_FILLS.set(words, offset, 0)
                        + LACKS_ADJUSTMENT.set(words, offset, 0)
                        + SETTLED_ALIASES.set(words, offset, 0));
    }
}
