package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.ListTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.reference.TickRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The distinct tick tables, each as consecutive rows. A table is identified by its first row, and is never removed. */
public final class TickRangeTable extends ListTable {
    public static final int MAX_ROW_COUNT = 65_535;

    private static final RowLayout LAYOUT = new RowLayout();
    private static final Column IS_LAST = LAYOUT.addFlag("is_last");
    private static final Column MIN_PRICE = LAYOUT.addLong("min_price");
    private static final Column TICK_SIZE = LAYOUT.addLong("tick_size");

    private final Map<List<TickRange>, Integer> idsByRanges = new HashMap<>();
    private final Map<Integer, List<TickRange>> rangesById = new HashMap<>();

    TickRangeTable() {
        super(LAYOUT, 0);
    }

    public boolean canIntern(List<TickRange> ranges) {
        return size() + ranges.size() <= MAX_ROW_COUNT || idsByRanges.containsKey(ranges);
    }

    /** Returns the ID of the table with {@code ranges}, which is 0 if there are none. */
    public int internTable(List<TickRange> ranges) {
        if (ranges.isEmpty() || idsByRanges.containsKey(ranges)) {
            return idsByRanges.getOrDefault(ranges, 0);
        }
        int tableId = size() + 1;
        for (TickRange range : ranges) {
            int row = appendRow();
            set(row, MIN_PRICE, range.minPrice());
            set(row, TICK_SIZE, range.tickSize());
        }
        setFlag(size(), IS_LAST, true);
        indexTable(tableId, ranges);
        return tableId;
    }

    public List<TickRange> getRanges(int tableId) {
        return rangesById.getOrDefault(tableId, List.of());
    }

    /** Returns {@code lowestTickSize} for a price below every range. {@code tableId} must not be 0. */
    long findTickSize(int tableId, long price, long lowestTickSize) {
        long tickSize = lowestTickSize;
        for (int row = tableId; get(row, MIN_PRICE) <= Math.abs(price); row++) {
            tickSize = get(row, TICK_SIZE);
            if (isSet(row, IS_LAST)) {
                break;
            }
        }
        return tickSize;
    }

    @Override
    protected void rebuildIndexes() {
        idsByRanges.clear();
        rangesById.clear();
        List<TickRange> ranges = new ArrayList<>();
        for (int row = 1; row <= size() && row < getRowLimit(); row++) {
            ranges.add(new TickRange(get(row, MIN_PRICE), get(row, TICK_SIZE)));
            if (isSet(row, IS_LAST)) {
                indexTable(row + 1 - ranges.size(), ranges);
                ranges.clear();
            }
        }
    }

    private void indexTable(int tableId, List<TickRange> ranges) {
        List<TickRange> copy = List.copyOf(ranges);
        idsByRanges.put(copy, tableId);
        rangesById.put(tableId, copy);
    }
}
