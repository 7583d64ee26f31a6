package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.ListTable;
import com.rakestone.engine.table.RowLayout;

/** The first rows of a staged limits file that differ from the limits in force. */
public final class ChangedRowTable extends ListTable {
    private static final RowLayout LAYOUT = new RowLayout();
    public static final Column STAGED_ROW = LAYOUT.addRowNumber("staged_row");

    ChangedRowTable() {
        super(LAYOUT, 0);
    }
}
