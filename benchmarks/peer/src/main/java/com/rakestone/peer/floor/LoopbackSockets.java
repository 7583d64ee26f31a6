package com.rakestone.peer.floor;

import com.rakestone.peer.harness.ChildProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;

/** Opens non-blocking loopback connections without Nagle's algorithm. */
final class LoopbackSockets {
    private LoopbackSockets() {}

    /** Listens on a free port, sends the port to the parent process, and waits for the connections. */
    static List<SocketChannel> acceptConnections(int connectionCount) throws IOException {
        try (ServerSocketChannel listener = ServerSocketChannel.open().bind(toAddress(0), connectionCount)) {
            ChildProcess.sendMessage(listener.socket().getLocalPort());
            List<SocketChannel> channels = new ArrayList<>();
            while (channels.size() < connectionCount) {
                channels.add(configureChannel(listener.accept()));
            }
            return channels;
        }
    }

    static SocketChannel openConnection(int port) throws IOException {
        return configureChannel(SocketChannel.open(toAddress(port)));
    }

    private static InetSocketAddress toAddress(int port) {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }

    private static SocketChannel configureChannel(SocketChannel channel) throws IOException {
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
        return channel;
    }
}
