package com.rakestone.bench.fault;

/** The faults that a run can inject. {@link FaultInjector} implements them. */
public enum FaultAction {
    KILL,
    KILL_ALL,
    PAUSE,
    PARTITION,
    ISOLATE_FROM_VENUE,
    STALL_THEN_PAUSE,
    WIPE_DISK,
    ROLL_BACK_DISK,
    TERMINATE,
    TRANSFER_PRIMARY,
    ISOLATE_FROM_STRATEGIES,
    SLOW;

    /** Returns whether the target cannot count toward a quorum until it has rejoined. */
    boolean removesReplica() {
        return this != ISOLATE_FROM_VENUE && this != ISOLATE_FROM_STRATEGIES && this != TRANSFER_PRIMARY;
    }
}
