package com.rakestone.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Connects to whichever address of a host answers first. It starts the next address when the earlier ones have failed or
 * have been silent for a short delay, and keeps the silent ones open.
 */
final class TcpConnector implements AutoCloseable {
    /** Every address is started within this time, which leaves most of the {@link Dialer}'s timeout to the last one. */
    private static final long START_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final CompletableFuture<List<InetAddress>> lookup;
    private final int port;
    private final int firstAddressIndex;
    private final List<SocketChannel> connectingChannels = new ArrayList<>();
    private @Nullable Poller poller;
    private @Nullable IOException lastFailure;
    private int startedCount;
    private long nextStartTimeNs;

    TcpConnector(CompletableFuture<List<InetAddress>> lookup, int port, int firstAddressIndex) {
        this.lookup = lookup;
        this.port = port;
        this.firstAddressIndex = firstAddressIndex;
    }

    /** Makes the progress of later {@link #poll} calls wake {@code threadPoller}. */
    void attach(Poller threadPoller) {
        poller = threadPoller;
        if (!lookup.isDone()) {
            var unused = lookup.whenComplete((addresses, failure) -> threadPoller.wake());
        }
    }

    /** Returns the connected channel, which the caller then owns, or null. Throws once every address has failed. */
    @Nullable
    SocketChannel poll() throws IOException {
        if (!lookup.isDone()) {
            return null;
        }
        List<InetAddress> addresses = getAddresses();
        SocketChannel connected = takeConnectedChannel();
        while (connected == null && startedCount < addresses.size()) {
            long nowNs = System.nanoTime();
            if (connectingChannels.isEmpty()) {
                nextStartTimeNs = nowNs;
            } else if (nowNs - nextStartTimeNs < 0) {
                return null;
            }
            nextStartTimeNs += START_PERIOD_NS / addresses.size();
            startConnect(addresses.get(Math.floorMod(firstAddressIndex + startedCount++, addresses.size())));
            connected = takeConnectedChannel();
        }
        if (connected == null && connectingChannels.isEmpty() && lastFailure != null) {
            throw lastFailure;
        }
        return connected;
    }

    @Override
    public void close() {
        CloseHelper.quietCloseAll(connectingChannels);
    }

    private List<InetAddress> getAddresses() throws IOException {
        try {
            return lookup.join();
        } catch (CompletionException failure) {
            throw new IOException(failure.getMessage(), failure);
        }
    }

    private void startConnect(InetAddress address) throws IOException {
        SocketChannel channel = SocketChannel.open();
        try {
            TcpSocket.configureChannel(channel);
            channel.connect(new InetSocketAddress(address, port));
        } catch (IOException cause) {
            recordFailure(channel, cause);
            return;
        } catch (UnsupportedAddressTypeException cause) {
            recordFailure(
                    channel, new IOException("this host does not support the address family of " + address, cause));
            return;
        }
        connectingChannels.add(channel);
        if (poller != null) {
            TcpPoller.register(poller, channel, SelectionKey.OP_CONNECT, () -> {});
        }
    }

    private @Nullable SocketChannel takeConnectedChannel() {
        for (Iterator<SocketChannel> channels = connectingChannels.iterator(); channels.hasNext(); ) {
            SocketChannel channel = channels.next();
            try {
                if (channel.finishConnect()) {
                    channels.remove();
                    return channel;
                }
            } catch (IOException cause) {
                channels.remove();
                recordFailure(channel, cause);
            }
        }
        return null;
    }

    private void recordFailure(SocketChannel channel, IOException cause) {
        CloseHelper.quietClose(channel);
        lastFailure = cause;
    }
}
