package com.rakestone.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** TCP over the JDK's socket channels. */
public final class TcpNetwork implements Network {
    private final HostResolver resolver;

    public TcpNetwork() {
        this(HostResolver.SYSTEM);
    }

    TcpNetwork(HostResolver resolver) {
        this.resolver = resolver;
    }

    @Override
    public Poller createPoller() {
        return new TcpPoller();
    }

    @Override
    public TcpListener listen(InetSocketAddress address, Poller poller) {
        try {
            return new TcpListener(resolveAddress(address), (TcpPoller) poller);
        } catch (IOException cause) {
            throw new UncheckedIOException(
                    "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": " + cause.getMessage(),
                    cause);
        }
    }

    @Override
    public Socket connect(InetSocketAddress address) {
        return connect(address, 0);
    }

    @Override
    public Socket connect(InetSocketAddress address, int firstAddressIndex) {
        return new TcpSocket(new TcpConnector(resolver.resolveHost(address), address.getPort(), firstAddressIndex));
    }

    private static InetSocketAddress resolveAddress(InetSocketAddress address) throws UnknownHostException {
        return address.isUnresolved()
                ? new InetSocketAddress(InetAddress.getAllByName(address.getHostString())[0], address.getPort())
                : address;
    }
}
