package com.rakestone.bench.proxy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/**
 * Lets a proxy see the frames of a TLS link: it presents the destination's own certificate, and encrypts again.
 *
 * @param serverContext has the destination's certificate and key
 * @param clientContext trusts the cluster's CA
 */
public record TlsTermination(SSLContext serverContext, SSLContext clientContext) {
    Endpoint wrapAccepted(SocketChannel channel) throws IOException {
        return Endpoint.ofTls((SSLSocket) serverContext.getSocketFactory().createSocket(channel.socket(), null, true));
    }

    Endpoint wrapOutbound(SocketChannel channel, InetSocketAddress destination) throws IOException {
        return Endpoint.ofTls((SSLSocket) clientContext
                .getSocketFactory()
                .createSocket(channel.socket(), destination.getHostString(), destination.getPort(), true));
    }
}
