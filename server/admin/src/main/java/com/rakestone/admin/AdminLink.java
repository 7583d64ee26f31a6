package com.rakestone.admin;

import com.rakestone.config.Address;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.TransportContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The connection to one replica's admin port. It carries one request at a time and stays open between requests. */
final class AdminLink implements AutoCloseable {
    /** A connection to a host that lost power looks open until something is written to it. */
    private static final long KEEPALIVE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Dialer dialer;
    private @Nullable AdminChannel channel;
    private @Nullable AdminRequest unsentRequest;
    private boolean isAwaitingReply;
    private long lastSendTimeNs;

    AdminLink(TransportContext context, Address address, Credential credential) {
        dialer = new Dialer(context, address.toSocketAddress(), credential, AdminChannel.BUFFER_SIZES, 0);
    }

    void send(AdminRequest request) {
        unsentRequest = request;
        isAwaitingReply = true;
    }

    boolean isAwaitingReply() {
        return isAwaitingReply;
    }

    /** Returns the reply once, or null while there is none. A connection failure is returned as a reply too. */
    @Nullable
    AdminReply poll(long nowNs) {
        AdminReply reply = isAwaitingReply || channel != null ? pollConnection(nowNs) : null;
        if (reply == null || !isAwaitingReply) {
            return null;
        }
        isAwaitingReply = false;
        unsentRequest = null;
        return reply;
    }

    /** Closes the connection if a reply is outstanding, so that it cannot be taken for the reply to a later request. */
    void abandonRequest() {
        if (isAwaitingReply) {
            isAwaitingReply = false;
            close();
        }
    }

    @Override
    public void close() {
        dialer.reset();
        channel = null;
    }

    private @Nullable AdminReply pollConnection(long nowNs) {
        // Reading first detects that a connection was closed while idle, before the request is sent on it.
        AdminReply reply = channel == null ? null : channel.poll(AdminReply.class);
        if (reply != null) {
            return reply;
        }
        Connection connection = dialer.poll(nowNs);
        if (connection == null) {
            return dialer.hasFailed() ? onFailure() : null;
        }
        if (channel == null) {
            channel = new AdminChannel(connection, AdminChannel.MAX_REPLY_LENGTH);
        }
        if (unsentRequest != null) {
            byte[] json = VersionedJson.encodeRequest(unsentRequest, connection.getProtocolVersion());
            if (json.length > AdminChannel.MAX_REQUEST_LENGTH) {
                return AdminReply.ofRefusal("the request has " + json.length + " bytes, but the limit is "
                        + AdminChannel.MAX_REQUEST_LENGTH);
            }
            channel.sendJson(json);
            unsentRequest = null;
            lastSendTimeNs = nowNs;
        } else if (isAwaitingReply && nowNs - lastSendTimeNs >= KEEPALIVE_INTERVAL_NS) {
            channel.sendKeepalive();
            lastSendTimeNs = nowNs;
        }
        channel.flush();
        return null;
    }

    private @Nullable AdminReply onFailure() {
        boolean wasClosedWhileIdle = channel != null && unsentRequest != null;
        AdminReply reply = AdminReply.ofMessage(
                dialer.getLastRefusal() == null ? Outcome.UNKNOWN : Outcome.REFUSED, dialer.getLastFailure());
        close();
        return wasClosedWhileIdle ? null : reply;
    }
}
