package com.rakestone.gateway.events;

import com.rakestone.engine.api.AcceptedLogon;
import com.rakestone.eventstore.EventStore;
import com.rakestone.gateway.metrics.StrategyEventCounts;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.gateway.pipeline.LogoutFrames;
import com.rakestone.gateway.pipeline.Notification;
import com.rakestone.gateway.pipeline.RoleChange;
import com.rakestone.gateway.pipeline.StrategyChannel;
import com.rakestone.gateway.pipeline.StrategyChannels;
import com.rakestone.protocol.EventCodec;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.LogonAcceptedEncoder;
import com.rakestone.protocol.sbe.LogoutReason;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes the frames for strategies as {@link Notification}s. Only a serving primary sends any. */
final class StrategyNotifier {
    private final List<StrategyChannel> channels;
    private final ChunkQueue[] queues;
    private final StrategyEventCounts eventCounts;
    private final LogonAcceptedEncoder logonAcceptedEncoder = new LogonAcceptedEncoder();
    private long servingEpoch;

    StrategyNotifier(List<StrategyChannel> channels, StrategyEventCounts eventCounts) {
        this.eventCounts = eventCounts;
        this.channels = channels;
        queues = channels.stream().map(channel -> channel.notifications).toArray(ChunkQueue[]::new);
    }

    boolean isServing() {
        return servingEpoch != 0;
    }

    /** {@code epoch} is 0 while strategies may not log on. */
    void setServingEpoch(long epoch, Supplier<EventStore> eventStore) {
        if (epoch != servingEpoch) {
            servingEpoch = epoch;
            RoleChange change =
                    epoch == 0 ? new RoleChange.SteppedDown() : new RoleChange.BecamePrimary(epoch, eventStore.get());
            channels.forEach(channel -> channel.sendRoleChange(change));
        }
    }

    void sendEvents(long[] words, int startOffset, int endOffset) {
        for (int offset = startOffset; isServing() && offset < endOffset; offset += EventRecord.WORD_COUNT) {
            encodeEvent(words, offset, null);
        }
    }

    void sendReport(long[] words, int offset, VenueDetails details) {
        if (isServing()) {
            encodeEvent(words, offset, details);
        }
    }

    private void encodeEvent(long[] words, int offset, @Nullable VenueDetails details) {
        long header = words[offset + EventRecord.HEADER];
        int strategyId = EventRecord.getStrategyId(header);
        eventCounts.countEvent(strategyId, EventRecord.getTypeCode(header));
        ChunkQueue queue = getQueue(strategyId);
        int frameLength = EventCodec.getFrameLength(EventRecord.getTypeCode(header))
                + (details == null ? 0 : details.getEncodedLength());
        int frameOffset = claimNotification(queue, Notification.createToken(strategyId, 0), 0, frameLength);
        EventCodec.encodeRecord(words, offset, queue.getBytes(), frameOffset);
        if (details != null) {
            EventCodec.appendVenueDetails(details, queue.getBytes(), frameOffset);
        }
    }

    void sendLogonAccepted(AcceptedLogon logon) {
        if (isServing()) {
            ChunkQueue queue = getQueue(logon.strategyId());
            int bodyLength = LogonAcceptedEncoder.BLOCK_LENGTH;
            int frameOffset = claimNotification(
                    queue, logon.connectionToken(), logon.logonNumber(), Frame.HEADER_LENGTH + bodyLength);
            int bodyOffset =
                    Frame.putHeader(queue.getBuffer(), frameOffset, LogonAcceptedEncoder.TEMPLATE_ID, bodyLength);
            logonAcceptedEncoder
                    .wrap(queue.getBuffer(), bodyOffset)
                    .epoch(servingEpoch)
                    .instanceNumber(logon.instanceNumber())
                    .lastSequence(logon.lastSequence())
                    .highestClientOrderId(logon.highestClientOrderId())
                    .tradingDay(logon.tradingDay());
        }
    }

    void sendLogout(long token, LogoutReason reason, String detail) {
        sendFrame(token, LogoutFrames.encodeFrame(servingEpoch, reason, detail));
    }

    /** {@code frame} starts at offset 0. */
    void sendFrame(long token, DirectBuffer frame) {
        if (isServing()) {
            ChunkQueue queue = getQueue(Notification.getStrategyId(token));
            int frameLength = Frame.getFrameLength(frame, 0);
            queue.getBuffer().putBytes(claimNotification(queue, token, 0, frameLength), frame, 0, frameLength);
        }
    }

    /** Returns whether every queue has taken all of its notifications. */
    boolean publishNotifications() {
        boolean hasCapacity = true;
        for (ChunkQueue queue : queues) {
            queue.publish();
            hasCapacity &= queue.hasCapacity();
        }
        return hasCapacity;
    }

    private ChunkQueue getQueue(int strategyId) {
        return queues[StrategyChannels.getChannelIndex(strategyId, queues.length)];
    }

    private static int claimNotification(ChunkQueue queue, long token, int logonNumber, int frameLength) {
        int offset = queue.claim(Notification.HEADER_LENGTH + frameLength);
        return Notification.putHeader(queue.getBuffer(), offset, token, logonNumber);
    }
}
