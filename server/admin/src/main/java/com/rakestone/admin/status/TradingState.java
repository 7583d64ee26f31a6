package com.rakestone.admin.status;

import java.util.List;

/** Whether a group, or a cluster, takes new orders. */
public enum TradingState {
    /** Every replica and session is up, and there is no halt or alarm. */
    TRADING,

    /** Some orders can trade, but something needs attention. */
    DEGRADED,

    NOT_TRADING;

    static TradingState fromProblems(List<Problem> problems) {
        if (problems.stream().anyMatch(problem -> problem.severity() == Problem.Severity.OUTAGE)) {
            return NOT_TRADING;
        }
        return problems.isEmpty() ? TRADING : DEGRADED;
    }
}
