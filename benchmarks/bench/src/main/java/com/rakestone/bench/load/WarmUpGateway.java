package com.rakestone.bench.load;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventCodec;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.LogonAcceptedEncoder;
import com.rakestone.protocol.sbe.LogonDecoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.RoleAnnouncementEncoder;
import com.rakestone.protocol.sbe.StrategyHeartbeatDecoder;
import com.rakestone.supervisor.LoopbackPorts;
import com.rakestone.transport.Acceptor;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Credential;
import com.rakestone.transport.TransportContext;
import java.net.InetSocketAddress;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Plays all three replicas for one warm-up client. It answers each request with typical events, and fails over
 * periodically so that the client's failover path is compiled too.
 */
final class WarmUpGateway implements Agent {
    private static final int BUFFER_CAPACITY = 64 * 1024;
    private static final int MAX_ANSWER_LENGTH = 512;
    private static final int TRADING_DAY = 2000_01_03;
    private static final List<List<EventType>> ANSWERS = List.of(
            List.of(EventType.ACKED, EventType.ACCEPTED),
            List.of(EventType.ACKED, EventType.CANCELED),
            List.of(EventType.ACKED, EventType.REPLACED),
            List.of(EventType.ACKED, EventType.CANCEL_REJECTED),
            List.of(EventType.ACKED, EventType.REPLACE_REJECTED),
            List.of(EventType.ACKED, EventType.ACCEPTED, EventType.FILLED),
            List.of(EventType.DENIED));
    private static final List<Reason> REASONS = List.copyOf(EnumSet.complementOf(EnumSet.of(Reason.NULL_VAL)));

    private final int requestsPerEpoch;
    private final Acceptor acceptor;
    private final InetSocketAddress address;

    /** The first one is the primary's. */
    private final Deque<Connection> connections = new ArrayDeque<>();

    private final Event event = new Event();
    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[MAX_ANSWER_LENGTH]);
    private boolean hasPrimary;
    private long epoch;
    private long sequence;
    private long requestCount;

    WarmUpGateway(TransportContext context, Credential credential, int requestsPerEpoch) {
        this.requestsPerEpoch = requestsPerEpoch;
        address = LoopbackPorts.allocateAddress().toSocketAddress();
        acceptor = new Acceptor(
                context,
                address,
                credential.getClusterId(),
                principal -> credential,
                new BufferSizes(BUFFER_CAPACITY, BUFFER_CAPACITY));
    }

    InetSocketAddress getAddress() {
        return address;
    }

    @Override
    public int doWork() {
        acceptor.poll((principal, connection) -> connections.add(connection));
        Connection primary = connections.peek();
        if (primary == null) {
            return 0;
        }
        if (!hasPrimary) {
            primary.claimMessage(new RoleAnnouncementEncoder()).primaryEpoch(++epoch);
            hasPrimary = true;
        }
        int frameCount = primary.poll((type, buffer, offset, length) -> answerFrame(primary, type, buffer, offset));
        primary.flush();
        if (requestCount > epoch * requestsPerEpoch || !primary.isOpen()) {
            connections.remove().close();
            hasPrimary = false;
        }
        return frameCount;
    }

    @Override
    public void onClose() {
        acceptor.close();
        CloseHelper.closeAll(connections);
    }

    @Override
    public String roleName() {
        return "warm-up-gateway";
    }

    private boolean answerFrame(Connection connection, int type, DirectBuffer buffer, int offset) {
        if (connection.getSendSpace() < MAX_ANSWER_LENGTH) {
            return false;
        }
        if (type == LogonDecoder.TEMPLATE_ID) {
            sequence = new LogonDecoder()
                    .wrap(buffer, offset, LogonDecoder.BLOCK_LENGTH, 0)
                    .lastSequence();
            connection
                    .claimMessage(new LogonAcceptedEncoder())
                    .epoch(epoch)
                    .instanceNumber(1)
                    .lastSequence(sequence)
                    .highestClientOrderId(0)
                    .tradingDay(TRADING_DAY);
        } else if (type != StrategyHeartbeatDecoder.TEMPLATE_ID) {
            // Every request starts with its client order ID.
            answerRequest(connection, buffer.getLong(offset, ByteOrder.LITTLE_ENDIAN));
        }
        return true;
    }

    private void answerRequest(Connection connection, long clientOrderId) {
        requestCount++;
        boolean isRetry = requestCount % 100 == 0;
        for (EventType type : ANSWERS.get((int) (requestCount % ANSWERS.size()))) {
            event.reset(type, clientOrderId);
            event.sequence = isRetry && event.isOutcome() ? 0 : ++sequence;
            event.reason = REASONS.get((int) (sequence % REASONS.size()));
            connection.offerFrames(frame, 0, EventCodec.encodeFrame(event, frame.byteArray(), 0));
        }
    }
}
