package com.rakestone.client;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventCodec;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.CancelAllDecoder;
import com.rakestone.protocol.sbe.CancelOrderDecoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.HeartbeatExtensionEncoder;
import com.rakestone.protocol.sbe.LogonAcceptedEncoder;
import com.rakestone.protocol.sbe.LogonDecoder;
import com.rakestone.protocol.sbe.LogoutEncoder;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.NewOrderDecoder;
import com.rakestone.protocol.sbe.PreviousDayCheckDecoder;
import com.rakestone.protocol.sbe.ReplaceOrderDecoder;
import com.rakestone.protocol.sbe.RoleAnnouncementEncoder;
import com.rakestone.protocol.sbe.ShedRunDecoder;
import com.rakestone.protocol.sbe.StrategyHeartbeatDecoder;
import com.rakestone.transport.Acceptor;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Connection;
import com.rakestone.transport.TransportContext;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A gateway replica that sends only what a test tells it to, and renders what it receives as text. */
final class FakeReplica {
    static final int TRADING_DAY = 20270108;
    static final long INSTANCE_NUMBER = 5;
    static final long HIGHEST_CLIENT_ORDER_ID = 40;

    final InetSocketAddress address;
    final List<LogonDecoder> logons = new ArrayList<>();
    final List<Long> creationTimesNs = new ArrayList<>();
    long heartbeatTimeNs;
    int heartbeatCount;
    int previousDayCheckCount;
    int connectionCount;
    ClusterSecret secret;
    Connection connection;

    private final List<String> requests = new ArrayList<>();
    private final Acceptor acceptor;

    FakeReplica(String host, TransportContext context, ClusterSecret initialSecret) {
        address = InetSocketAddress.createUnresolved(host, 1);
        secret = initialSecret;
        acceptor = new Acceptor(
                context,
                address,
                secret.getClusterId(),
                principal -> secret.deriveCredential(principal),
                new BufferSizes(4096, 4096));
    }

    void poll() {
        connectionCount += acceptor.poll((principal, accepted) -> connection = accepted);
        if (connection != null) {
            connection.poll(this::recordFrame);
            connection.flush();
        }
    }

    /** Returns the requests received since the last call. */
    List<String> takeRequests() {
        List<String> received = List.copyOf(requests);
        requests.clear();
        return received;
    }

    LogonDecoder getLastLogon() {
        return logons.get(logons.size() - 1);
    }

    void announceEpoch(long primaryEpoch) {
        connection.claimMessage(new RoleAnnouncementEncoder()).primaryEpoch(primaryEpoch);
    }

    void extendHeartbeats(int durationMs) {
        connection.claimMessage(new HeartbeatExtensionEncoder()).durationMs(durationMs);
    }

    void acceptLogon(long epoch, long lastSequence) {
        connection
                .claimMessage(new LogonAcceptedEncoder())
                .epoch(epoch)
                .instanceNumber(INSTANCE_NUMBER)
                .lastSequence(lastSequence)
                .highestClientOrderId(HIGHEST_CLIENT_ORDER_ID)
                .tradingDay(TRADING_DAY);
    }

    void sendLogout(long epoch, LogoutReason reason) {
        LogoutEncoder logout = new LogoutEncoder()
                .wrap(new ExpandableArrayBuffer(), 0)
                .epoch(epoch)
                .reason(reason)
                .detail("gateway detail");
        connection.offer(logout.sbeTemplateId(), logout.buffer(), 0, logout.encodedLength());
    }

    void sendEvent(long sequence, EventType type, long clientOrderId) {
        Event event = new Event().reset(type, clientOrderId);
        event.sequence = sequence;
        UnsafeBuffer frame = new UnsafeBuffer(new byte[EventCodec.MAX_FRAME_LENGTH]);
        connection.offerFrames(frame, 0, EventCodec.encodeFrame(event, frame.byteArray(), 0));
    }

    void sendReject(long sequence, VenueDetails details) {
        Event event = new Event().reset(EventType.REJECTED, sequence);
        event.sequence = sequence;
        UnsafeBuffer frame = new UnsafeBuffer(new byte[EventCodec.MAX_FRAME_LENGTH + VenueDetails.MAX_LENGTH]);
        EventCodec.encodeFrame(event, frame.byteArray(), 0);
        EventCodec.appendVenueDetails(details, frame.byteArray(), 0);
        connection.offerFrames(frame, 0, Frame.getFrameLength(frame, 0));
    }

    private boolean recordFrame(int type, DirectBuffer buffer, int offset, int length) {
        UnsafeBuffer body = new UnsafeBuffer(new byte[length]);
        body.putBytes(0, buffer, offset, length);
        if (type == ReplaceOrderDecoder.TEMPLATE_ID) {
            creationTimesNs.add(
                    new ReplaceOrderDecoder().wrap(body, 0, length, 0).creationTimeNs());
        }
        switch (type) {
            case StrategyHeartbeatDecoder.TEMPLATE_ID -> {
                heartbeatCount++;
                heartbeatTimeNs =
                        new StrategyHeartbeatDecoder().wrap(body, 0, length, 0).sendTimeNs();
            }
            case PreviousDayCheckDecoder.TEMPLATE_ID -> previousDayCheckCount++;
            case LogonDecoder.TEMPLATE_ID -> logons.add(new LogonDecoder().wrap(body, 0, length, 0));
            default -> requests.add(renderRequest(type, body));
        }
        return true;
    }

    private static String renderRequest(int type, DirectBuffer body) {
        return switch (type) {
            case NewOrderDecoder.TEMPLATE_ID -> {
                NewOrderDecoder order = new NewOrderDecoder().wrap(body, 0, 0, 0);
                yield "NEW %d venue=%d %s %s %s %d@%d %s deadline=%d"
                        .formatted(
                                order.clientOrderId(),
                                order.venueId(),
                                order.account(),
                                order.symbol(),
                                order.side(),
                                order.quantity(),
                                order.price(),
                                order.timeInForce(),
                                order.sendDeadlineNs());
            }
            case CancelOrderDecoder.TEMPLATE_ID -> {
                CancelOrderDecoder cancel = new CancelOrderDecoder().wrap(body, 0, 0, 0);
                yield "CANCEL %d of %d".formatted(cancel.clientOrderId(), cancel.origClientOrderId());
            }
            case ReplaceOrderDecoder.TEMPLATE_ID -> {
                ReplaceOrderDecoder replace = new ReplaceOrderDecoder().wrap(body, 0, 0, 0);
                yield "REPLACE %d of %d %d@%d"
                        .formatted(
                                replace.clientOrderId(),
                                replace.origClientOrderId(),
                                replace.quantity(),
                                replace.price());
            }
            case ShedRunDecoder.TEMPLATE_ID ->
                "SHED_RUN " + new ShedRunDecoder().wrap(body, 0, 0, 0).clientOrderId();
            case CancelAllDecoder.TEMPLATE_ID ->
                "CANCEL_ALL " + new CancelAllDecoder().wrap(body, 0, 0, 0).clientOrderId();
            default -> throw new AssertionError("unexpected frame type " + type);
        };
    }
}
