package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.protocol.sbe.AllocationKind;

/** The answers to this group's requests for allocation, until its waiting orders have been retried. */
public final class AnswerTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column KIND = LAYOUT.addBits("kind", Byte.SIZE);

    public static final Column ALLOCATION = KEY;
    public static final Column LIMIT = LAYOUT.addLong("limit");
    public static final Column USAGE_ELSEWHERE = LAYOUT.addLong("usage_elsewhere");

    AnswerTable() {
        super(LAYOUT, 0);
    }

    public int findAnswer(int allocation) {
        return findRow(0, allocation);
    }

    public void putAnswer(int allocation, AllocationKind kind, long limit, long usageElsewhere) {
        int answer = findOrInsertRow(0, allocation);
        set(answer, KIND, kind.value());
        set(answer, LIMIT, limit);
        set(answer, USAGE_ELSEWHERE, usageElsewhere);
    }

    public boolean hasKind(int answer, AllocationKind kind) {
        return get(answer, KIND) == kind.value();
    }
}
