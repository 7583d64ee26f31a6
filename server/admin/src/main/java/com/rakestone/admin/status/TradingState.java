package com.rakestone.admin.status;

/** Whether a group, or a cluster, takes new orders. */
public enum TradingState {
    /** Every replica and session is up, and there is no halt or alarm. */
    TRADING,

    /** Some orders can trade, but something needs attention. */
    DEGRADED,

    NOT_TRADING
}
