package com.rakestone.gateway.state;

import com.rakestone.engine.api.AcceptedLogon;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.events.OutputMessage;
import com.rakestone.gateway.events.OutputQueue;
import com.rakestone.gateway.session.VenueFeed;
import com.rakestone.protocol.RecordBuffer;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.LogoutReason;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes the state machine's output to the event stage and the venue sessions. */
final class OutputRouter implements EngineOutput {
    private static final Logger LOG = LoggerFactory.getLogger(OutputRouter.class);

    private final OutputQueue queue;
    private final VenueFeed venueFeed;
    private boolean isSnapshotRequested;

    OutputRouter(OutputQueue queue, VenueFeed venueFeed) {
        this.queue = queue;
        this.venueFeed = venueFeed;
    }

    @Override
    public RecordBuffer getEventRecords() {
        return queue.getEventRecords();
    }

    @Override
    public void onVenueDetails(VenueDetails details) {
        queue.appendVenueDetails(details);
    }

    @Override
    public void onLogonAccepted(AcceptedLogon logon) {
        queue.appendMessage(new OutputMessage.LogonAccepted(logon));
    }

    @Override
    public void onImageFrame(long connectionToken, DirectBuffer buffer, int frameOffset, int frameLength) {
        queue.appendFrame(connectionToken, buffer, frameOffset, frameLength);
    }

    @Override
    public void onRiskNotice(long connectionToken, DirectBuffer frame, int frameLength) {
        queue.appendFrame(connectionToken, frame, 0, frameLength);
    }

    @Override
    public void onLogout(long connectionToken, int strategyId, LogoutReason reason, String detail) {
        queue.appendMessage(new OutputMessage.LoggedOut(connectionToken, reason, detail));
    }

    @Override
    public void onSessionReconciled(int sessionId, long epoch, long logonNumber, long lastRequestNumber) {
        venueFeed.onSessionReconciled(sessionId, epoch, logonNumber, lastRequestNumber);
    }

    @Override
    public void onReferenceDataChanged(ReferenceSnapshot referenceData) {
        venueFeed.onReferenceDataChanged(referenceData);
        queue.appendMessage(new OutputMessage.ReferenceDataChanged(referenceData));
    }

    @Override
    public void onCommandResult(CommandResult result) {
        queue.appendMessage(new OutputMessage.CommandApplied(result));
    }

    @Override
    public void onSnapshotRequested() {
        isSnapshotRequested = true;
    }

    @Override
    public void onAlarm(Alarm alarm) {
        LOG.warn("Alarm {}: {}", alarm.kind(), alarm.detail());
    }

    boolean consumeSnapshotRequest() {
        boolean wasRequested = isSnapshotRequested;
        isSnapshotRequested = false;
        return wasRequested;
    }
}
