package com.rakestone.legacy.v4.engine.allocation;

import com.rakestone.legacy.v4.engine.risk.Exposure;
import com.rakestone.legacy.v4.engine.state.AllocationState;
import com.rakestone.legacy.v4.engine.state.EntryContext;
import com.rakestone.legacy.v4.engine.state.State;

/** The state and the services that the classes of this package work with. */
record AllocationContext(State state, EntryContext entry, Exposure exposure, Balances balances, Mailbox mailbox) {
    AllocationState tables() {
        return state.shared;
    }
}
