package com.rakestone.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/** Opens non-blocking byte streams. {@link TcpNetwork} is the real one. */
public interface Network {
    /** Creates the poller of one thread. */
    Poller createPoller();

    /**
     * Binds {@code address}, which may be unresolved.
     *
     * @throws UncheckedIOException with a message that names the address, if it is in use or not local
     */
    Listener listen(InetSocketAddress address, Poller poller);

    /** Starts a connection attempt. {@link Socket#finishConnect} completes it. */
    Socket connect(InetSocketAddress address) throws IOException;

    /** As {@link #connect(InetSocketAddress)}, and tries a host's addresses cyclically from {@code firstAddressIndex}. */
    default Socket connect(InetSocketAddress address, int firstAddressIndex) throws IOException {
        return connect(address);
    }

    /** Returns the network beneath this one's TLS. */
    default Network getPlaintextNetwork() {
        return this;
    }

    /** Allocates a buffer that this network's sockets read and write without an extra copy. */
    default ByteBuffer allocateBuffer(int capacity) {
        return ByteBuffer.allocateDirect(capacity);
    }
}
