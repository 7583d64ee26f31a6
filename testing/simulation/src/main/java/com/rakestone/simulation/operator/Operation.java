package com.rakestone.simulation.operator;

/** One action of the random operator. A seed's path counts have it as {@code admin.NAME}. */
public enum Operation {
    KILL_SWITCH,
    HALT,
    RESUME,
    LIMIT_CHANGE,
    SCOPE_LIMIT_CHANGE,
    SYMBOL_UPDATE,
    HANDOVER,
    SNAPSHOT,
    STATE_IMAGE,
    DIRECT_CANCEL,
    POSITION_LOAD,
    CONFIGURATION_CHANGE,
    REPLICA_MOVE,
    STRATEGY_KEY_REVOCATION,
    ADMIN_KEY_REVOCATION,
    LEDGER_LOSS,
    RESYNC,
    CLEAR_BREAKS,
    DAY_CLOSE,
    DAY_CLOSE_WITH_DEAD_VENUE,
    DAY_REOPEN,
    DAY_OPEN,
    REPEATED_DAY_ROLL,
    MISTYPED_DAY_OPEN
}
