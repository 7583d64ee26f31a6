package com.rakestone.warmup;

import com.rakestone.transport.Listener;
import com.rakestone.transport.Network;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TcpListener;
import com.rakestone.transport.TcpNetwork;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;

/** Real TCP on which every address stands for an ephemeral loopback port, so it connects only to its own listeners. */
final class LoopbackNetwork implements Network {
    private static final InetSocketAddress EPHEMERAL_ADDRESS =
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private final TcpNetwork tcp = new TcpNetwork();
    private final Map<InetSocketAddress, TcpListener> listeners = new HashMap<>();

    @Override
    public Poller createPoller() {
        return tcp.createPoller();
    }

    @Override
    public Listener listen(InetSocketAddress address, Poller poller) {
        TcpListener listener = tcp.listen(EPHEMERAL_ADDRESS, poller);
        listeners.put(address, listener);
        return listener;
    }

    @Override
    public Socket connect(InetSocketAddress address) throws IOException {
        TcpListener listener = listeners.get(address);
        if (listener == null) {
            throw new ConnectException("nothing listens on " + address);
        }
        return tcp.connect(listener.getLocalAddress());
    }
}
