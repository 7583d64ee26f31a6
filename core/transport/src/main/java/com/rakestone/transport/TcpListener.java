package com.rakestone.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/** A bound TCP server socket. */
public final class TcpListener implements Listener {
    static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int BACKLOG = 1024;

    /** The system call, which a test replaces to make it fail. */
    interface AcceptCall {
        @Nullable
        SocketChannel acceptChannel(ServerSocketChannel channel) throws IOException;
    }

    private final ServerSocketChannel channel;
    private final SelectionKey key;
    private final NanoClock clock;
    private final AcceptCall acceptCall;
    private boolean isReady;
    private boolean isSuspended;
    private long failureTimeNs;
    private volatile boolean isAcceptFailing;

    TcpListener(InetSocketAddress address, TcpPoller poller) throws IOException {
        this(address, poller, SystemNanoClock.INSTANCE, ServerSocketChannel::accept);
    }

    TcpListener(InetSocketAddress address, TcpPoller poller, NanoClock clock, AcceptCall acceptCall)
            throws IOException {
        this.clock = clock;
        this.acceptCall = acceptCall;
        channel = ServerSocketChannel.open();
        try {
            channel.bind(address, BACKLOG).configureBlocking(false);
        } catch (IOException cause) {
            channel.close();
            throw cause;
        }
        key = poller.register(channel, SelectionKey.OP_ACCEPT, () -> isReady = true);
    }

    @Override
    public @Nullable Socket accept() {
        if (isSuspended && clock.nanoTime() - failureTimeNs >= RETRY_INTERVAL_NS) {
            setSuspended(false);
            // The failure must end even if no connection is left in the backlog.
            isReady = true;
            return null;
        }
        if (!isReady) {
            return null;
        }
        isReady = false;
        SocketChannel accepted = null;
        try {
            accepted = acceptCall.acceptChannel(channel);
            isAcceptFailing = false;
            return accepted == null ? null : new TcpSocket(accepted);
        } catch (IOException cause) {
            if (accepted == null) {
                // After EMFILE the connection stays in the backlog, and would end every select at once.
                failureTimeNs = clock.nanoTime();
                isAcceptFailing = true;
                setSuspended(true);
            }
            CloseHelper.quietClose(accepted);
            return null;
        }
    }

    @Override
    public boolean isAcceptFailing() {
        return isAcceptFailing;
    }

    public InetSocketAddress getLocalAddress() throws IOException {
        return (InetSocketAddress) channel.getLocalAddress();
    }

    @Override
    public void close() {
        CloseHelper.quietClose(channel);
    }

    private void setSuspended(boolean isSuspended) {
        this.isSuspended = isSuspended;
        if (key.isValid()) {
            key.interestOps(isSuspended ? 0 : SelectionKey.OP_ACCEPT);
        }
    }
}
