package com.rakestone.engine.state;

import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.SmallTable;
import com.rakestone.protocol.sbe.Reason;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.IntStream;

/** The trading day's counts of requests and executions. */
public final class CounterTable extends SmallTable {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final Column COUNT = LAYOUT.addLong("count");

    /** Rows 0 to 255 count outcomes by the code of their reason; an ack has {@link Reason#NONE}. */
    private static final int REASON_COUNT = 256;

    public static final int RETRIES = REASON_COUNT;
    public static final int CONFLICTS = REASON_COUNT + 1;
    public static final int FILLS = REASON_COUNT + 2;
    public static final int BUSTS = REASON_COUNT + 3;

    CounterTable() {
        super(LAYOUT, BUSTS + 1);
        ensureRow(BUSTS);
    }

    public long getCount(int counter) {
        return get(counter, COUNT);
    }

    public void incrementCounter(int counter) {
        add(counter, COUNT, 1);
    }

    public void addToCounter(int counter, long increment) {
        add(counter, COUNT, increment);
    }

    public void countOutcome(Reason reason) {
        incrementCounter(reason.value());
    }

    public boolean hasRequestOrExecution() {
        return IntStream.rangeClosed(0, BUSTS).anyMatch(counter -> isSet(counter, COUNT));
    }

    public void resetCounters() {
        IntStream.range(0, getRowLimit()).forEach(this::clearRow);
    }

    public EngineSummary.Counters getCounters() {
        Map<Reason, Long> deniedCounts = new EnumMap<>(Reason.class);
        for (Reason reason : Reason.values()) {
            if (reason != Reason.NONE && isSet(reason.value(), COUNT)) {
                deniedCounts.put(reason, get(reason.value(), COUNT));
            }
        }
        return new EngineSummary.Counters(
                get(Reason.NONE.value(), COUNT),
                Collections.unmodifiableMap(deniedCounts),
                get(RETRIES, COUNT),
                get(CONFLICTS, COUNT),
                get(FILLS, COUNT),
                get(BUSTS, COUNT));
    }
}
