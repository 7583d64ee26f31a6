package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;

/** For a row of the {@link AnswerTable}: the limit on the open notional that has the least headroom, and its usage. */
public final class OpenNotionalAnswerTable extends KeyedTable {
    /** The {@link #TERM} of an answer without a limit, if reduce-only mode has zeroed the position limit. */
    public static final long REDUCE_ONLY_TERM = -1;

    private static final RowLayout LAYOUT = createKeyedLayout();

    public static final Column IS_FIRM_LIMIT = LAYOUT.addFlag("is_firm_limit");
    public static final Column LIMIT = LAYOUT.addLong("limit");
    public static final Column USAGE = LAYOUT.addLong("usage");

    /** The part of {@link #USAGE} that belongs to the allocation's account and symbol. */
    public static final Column TERM = LAYOUT.addLong("term");

    OpenNotionalAnswerTable() {
        super(LAYOUT, 0);
    }

    public int findAnswer(int allocation) {
        return findRow(0, allocation);
    }

    public void putAnswer(int allocation, boolean isFirmLimit, long limit, long usage, long term) {
        int answer = findOrInsertRow(0, allocation);
        setFlag(answer, IS_FIRM_LIMIT, isFirmLimit);
        set(answer, LIMIT, limit);
        set(answer, USAGE, usage);
        set(answer, TERM, term);
    }

    public void discardAnswer(int allocation) {
        int answer = findAnswer(allocation);
        if (answer != NO_ROW) {
            deleteRow(answer);
        }
    }
}
