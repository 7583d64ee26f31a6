package com.rakestone.gateway.strategy;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.ClockProbeEncoder;
import com.rakestone.protocol.sbe.ClockReplyDecoder;
import com.rakestone.protocol.sbe.StrategyHeartbeatDecoder;
import com.rakestone.transport.Connection;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.NanoClock;

/**
 * Finds the latest time, on the gateway's clock, at which each request of one connection can have been created. For a
 * request without a creation time, that is when it was first seen in the socket's receive buffer.
 */
final class CreationTimes {
    private static final int MAX_WATERMARK_COUNT = 4096;

    /** From this protocol version, a client's clock includes the suspensions of its host. */
    private static final int MIN_CONTINUOUS_CLOCK_VERSION = 3;

    /** 250 ms. */
    private static final int TICKS_PER_PROBE = 10;

    private final Connection connection;
    private final Heartbeats heartbeats;
    private final NanoClock clock;
    private final ClockOffset clockOffset;
    private final StrategyHeartbeatDecoder heartbeat = new StrategyHeartbeatDecoder();
    private final ClockProbeEncoder probe = new ClockProbeEncoder();
    private final ClockReplyDecoder reply = new ClockReplyDecoder();
    private int tickCountSinceProbe = TICKS_PER_PROBE;

    /** The inbound stream had arrived up to each position at the corresponding time. */
    private final LongArrayQueue watermarkPositions = new LongArrayQueue();

    private final LongArrayQueue watermarkTimesNs = new LongArrayQueue();
    private long lastWatermarkPosition;
    private boolean hasUntimedOrders;

    CreationTimes(Connection connection, Heartbeats heartbeats, NanoClock clock) {
        this.heartbeats = heartbeats;
        this.connection = connection;
        this.clock = clock;
        clockOffset = new ClockOffset(connection.getProtocolVersion() < MIN_CONTINUOUS_CLOCK_VERSION);
    }

    static boolean isClockFrame(int type, int bodyLength) {
        return type == StrategyHeartbeatDecoder.TEMPLATE_ID
                ? bodyLength == 0 || bodyLength == StrategyHeartbeatDecoder.BLOCK_LENGTH
                : type == ClockReplyDecoder.TEMPLATE_ID && bodyLength == ClockReplyDecoder.BLOCK_LENGTH;
    }

    void sendDueProbe() {
        if (tickCountSinceProbe >= TICKS_PER_PROBE
                && connection.getProtocolVersion() >= FrameOutbox.VERSION_4
                && connection.getSendSpace() >= Frame.HEADER_LENGTH + ClockProbeEncoder.BLOCK_LENGTH) {
            connection.claimMessage(probe).gatewayTimeNs(clock.nanoTime());
            tickCountSinceProbe = 0;
        }
    }

    void onClockFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (type == ClockReplyDecoder.TEMPLATE_ID) {
            reply.wrap(buffer, offset, length, 0);
            clockOffset.addReply(
                    reply.gatewayTimeNs(),
                    reply.receiveTimeNs(),
                    heartbeats.getExtensionTickCount() * StrategyAgent.TICK_INTERVAL_NS);
        } else if (length >= StrategyHeartbeatDecoder.BLOCK_LENGTH
                && heartbeat.wrap(buffer, offset, length, 0).sendTimeNs() != 0) {
            // A time from before the socket read would make later requests appear older than they are.
            clockOffset.addSample(heartbeat.sendTimeNs(), clock.nanoTime());
        }
    }

    void onDrained() {
        clockOffset.onDrained();
    }

    void onUntimedOrder() {
        hasUntimedOrders = true;
    }

    void onTick() {
        tickCountSinceProbe = Math.min(tickCountSinceProbe + 1, TICKS_PER_PROBE);
        // A watermark costs a system call, and a client that states its creation times needs none.
        if (hasUntimedOrders || !clockOffset.hasSample()) {
            recordWatermark();
        }
    }

    private void recordWatermark() {
        discardConsumedWatermarks();
        long arrivedPosition = connection.getArrivedPosition();
        if (arrivedPosition > lastWatermarkPosition && watermarkPositions.size() < MAX_WATERMARK_COUNT) {
            watermarkPositions.offerLong(arrivedPosition);
            watermarkTimesNs.offerLong(clock.nanoTime());
            lastWatermarkPosition = arrivedPosition;
        }
    }

    /** For the frame that the connection is delivering. {@code clientTimeNs} is its creation time, or 0. */
    long computeLocalTime(long clientTimeNs, long nowNs) {
        if (clientTimeNs != 0 && clockOffset.hasSample()) {
            return clockOffset.convertToLocalTime(clientTimeNs);
        }
        discardConsumedWatermarks();
        return watermarkTimesNs.isEmpty() ? nowNs : watermarkTimesNs.peekLong();
    }

    private void discardConsumedWatermarks() {
        while (!watermarkPositions.isEmpty() && watermarkPositions.peekLong() <= connection.getConsumedPosition()) {
            watermarkPositions.pollLong();
            watermarkTimesNs.pollLong();
        }
    }
}
