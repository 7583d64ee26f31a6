package com.rakestone.engine.allocation;

import com.rakestone.engine.risk.Exposure;
import com.rakestone.engine.state.AllocationState;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.State;

/** The state and the services that the classes of this package work with. */
record AllocationContext(State state, EntryContext entry, Exposure exposure, Balances balances, Mailbox mailbox) {
    AllocationState tables() {
        return state.shared;
    }
}
