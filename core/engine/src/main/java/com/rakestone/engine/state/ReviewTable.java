package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.ScalarTable;

/** The cursor of the review that follows a change of limits or opening positions. */
public final class ReviewTable extends ScalarTable {
    private static final RowLayout LAYOUT = new RowLayout();
    public static final Column IS_PENDING = LAYOUT.addFlag("is_pending");
    public static final Column ACCOUNT_ID = LAYOUT.addRowNumber("account_id");
    public static final Column NEXT_POSITION = LAYOUT.addRowNumber("next_position");

    /** Why the account is being reviewed. Neither flag is set between two accounts. */
    public static final Column HAS_NEW_LIMITS = LAYOUT.addFlag("has_new_limits");

    public static final Column HAS_NEW_POSITIONS = LAYOUT.addFlag("has_new_positions");

    /** The shared account's next allocation row with a symbol. These rows are reviewed after its positions. */
    public static final Column NEXT_SYMBOL_ALLOCATION = LAYOUT.addRowNumber("next_symbol_allocation");

    /** The row of {@link AllocationState#unsettled} from which the periodic review continues; 0 between two reviews. */
    public static final Column NEXT_UNSETTLED_ROW = LAYOUT.addRowNumber("next_unsettled_row");

    /** The journal time from which {@link AllocationState#wideRecalls} are answered, and the last account that they visited. */
    public static final Column NEXT_WIDE_RECALL_NS = LAYOUT.addLong("next_wide_recall_ns");

    public static final Column WIDE_RECALL_ACCOUNT_ID = LAYOUT.addRowNumber("wide_recall_account_id");

    /** The accounts that the current cycle of passes for the firm's limit has yet to visit; 0 between two cycles. */
    public static final Column UNRECALLED_ACCOUNT_COUNT = LAYOUT.addRowNumber("unrecalled_account_count");

    /** As {@link AccountTable#SURPLUS_PAUSE_END_NS}, for every account. */
    public static final Column SURPLUS_PAUSE_END_NS = LAYOUT.addLong("surplus_pause_end_ns");

    /** The position that was revalued last, and the rows that the current pass has left. A pass wraps around. */
    public static final Column LAST_REVALUED_POSITION = LAYOUT.addRowNumber("last_revalued_position");

    public static final Column UNREVALUED_ROW_COUNT = LAYOUT.addRowNumber("unrevalued_row_count");

    public static final Column REVALUED_ROW_LIMIT = LAYOUT.addRowNumber("revalued_row_limit");

    /** A band waits for the end of that pass. */
    public static final Column IS_RAISING_POSITIONS = LAYOUT.addFlag("is_raising_positions");

    /** The account whose unused positions are deleted next, and the last one that was kept; 0 at the start of its list. */
    public static final Column SWEPT_ACCOUNT_ID = LAYOUT.addRowNumber("swept_account_id");

    public static final Column LAST_SWEPT_POSITION = LAYOUT.addRowNumber("last_swept_position");

    ReviewTable() {
        super(LAYOUT);
    }
}
