package com.rakestone.checker.history;

import com.rakestone.protocol.reference.LimitTable;

/**
 * A change of limits during a run. While the records cannot show whether it has taken effect, the higher of the old and
 * new limits applies.
 *
 * @param requestTimeNs a time before the command was first sent
 * @param confirmTimeNs a time after every group confirmed it, or {@link Long#MAX_VALUE} if its outcome is unknown
 * @param journalIndex the index of its entry; 0 if that is unknown or its accounts span groups
 * @param limits the complete new limits, overrides included, of each account that changed
 */
public record LimitChange(long requestTimeNs, long confirmTimeNs, long journalIndex, LimitTable limits) {
    /** The account whose {@code max_open_notional} stands for that of the firm, if accounts span groups. */
    public static final String FIRM = "*FIRM*";
}
