package com.rakestone.client;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.ClockReplyEncoder;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.protocol.sbe.StrategyHeartbeatEncoder;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.FrameHandler;
import com.rakestone.transport.TransportContext;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** The connection to one replica: it reconnects, sends heartbeats, detects silence and tracks the announced epoch. */
final class ReplicaLink implements AutoCloseable {
    private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
    static final long MAX_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long RECONNECT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    /**
     * Nothing is sent to a replica that has been silent this long. A primary whose frames are lost in one direction
     * then stops hearing its strategies, and hands over. A replica sends a frame about every 50 ms.
     */
    private static final long SEND_SUSPENSION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** After this silence, a logon moves to another link instead of waiting for TCP's retransmissions. */
    static final long STALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(150);

    /** A logon returns to a direct link after it has not stalled for this long. */
    private static final long STABLE_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    /** The longest time between two attempts of a relayed link while the client waits for a path, and while it has one. */
    private static final long MAX_URGENT_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final long MAX_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(3200);

    private final boolean isRelayed;
    private final InetSocketAddress address;
    private final Dialer dialer;
    private final StrategyHeartbeatEncoder heartbeat = new StrategyHeartbeatEncoder();
    private final ClockReplyEncoder clockReply = new ClockReplyEncoder();
    private final NanoClock clock;
    private @Nullable Connection connection;

    /** A refusal after the handshake, with which a gateway of release 0.3.0 reports its connection limit. */
    private @Nullable String temporaryFailure;

    private long primaryEpoch;
    private long lastAnnouncedEpoch;
    private long lastPollTimeNs;
    private long receiveSilenceNs;
    private long responsiveDurationNs;
    private boolean isAbandoned;
    private long timeSinceHeartbeatNs;

    /** What a replica with many connections has added to the heartbeat interval of this one. */
    private long heartbeatExtensionNs;

    private boolean isDialAllowed = true;
    private long dialTimeNs;

    /** Doubles with each attempt, until a connection is stable or the primary changes. */
    private long backoffNs;

    ReplicaLink(TransportContext context, InetSocketAddress address, ClientOptions options, boolean isRelayed) {
        this.isRelayed = isRelayed;
        this.address = address;
        clock = context.clock();
        BufferSizes sizes = new BufferSizes(options.bufferCapacity(), options.bufferCapacity());
        Dialer directDialer = new Dialer(context, address, options.credential(), sizes, RECONNECT_INTERVAL_NS);
        dialer = isRelayed ? directDialer.createRelayDialer(address, 0) : directDialer;
        lastPollTimeNs = context.clock().nanoTime();
    }

    /** Between two connections, at least one call leaves the primary epoch at 0. */
    void maintainConnection(long nowNs) {
        // A long gap between polls is this process's own pause, so it does not count as the replica's silence.
        long elapsedNs = Math.min(nowNs - lastPollTimeNs, MAX_POLL_INTERVAL_NS);
        lastPollTimeNs = nowNs;
        boolean wasConnected = connection != null;
        connection = pollDialer(nowNs);
        if (connection == null) {
            if (wasConnected && dialer.getLastRefusal() == RefusalReason.NOT_AUTHORIZED) {
                temporaryFailure = dialer.getLastFailure();
            }
            primaryEpoch = 0;
            responsiveDurationNs = 0;
            isAbandoned = false;
            receiveSilenceNs = 0;
            heartbeatExtensionNs = 0;
            timeSinceHeartbeatNs = HEARTBEAT_INTERVAL_NS;
            return;
        }
        responsiveDurationNs = isSilent() ? 0 : responsiveDurationNs + elapsedNs;
        if (isStable()) {
            resetBackoff();
        }
        receiveSilenceNs += elapsedNs;
        timeSinceHeartbeatNs += elapsedNs;
        if (receiveSilenceNs > SILENCE_TIMEOUT_NS) {
            connection.close("no frame received for " + TimeUnit.NANOSECONDS.toMillis(SILENCE_TIMEOUT_NS) + " ms");
        } else if (timeSinceHeartbeatNs >= HEARTBEAT_INTERVAL_NS + heartbeatExtensionNs) {
            offerHeartbeat(connection, nowNs);
        }
    }

    /** Decides whether this relayed link may start an attempt. It keeps an attempt or a connection that it has. */
    void scheduleDial(long nowNs, boolean isUseful, boolean isUrgent) {
        long delayNs = isUrgent ? Math.min(backoffNs, MAX_URGENT_BACKOFF_NS) : backoffNs;
        isDialAllowed = isUseful && (delayNs == 0 || nowNs - dialTimeNs >= delayNs);
    }

