package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.api.ResultData;
import com.rakestone.legacy.v4.engine.table.BytesColumn;
import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.RingTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.protocol.Names;
import com.rakestone.legacy.v4.protocol.reference.LimitType;
import java.util.List;
import java.util.stream.Stream;

/** The latest limit changes, one row for each value that changed. The journal holds the older ones. */
public final class LimitHistoryTable extends RingTable {
    public static final int CAPACITY = 4096;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final BytesColumn ACCOUNT = LAYOUT.addBytes("account", Names.LENGTH);
    private static final BytesColumn SYMBOL = LAYOUT.addBytes("symbol", Names.LENGTH);
    private static final Column TYPE_INDEX = LAYOUT.addBits("type_index", Byte.SIZE);
    private static final Column OLD_VALUE = LAYOUT.addLong("old_value");
    private static final Column NEW_VALUE = LAYOUT.addLong("new_value");
    private static final AttributionColumns ATTRIBUTION = AttributionColumns.addTo(LAYOUT);

    LimitHistoryTable() {
        super(LAYOUT, CAPACITY);
    }

    /** Returns a non-zero number that every change of a limit changes. */
    public int getRevision() {
        long journalIndex = streamRows()
                .mapToLong(row -> get(row, ATTRIBUTION.journalIndex()))
                .max()
                .orElse(0);
        return (int) (journalIndex % Integer.MAX_VALUE) + 1;
    }

    public void appendChanges(List<ResultData.LimitChange> changes) {
        for (ResultData.LimitChange change : changes) {
            int row = appendRow();
            setText(row, ACCOUNT, change.account());
            setText(row, SYMBOL, change.symbol());
            set(row, TYPE_INDEX, change.type().getIndex());
            set(row, OLD_VALUE, change.oldValue());
            set(row, NEW_VALUE, change.newValue());
            ATTRIBUTION.writeAttribution(this, row, change.attribution());
        }
    }

    public Stream<ResultData.LimitChange> streamChanges() {
        return streamRows()
                .mapToObj(row -> new ResultData.LimitChange(
                        getText(row, ACCOUNT),
                        getText(row, SYMBOL),
                        LimitType.ALL.get(getInt(row, TYPE_INDEX)),
                        get(row, OLD_VALUE),
                        get(row, NEW_VALUE),
                        ATTRIBUTION.readAttribution(this, row)));
    }
}
