package com.rakestone.engine.admin;

import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.api.UnsupportedJournalException;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.State;

/** Switches the state machine to a later version, and gives the existing rows the values that its rules need. */
public final class VersionActivation {
    private final State state;
    private final EntryContext context;
    private final EngineOutput output;

    public VersionActivation(EngineServices services) {
        state = services.state();
        context = services.context();
        output = services.output();
    }

    public static void requireSupported(int version, int maxVersion, long journalIndex) {
        if (version > maxVersion) {
            throw new UnsupportedJournalException(
                    journalIndex, "version " + version + " is active, but this build supports at most " + maxVersion);
        }
    }

    /** Returns 0 if {@code version} is the active one, and otherwise 1. */
    long applyCommand(int version) {
        int activeVersion = state.group.getActiveVersion();
        if (version < activeVersion) {
            throw new CommandRefusal("version " + version + " is below the active version " + activeVersion);
        }
        activateVersion(version);
        return version == activeVersion ? 0 : 1;
    }

    /** Does nothing if {@code version} is already active. */
    public void activateVersion(int version) {
        requireSupported(version, context.maxVersion, context.index);
        int previousVersion = state.group.getActiveVersion();
        if (previousVersion >= version) {
            return;
        }
        state.group.set(GroupTable.ACTIVE_VERSION, version);
        state.wallClockOffsets.appendOffset(context);
        output.onReferenceDataChanged(state.copyReferenceData());
    }
}
