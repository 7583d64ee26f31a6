package com.rakestone.engine;

import com.rakestone.engine.api.AcceptedLogon;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.DecodedOutput;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.LogoutReason;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Keeps everything that an engine emits. */
class RecordingOutput implements DecodedOutput {
    record Logout(long connectionToken, LogoutReason reason) {}

    final List<Event> events = new ArrayList<>();
    final List<AcceptedLogon> logons = new ArrayList<>();
    final List<Logout> logouts = new ArrayList<>();
    final List<UnsafeBuffer> imageFrames = new ArrayList<>();
    final List<Integer> noticeTypes = new ArrayList<>();
    final List<Long> reconciledLogonNumbers = new ArrayList<>();
    final List<Alarm> alarms = new ArrayList<>();
    ReferenceSnapshot referenceData = ReferenceSnapshot.EMPTY;
    CommandResult lastResult;
    int snapshotRequestCount;

    @Override
    public void onEvent(int strategyId, Event event) {
        events.add(event.copy());
    }

    @Override
    public void onLogonAccepted(AcceptedLogon logon) {
        logons.add(logon);
    }

    @Override
    public void onRiskNotice(long connectionToken, DirectBuffer buffer, int frameLength) {
        noticeTypes.add(Frame.getType(buffer, 0));
    }

    @Override
    public void onImageFrame(long connectionToken, DirectBuffer buffer, int frameOffset, int frameLength) {
        byte[] frame = new byte[frameLength];
        buffer.getBytes(frameOffset, frame);
        imageFrames.add(new UnsafeBuffer(frame));
    }

    @Override
    public void onLogout(long connectionToken, int strategyId, LogoutReason reason, String detail) {
        logouts.add(new Logout(connectionToken, reason));
    }

    @Override
    public void onSessionReconciled(int sessionId, long epoch, long logonNumber, long lastRequestNumber) {
        reconciledLogonNumbers.add(logonNumber);
    }

    @Override
    public void onReferenceDataChanged(ReferenceSnapshot changed) {
        referenceData = changed;
    }

    @Override
    public void onCommandResult(CommandResult result) {
        lastResult = result;
    }

    @Override
    public void onSnapshotRequested() {
        snapshotRequestCount++;
    }

    @Override
    public void onAlarm(Alarm alarm) {
        alarms.add(alarm);
    }
}
