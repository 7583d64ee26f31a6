package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.ListTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;

/** The first rows of a staged limits file that differ from the limits in force. */
public final class ChangedRowTable extends ListTable {
    private static final RowLayout LAYOUT = new RowLayout();
    public static final Column STAGED_ROW = LAYOUT.addRowNumber("staged_row");

    ChangedRowTable() {
        super(LAYOUT, 0);
    }
}