    void resetBackoff() {
        backoffNs = 0;
    }

    private @Nullable Connection pollDialer(long nowNs) {
        if (isRelayed && dialer.isIdle()) {
            if (!isDialAllowed) {
                return null;
            }
            dialTimeNs = nowNs;
            backoffNs = Math.min(Math.max(2 * backoffNs, RECONNECT_INTERVAL_NS), MAX_BACKOFF_NS);
        }
        return dialer.poll(nowNs);
    }

    /** Requests do not replace a heartbeat, because the replica takes the offset between the two clocks from it. */
    private void offerHeartbeat(Connection openConnection, long nowNs) {
        int offset = openConnection.claim(StrategyHeartbeatEncoder.TEMPLATE_ID, StrategyHeartbeatEncoder.BLOCK_LENGTH);
        if (offset != Connection.BACK_PRESSURED) {
            heartbeat.wrap(openConnection.getSendBuffer(), offset).sendTimeNs(nowNs);
        }
        timeSinceHeartbeatNs = 0;
    }

    void setHeartbeatExtension(int durationMs) {
        heartbeatExtensionNs = TimeUnit.MILLISECONDS.toNanos(durationMs);
    }

    long getHeartbeatExtensionNs() {
        return heartbeatExtensionNs;
    }

    /** Lets the replica tell a lasting delay from the offset between the two clocks. */
    void answerClockProbe(long gatewayTimeNs) {
        if (getConnection().getSendSpace() >= Frame.HEADER_LENGTH + ClockReplyEncoder.BLOCK_LENGTH) {
            getConnection()
                    .claimMessage(clockReply)
                    .gatewayTimeNs(gatewayTimeNs)
                    .receiveTimeNs(clock.nanoTime());
        }
    }

    /** Passes at most one frame to {@code handler}, and returns whether it did. */
    boolean receiveFrame(FrameHandler handler) {
        if (connection == null || connection.poll(handler, 1) == 0) {
            return false;
        }
        receiveSilenceNs = 0;
        return true;
    }

    /** Returns whether any byte was written. */
    boolean flush() {
        if (connection == null
                || receiveSilenceNs > SEND_SUSPENSION_TIMEOUT_NS + heartbeatExtensionNs
                || connection.flush() == 0) {
            return false;
        }
        return true;
    }

    /** Returns the connection. It exists while a frame is handled and while the primary epoch is not 0. */
    Connection getConnection() {
        return Objects.requireNonNull(connection);
    }

    /** Returns the epoch in which the replica accepts logons, or 0. */
    long getPrimaryEpoch() {
        return primaryEpoch;
    }

    /** Returns whether the replica forwards this link's bytes to its primary. */
    boolean isRelayed() {
        return isRelayed;
    }

    boolean isSilent() {
        return receiveSilenceNs > STALL_TIMEOUT_NS + heartbeatExtensionNs;
    }

    boolean isStable() {
        return responsiveDurationNs >= STABLE_DURATION_NS;
    }

    /** Records that the logon has moved to another link. This connection cannot carry a second one in the epoch. */
    void markAbandoned() {
        isAbandoned = true;
    }

    boolean isAbandoned() {
        return isAbandoned;
    }

    void setPrimaryEpoch(long primaryEpoch) {
        this.primaryEpoch = primaryEpoch;
    }

    void onRoleAnnouncement(long announcedEpoch) {
        primaryEpoch = announcedEpoch;
        lastAnnouncedEpoch = announcedEpoch;
    }

    /** As {@link #getPrimaryEpoch}, but it outlasts a logout and the connection. */
    long getLastAnnouncedEpoch() {
        return lastAnnouncedEpoch;
    }

    @Nullable
    RefusalReason getLastRefusal() {
        return dialer.getLastFailure().equals(temporaryFailure) ? null : dialer.getLastRefusal();
    }

    String describeStatus() {
        String role = primaryEpoch == 0 ? "not primary" : "primary in epoch " + primaryEpoch;
        return address.getHostString() + ":" + address.getPort() + " "
                + (connection == null ? dialer.getLastFailure() : role);
    }

    @Override
    public void close() {
        dialer.close();
        connection = null;
        primaryEpoch = 0;
        heartbeatExtensionNs = 0;
        isAbandoned = false;
    }
}
