package com.rakestone.engine.admin;

import com.rakestone.engine.order.Components;
import com.rakestone.engine.state.Alarms;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.State;

/** Switches the state machine to a later version, and gives the existing rows the values that its rules need. */
public final class VersionActivation {
    private final State state;
    private final Alarms alarms;

    public VersionActivation(Components components) {
        state = components.state();
        alarms = components.alarms();
    }

    /** Does nothing if {@code version} is already active. */
    public void activateVersion(int version) {
        if (state.group.isVersionActive(version)) {
            return;
        }
        state.group.set(GroupTable.ACTIVE_VERSION, version);
        alarms.assignBreakToSessions();
        state.group.set(GroupTable.LAST_UNRECORDED_DAY, state.group.getTradingDay());
        AccountMoveCommands.releaseUnroutedAccounts(state);
    }
}
