package com.rakestone.checker.history;

import com.rakestone.protocol.reference.ScopeLimitType;
import java.util.Map;

/**
 * One group's shares of all limits of a strategy or of the firm, for its entries after {@code journalIndex}. A resume of a
 * strategy is recorded as a repetition of its limits, since it ends the breaker's halt.
 *
 * @param strategyId {@link #FIRM} for the firm
 */
public record ScopeLimitChange(int groupId, long journalIndex, int strategyId, Map<ScopeLimitType, Long> limits) {
    public static final int FIRM = 0;
}
