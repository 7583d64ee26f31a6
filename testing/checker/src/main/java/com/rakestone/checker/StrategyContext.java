package com.rakestone.checker;

import com.rakestone.checker.result.Check;
import com.rakestone.checker.result.TimingListener;

/** What the checks of one strategy share. Owned by the thread that joins the strategy. */
record StrategyContext(int strategyId, RequestTable requests, TimingListener timingListener, RunContext run) {
    void addViolation(Check check, long clientOrderId, String evidence) {
        run.violations.addViolation(check, strategyId, clientOrderId, evidence);
    }
}
