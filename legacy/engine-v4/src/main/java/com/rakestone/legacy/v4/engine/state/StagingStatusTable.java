package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.BytesColumn;
import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.engine.table.ScalarTable;

/** What is known about the rows of the {@link StagingTable}. */
public final class StagingStatusTable extends ScalarTable {
    private static final int MAX_REFUSAL_BYTES = 192;
    private static final RowLayout LAYOUT = new RowLayout();
    static final Column COMMAND_ID = LAYOUT.addLong("command_id");

    /** The journal index at which the staging began, which tells it from every earlier one. */
    public static final Column BEGIN_INDEX = LAYOUT.addLong("begin_index");

    /** A hash of the rows. */
    public static final Column FINGERPRINT = LAYOUT.addLong("fingerprint");

    /** The rows up to this one have been prepared. */
    public static final Column PREPARED_ROW_COUNT = LAYOUT.addRowNumber("prepared_row_count");

    /** What the rows would add to the state. */
    public static final Column NEW_ACCOUNT_COUNT = LAYOUT.addRowNumber("new_account_count");

    public static final Column NEW_SYMBOL_COUNT = LAYOUT.addRowNumber("new_symbol_count");
    public static final Column NEW_POSITION_COUNT = LAYOUT.addRowNumber("new_position_count");

    /** The staged limit values that differ from those in force. */
    public static final Column CHANGED_LIMIT_COUNT = LAYOUT.addRowNumber("changed_limit_count");

    /** The limits of those overrides in force that have a staged row. */
    public static final Column RETAINED_OVERRIDE_COUNT = LAYOUT.addRowNumber("retained_override_count");

    public static final Column IS_REFUSED = LAYOUT.addFlag("is_refused");
    private static final BytesColumn REFUSAL = LAYOUT.addBytes("refusal", MAX_REFUSAL_BYTES);

    StagingStatusTable() {
        super(LAYOUT);
    }

    public String getRefusal() {
        return getText(ROW, REFUSAL);
    }

    public void setRefusal(String detail) {
        setFlag(IS_REFUSED, true);
        setText(ROW, REFUSAL, detail);
    }

    void resetStatus(long commandId, long beginIndex) {
        clearRow(ROW);
        set(COMMAND_ID, commandId);
        set(BEGIN_INDEX, beginIndex);
    }
}
