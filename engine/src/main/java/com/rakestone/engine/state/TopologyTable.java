package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.SmallTable;
import java.util.stream.IntStream;

/** A table whose row number is an ID from the topology. A removed ID keeps its row, so its counters never restart. */
public class TopologyTable extends SmallTable {
    private final Column isConfigured;

    TopologyTable(RowLayout layout, Column isConfigured, int initialCapacity) {
        super(layout, initialCapacity);
        this.isConfigured = isConfigured;
    }

    public final boolean isConfigured(int id) {
        return id > 0 && id < getRowLimit() && isSet(id, isConfigured);
    }

    public final IntStream streamIds() {
        return IntStream.range(0, getRowLimit()).filter(this::isConfigured);
    }

    public final void addId(int id) {
        ensureRow(id);
        setFlag(id, isConfigured, true);
    }

    public final void removeId(int id) {
        setFlag(id, isConfigured, false);
    }
}
