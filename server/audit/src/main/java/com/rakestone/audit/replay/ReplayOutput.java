package com.rakestone.audit.replay;

import com.rakestone.engine.api.AcceptedLogon;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.DecodedOutput;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.LogoutReason;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Passes the engine's output to the listener, if one is set, and discards what is addressed to connections. */
final class ReplayOutput implements DecodedOutput {
    @Nullable
    ReplayListener listener;

    ReferenceSnapshot referenceData = ReferenceSnapshot.EMPTY;

    /** Whether the current day has had an outcome. */
    boolean hasOutcome;

    @Override
    public void onEvent(int strategyId, Event event) {
        hasOutcome |= event.isOutcome();
        if (listener != null) {
            listener.onEvent(strategyId, event);
        }
    }

    @Override
    public void onCommandResult(CommandResult result) {
        if (listener != null) {
            listener.onCommandResult(result);
        }
    }

    @Override
    public void onAlarm(Alarm alarm) {
        if (listener != null) {
            listener.onAlarm(alarm);
        }
    }

    @Override
    public void onReferenceDataChanged(ReferenceSnapshot referenceData) {
        this.referenceData = referenceData;
    }

    @Override
    public void onLogonAccepted(AcceptedLogon logon) {}

    @Override
    public void onImageFrame(long connectionToken, DirectBuffer buffer, int frameOffset, int frameLength) {}

    @Override
    public void onLogout(long connectionToken, int strategyId, LogoutReason reason, String detail) {}

    @Override
    public void onSessionReconciled(int sessionId, long epoch, long logonNumber, long lastRequestNumber) {}

    @Override
    public void onSnapshotRequested() {}
}
