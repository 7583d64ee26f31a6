package com.rakestone.bench.proxy;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import javax.net.ssl.SSLSocket;

/** One side of a proxied connection, with blocking I/O. Closing {@code outputShutdown} ends its outbound stream. */
record Endpoint(ReadableByteChannel input, WritableByteChannel output, Closeable outputShutdown) {
    static Endpoint ofPlaintext(SocketChannel channel) {
        return new Endpoint(channel, channel, channel::shutdownOutput);
    }

    static Endpoint ofTls(SSLSocket socket) throws IOException {
        return new Endpoint(
                Channels.newChannel(socket.getInputStream()),
                Channels.newChannel(socket.getOutputStream()),
                socket::shutdownOutput);
    }
}
