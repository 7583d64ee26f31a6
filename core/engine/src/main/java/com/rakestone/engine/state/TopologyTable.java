package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.SmallTable;
import java.util.stream.IntStream;

/** A table whose row number is an ID from the topology. A removed ID keeps its row, so its counters never restart. */
public class TopologyTable extends SmallTable {
    private static final RowLayout HEADER = new RowLayout();
    static final Column IS_CONFIGURED = HEADER.addFlag("is_configured");

    /** {@code layout} must come from {@link #createTopologyLayout}. */
    TopologyTable(RowLayout layout, int initialCapacity) {
        super(layout, initialCapacity);
    }

    static RowLayout createTopologyLayout() {
        return HEADER.copy();
    }

    public final boolean isConfigured(int id) {
        return id > 0 && id < getRowLimit() && isSet(id, IS_CONFIGURED);
    }

    public final IntStream streamIds() {
        return IntStream.range(0, getRowLimit()).filter(this::isConfigured);
    }

    public final void addId(int id) {
        ensureRow(id);
        setFlag(id, IS_CONFIGURED, true);
    }

    public final void removeId(int id) {
        setFlag(id, IS_CONFIGURED, false);
    }
}
