package com.rakestone.transport;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

final class TcpSocket implements Socket {
    // Exactly one of these two is set.
    private @Nullable TcpConnector connector;
    private @Nullable SocketChannel channel;

    private @Nullable Poller poller;
    private @Nullable SelectionKey key;
    private boolean isReadable;

    TcpSocket(SocketChannel acceptedChannel) throws IOException {
        configureChannel(acceptedChannel);
        channel = acceptedChannel;
    }

    TcpSocket(TcpConnector connector) {
        this.connector = connector;
    }

    static void configureChannel(SocketChannel channel) throws IOException {
        channel.configureBlocking(false);
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
        RetransmissionTimeout.tryLowerMinimum(channel);
    }

    @Override
    public void attach(Poller threadPoller) {
        poller = threadPoller;
        if (connector != null) {
            connector.attach(poller);
        } else {
            key = TcpPoller.register(poller, getChannel(), SelectionKey.OP_READ, this::onReady);
        }
    }

    @Override
    public void detach() {
        if (key != null) {
            key.cancel();
            key = null;
        }
    }

    @Override
    public boolean finishConnect() throws IOException {
        if (connector != null) {
            channel = connector.poll();
            if (channel == null) {
                return false;
            }
            connector.close();
            connector = null;
            if (poller != null) {
                attach(poller);
            }
        }
        return true;
    }

    @Override
    public String getRemoteHost() {
        return getChannel().socket().getInetAddress().getHostAddress();
    }

    @Override
    public boolean isReadable() {
        return isReadable;
    }

    @Override
    public int getReadableByteCount() throws IOException {
        return getChannel().socket().getInputStream().available();
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
        int byteCount = getChannel().read(destination);
        if (destination.hasRemaining()) {
            isReadable = false;
            setInterest(SelectionKey.OP_READ);
        }
        return byteCount;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        return getChannel().write(source);
    }

    @Override
    public void close() {
        key = null;
        CloseHelper.quietCloseAll(connector, channel);
    }

    private SocketChannel getChannel() {
        return Objects.requireNonNull(channel);
    }

    private void onReady() {
        if (isReadable) {
            // The owner is back-pressured. A level-triggered selector would keep its thread from blocking.
            setInterest(0);
        }
        isReadable = true;
    }

    private void setInterest(int operations) {
        if (key != null && key.isValid() && key.interestOps() != operations) {
            key.interestOps(operations);
        }
    }
}
