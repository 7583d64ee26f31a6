package com.rakestone.gateway.state;

import com.rakestone.engine.api.AcceptedLogon;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.gateway.pipeline.LogoutFrames;
import com.rakestone.gateway.pipeline.Notification;
import com.rakestone.gateway.pipeline.Pipeline;
import com.rakestone.gateway.pipeline.StrategyChannel;
import com.rakestone.gateway.session.VenueSessions;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventCodec;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.LogonAcceptedEncoder;
import com.rakestone.protocol.sbe.LogoutReason;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes the state machine's output to the other stages. Only a serving primary notifies strategies and operators. */
final class OutputRouter implements EngineOutput {
    private static final Logger LOG = LoggerFactory.getLogger(OutputRouter.class);

    private final Pipeline pipeline;
    private final VenueSessions venueSessions;
    private final ChunkQueue[] notificationQueues;

    private final LogonAcceptedEncoder logonAcceptedEncoder = new LogonAcceptedEncoder();
    private long servingEpoch;
    private boolean isSnapshotRequested;

    OutputRouter(Pipeline pipeline, VenueSessions venueSessions) {
        this.pipeline = pipeline;
        this.venueSessions = venueSessions;
        notificationQueues = pipeline.strategyChannels.stream()
                .map(channel -> channel.notifications)
                .toArray(ChunkQueue[]::new);
    }

    @Override
    public void onEvent(int strategyId, Event event) {
        if (servingEpoch != 0) {
            ChunkQueue queue = pipeline.getChannel(strategyId).notifications;
            int frameOffset = claimNotification(
                    queue, Notification.createToken(strategyId, 0), 0, EventCodec.getFrameLength(event));
            EventCodec.encodeFrame(event, queue.getBytes(), frameOffset);
        }
    }

    @Override
    public void onLogonAccepted(AcceptedLogon logon) {
        if (servingEpoch != 0) {
            ChunkQueue queue = pipeline.getChannel(logon.strategyId()).notifications;
            int bodyLength = LogonAcceptedEncoder.BLOCK_LENGTH;
            int frameOffset = claimNotification(
                    queue, logon.connectionToken(), logon.logonNumber(), Frame.HEADER_LENGTH + bodyLength);
            logonAcceptedEncoder
                    .wrap(
                            queue.getBuffer(),
                            Frame.putHeader(
                                    queue.getBuffer(), frameOffset, LogonAcceptedEncoder.TEMPLATE_ID, bodyLength))
                    .epoch(servingEpoch)
                    .instanceNumber(logon.instanceNumber())
                    .lastSequence(logon.lastSequence())
                    .highestClientOrderId(logon.highestClientOrderId())
                    .tradingDay(logon.tradingDay());
        }
    }

    @Override
    public void onImageFrame(long connectionToken, DirectBuffer buffer, int frameOffset, int frameLength) {
        sendFrame(connectionToken, buffer, frameOffset, frameLength);
    }

    @Override
    public void onLogout(long connectionToken, int strategyId, LogoutReason reason, String detail) {
        DirectBuffer frame = LogoutFrames.encodeFrame(servingEpoch, reason, detail);
        sendFrame(connectionToken, frame, 0, frame.capacity());
    }

    @Override
    public void onSessionReconciled(int sessionId, long epoch, long logonNumber, long lastRequestNumber) {
        venueSessions.onSessionReconciled(sessionId, epoch, logonNumber, lastRequestNumber);
    }

    @Override
    public void onReferenceDataChanged(ReferenceSnapshot referenceData) {
        pipeline.referenceData = referenceData;
    }

    @Override
    public void onCommandResult(CommandResult result) {
        if (servingEpoch != 0) {
            pipeline.commandResults.add(result);
            pipeline.adminWakeup.run();
        }
    }

    @Override
    public void onSnapshotRequested() {
        isSnapshotRequested = true;
    }

    @Override
    public void onAlarm(Alarm alarm) {
        LOG.warn("Alarm {}: {}", alarm.kind(), alarm.detail());
    }

    void setServingEpoch(long epoch) {
        servingEpoch = epoch;
        for (StrategyChannel channel : pipeline.strategyChannels) {
            channel.notifications.setEpoch(epoch);
            channel.wakeup.run();
        }
        pipeline.adminWakeup.run();
    }

    boolean consumeSnapshotRequest() {
        boolean wasRequested = isSnapshotRequested;
        isSnapshotRequested = false;
        return wasRequested;
    }

    boolean hasCapacity() {
        for (ChunkQueue queue : notificationQueues) {
            if (!queue.hasCapacity()) {
                return false;
            }
        }
        return true;
    }

    void publish() {
        for (ChunkQueue queue : notificationQueues) {
            queue.publish();
        }
    }

    private void sendFrame(long token, DirectBuffer buffer, int frameOffset, int frameLength) {
        if (servingEpoch != 0) {
            ChunkQueue queue = pipeline.getChannel(Notification.getStrategyId(token)).notifications;
            queue.getBuffer()
                    .putBytes(claimNotification(queue, token, 0, frameLength), buffer, frameOffset, frameLength);
        }
    }

    private static int claimNotification(ChunkQueue queue, long token, int logonNumber, int frameLength) {
        int offset = queue.claim(Notification.HEADER_LENGTH + frameLength);
        return Notification.putHeader(queue.getBuffer(), offset, token, logonNumber);
    }
}
