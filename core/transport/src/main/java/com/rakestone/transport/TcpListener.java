package com.rakestone.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** A bound TCP server socket. */
public final class TcpListener implements Listener {
    private static final int BACKLOG = 1024;

    private final ServerSocketChannel channel;
    private boolean isReady;

    TcpListener(InetSocketAddress address, TcpPoller poller) throws IOException {
        channel = ServerSocketChannel.open();
        try {
            channel.bind(address, BACKLOG).configureBlocking(false);
        } catch (IOException cause) {
            channel.close();
            throw cause;
        }
        poller.register(channel, SelectionKey.OP_ACCEPT, () -> isReady = true);
    }

    @Override
    public @Nullable Socket accept() {
        if (!isReady) {
            return null;
        }
        isReady = false;
        SocketChannel accepted = null;
        try {
            accepted = channel.accept();
            return accepted == null ? null : new TcpSocket(accepted);
        } catch (IOException cause) {
            // The peer reset the connection or descriptors are exhausted. The listener stays valid and the peer
            // retries.
            CloseHelper.quietClose(accepted);
            return null;
        }
    }

    public InetSocketAddress getLocalAddress() throws IOException {
        return (InetSocketAddress) channel.getLocalAddress();
    }

    @Override
    public void close() {
        CloseHelper.quietClose(channel);
    }
}
