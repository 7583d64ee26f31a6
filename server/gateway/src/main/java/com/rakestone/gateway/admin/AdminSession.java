package com.rakestone.gateway.admin;

import com.rakestone.admin.AdminChannel;
import com.rakestone.admin.AdminReply;
import com.rakestone.admin.AdminRequest;
import com.rakestone.config.AdminRole;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Principal;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One authenticated admin connection. It carries one request at a time. */
final class AdminSession {
    private static final Logger LOG = LoggerFactory.getLogger(AdminSession.class);

    /** A view key sends only queries, which have no rows. */
    static final int MAX_VIEW_REQUEST_LENGTH = 16 * 1024;

    private final Principal principal;
    private final Connection connection;
    private final AdminChannel channel;
    private final Function<AdminRequest, CompletableFuture<AdminReply>> handler;
    private @Nullable CompletableFuture<AdminReply> pendingReply;
    private @Nullable String keyRefusal;
    private long lastRequestTimeNs;

    AdminSession(
            Principal principal,
            Connection connection,
            Function<AdminRequest, CompletableFuture<AdminReply>> handler,
            long nowNs) {
        this.principal = principal;
        this.connection = connection;
        this.handler = handler;
        channel = new AdminChannel(
                connection,
                AdminRole.RISK.isGrantedTo(principal.role())
                        ? AdminChannel.MAX_REQUEST_LENGTH
                        : MAX_VIEW_REQUEST_LENGTH);
        lastRequestTimeNs = nowNs;
    }

    int poll(long nowNs) {
        int workCount = channel.flush();
        AdminRequest request = channel.poll(AdminRequest.class);
        if (request != null) {
            lastRequestTimeNs = nowNs;
            onRequest(request);
        }
        if (pendingReply != null && pendingReply.isDone() && isOpen()) {
            sendReply(pendingReply);
            pendingReply = null;
            if (keyRefusal != null) {
                refuseKey(keyRefusal);
            }
        }
        return workCount;
    }

    boolean isOpen() {
        return connection.isOpen();
    }

    /** Returns the time since the last request, or 0 while that request is in progress. */
    long getIdleDurationNs(long nowNs) {
        return pendingReply == null ? nowNs - lastRequestTimeNs : 0;
    }

    Principal getPrincipal() {
        return principal;
    }

    /** A request in progress counts with the length of its message. */
    long getBufferedByteCount() {
        return (long) channel.getBufferedByteCount() + (pendingReply == null ? 0 : channel.getLastReceivedLength());
    }

    /**
     * Sends {@code reason} as the reply to the next request, and closes the connection. It first answers a request
     * in progress, which may be the one that revoked this key.
     */
    void refuseKey(String reason) {
        if (pendingReply != null) {
            keyRefusal = reason;
            return;
        }
        if (!channel.isSending()) {
            channel.send(AdminReply.ofRefusal(reason));
        }
        close();
    }

    void close() {
        connection.close();
        if (pendingReply != null) {
            pendingReply.cancel(false);
        }
    }

    private void onRequest(AdminRequest request) {
        if (pendingReply != null || channel.isSending()) {
            connection.refuse(RefusalReason.MALFORMED_FRAME, "a request arrived before the previous reply was sent");
        } else {
            pendingReply = startRequest(request);
        }
    }

    /** Every request is validated before it changes anything, so an exception is a refusal. */
    private CompletableFuture<AdminReply> startRequest(AdminRequest request) {
        try {
            return handler.apply(request);
        } catch (RuntimeException failure) {
            return CompletableFuture.completedFuture(
                    AdminReply.ofRefusal("the request is invalid: " + logFailure(failure)));
        }
    }

    /** A later step may fail after the request has taken effect. */
    private void sendReply(CompletableFuture<AdminReply> reply) {
        try {
            channel.send(reply.join());
        } catch (RuntimeException failure) {
            channel.send(AdminReply.ofUnknownOutcome("the request failed: " + logFailure(failure)));
        }
    }

    /** Returns the logged text. It is shortened, because it can quote the request. */
    private String logFailure(RuntimeException failure) {
        String text = "%.300s".formatted(failure).replaceAll("\\p{Cc}", " ");
        LOG.warn("A request of {} failed: {}", principal, text);
        return text;
    }
}
