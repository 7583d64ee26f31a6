package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.api.HaltTarget;
import com.rakestone.legacy.v4.engine.api.ResultData;
import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.RingTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.protocol.reference.ScopeLimitType;
import com.rakestone.legacy.v4.protocol.sbe.HaltScope;
import java.util.stream.Stream;

/** As the {@link LimitHistoryTable}, for the limits of the firm and of strategies. */
public final class ScopeLimitHistoryTable extends RingTable {
    private static final int CAPACITY = 1024;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final Column SCOPE = LAYOUT.addBits("scope", Byte.SIZE);
    private static final Column TYPE_INDEX = LAYOUT.addBits("type_index", Byte.SIZE);
    private static final Column TARGET_ID = LAYOUT.addBits("target_id", Integer.SIZE);
    private static final Column OLD_VALUE = LAYOUT.addLong("old_value");
    private static final Column NEW_VALUE = LAYOUT.addLong("new_value");
    private static final Column SHARE = LAYOUT.addLong("share");
    private static final AttributionColumns ATTRIBUTION = AttributionColumns.addTo(LAYOUT);

    ScopeLimitHistoryTable() {
        super(LAYOUT, CAPACITY);
    }

    public void appendChange(ResultData.ScopeLimitChange change) {
        int row = appendRow();
        set(row, SCOPE, change.target().scope().value());
        set(row, TYPE_INDEX, change.type().getIndex());
        set(row, TARGET_ID, change.target().id());
        set(row, OLD_VALUE, change.oldValue());
        set(row, NEW_VALUE, change.newValue());
        set(row, SHARE, change.share());
        ATTRIBUTION.writeAttribution(this, row, change.attribution());
    }

    public Stream<ResultData.ScopeLimitChange> streamChanges() {
        return streamRows()
                .mapToObj(row -> new ResultData.ScopeLimitChange(
                        new HaltTarget(HaltScope.get((short) get(row, SCOPE)), getInt(row, TARGET_ID), ""),
                        ScopeLimitType.ALL.get(getInt(row, TYPE_INDEX)),
                        get(row, OLD_VALUE),
                        get(row, NEW_VALUE),
                        get(row, SHARE),
                        ATTRIBUTION.readAttribution(this, row)));
    }
}
