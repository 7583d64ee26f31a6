package com.rakestone.transport.tls;

import com.rakestone.transport.Listener;
import com.rakestone.transport.Network;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Wraps the sockets of the addresses that use TLS. The others are the plaintext network's own, so they cost nothing more. */
final class TlsNetwork implements Network {
    private record TlsListener(Listener delegate, TlsServer server, int port) implements Listener {
        @Override
        public @Nullable Socket accept() {
            Socket socket = delegate.accept();
            return socket == null ? null : server.wrapSocket(socket, port);
        }

        @Override
        public boolean isAcceptFailing() {
            return delegate.isAcceptFailing();
        }

        @Override
        public void close() {
            delegate.close();
        }
    }

    private final Network delegate;
    private final TlsClient client;
    private final @Nullable TlsServer server;

    TlsNetwork(Network delegate, TlsClient client, @Nullable TlsServer server) {
        this.delegate = delegate;
        this.client = client;
        this.server = server;
    }

    @Override
    public Poller createPoller() {
        return delegate.createPoller();
    }

    @Override
    public Listener listen(InetSocketAddress address, Poller poller) {
        Listener listener = delegate.listen(address, poller);
        return server == null ? listener : new TlsListener(listener, server, address.getPort());
    }

    @Override
    public Socket connect(InetSocketAddress address) throws IOException {
        return connect(address, 0);
    }

    @Override
    public Socket connect(InetSocketAddress address, int firstAddressIndex) throws IOException {
        return client.wrapSocket(delegate.connect(address, firstAddressIndex), address.getHostString());
    }

    @Override
    public ByteBuffer allocateBuffer(int capacity) {
        return delegate.allocateBuffer(capacity);
    }

    @Override
    public Network getPlaintextNetwork() {
        return delegate;
    }
}
