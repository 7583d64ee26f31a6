package com.rakestone.checker;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.Reason;
import java.util.Collections;
import org.agrona.collections.LongArrayList;

/** The sequenced denials of one strategy and group that may end a run of shed requests. */
final class ShedRuns {
    // Both ascend.
    private final LongArrayList lastIds = new LongArrayList();
    private final LongArrayList journalIndexes = new LongArrayList();

    void addDenial(Event denial) {
        if ((denial.reason == Reason.ORDER_TOO_OLD || denial.reason == Reason.UNKNOWN_ORDER)
                && (lastIds.isEmpty() || denial.clientOrderId > lastIds.getLong(lastIds.size() - 1))) {
            lastIds.addLong(denial.clientOrderId);
            journalIndexes.addLong(denial.journalIndex);
        }
    }

    /** Returns whether a run that ends at a higher ID was journaled no later than the unsequenced {@code denial}. */
    boolean mayCoverDenial(Event denial) {
        int index = Math.abs(Collections.binarySearch(lastIds, denial.clientOrderId) + 1);
        return index < lastIds.size() && journalIndexes.getLong(index) <= denial.journalIndex;
    }
}
