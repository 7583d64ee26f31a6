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

    ReviewTable() {
        super(LAYOUT);
    }
}
