package com.rakestone.transport.memory;

import com.rakestone.transport.Listener;
import com.rakestone.transport.Network;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.NanoClock;

/**
 * Simulates TCP between named hosts. An address belongs to the host that last listened on it. As with TCP, a blocked
 * link loses no bytes: it delivers them late, unless the connection is reset first.
 */
public final class MemoryNetwork {
    private final Map<String, Link> links = new LinkedHashMap<>();
    private final Map<String, MemoryListener> listeners = new LinkedHashMap<>();
    private final List<MemorySocket> sockets = new ArrayList<>();
    private final NanoClock clock;
    private final int socketCapacity;
    private long connectionCount;
    private BiFunction<String, String, StreamObserver> observerFactory = (source, destination) -> StreamObserver.NONE;

    public MemoryNetwork(NanoClock clock) {
        this(clock, 1 << 20);
    }

    /** {@code socketCapacity} is how many unread bytes each direction of a connection holds. */
    public MemoryNetwork(NanoClock clock, int socketCapacity) {
        this.clock = clock;
        this.socketCapacity = socketCapacity;
    }

    /** Sets what creates, from the initiator's and the acceptor's hosts, the observer of each later connection. */
    public void setObserverFactory(BiFunction<String, String, StreamObserver> observerFactory) {
        this.observerFactory = observerFactory;
    }

    /** Returns the position of {@code socket}'s connection in the order of the connects. A blocked link reorders the accepts. */
    public static long getConnectionNumber(Socket socket) {
        return ((MemorySocket) socket).connectionNumber;
    }

    /** Returns the network as {@code host} sees it. */
    public Network getHost(String host) {
        return new Host(host);
    }

    public TransportContext createContext(String host, RandomGenerator random) {
        return new TransportContext(getHost(host), new MemoryPoller(), clock, random);
    }

    /** Returns the one-way link between two hosts. */
    public Link getLink(String sourceHost, String destinationHost) {
        return links.computeIfAbsent(sourceHost + ">" + destinationHost, key -> new Link(clock));
    }

    /** Blocks or unblocks both directions between two hosts. */
    public void setPartitioned(String firstHost, String secondHost, boolean isPartitioned) {
        getLink(firstHost, secondHost).setBlocked(isPartitioned);
        getLink(secondHost, firstHost).setBlocked(isPartitioned);
    }

    public void unblockAllLinks() {
        links.values().forEach(link -> link.setBlocked(false));
    }

    /** Resets every connection between two hosts. Unread bytes are lost, and both ends see an error. */
    public void resetConnections(String firstHost, String secondHost) {
        for (MemorySocket socket : sockets) {
            if (socket.localHost.equals(firstHost) && socket.remoteHost.equals(secondHost)) {
                socket.reset();
            }
        }
    }

    /** Closes a host's sockets and listeners, as the kernel does for a killed process. Bytes in flight still arrive. */
    public void crashHost(String host) {
        stopHost(host, MemorySocket::close);
    }

    /** Removes a host's sockets and listeners without notice. A peer sees a reset only after it writes. */
    public void powerOffHost(String host) {
        stopHost(host, MemorySocket::closeSilently);
    }

    private void stopHost(String host, Consumer<MemorySocket> socketAction) {
        sockets.stream().filter(socket -> socket.localHost.equals(host)).forEach(socketAction);
        listeners.values().stream()
                .filter(listener -> listener.host.equals(host))
                .forEach(MemoryListener::close);
    }

    private static String formatAddress(InetSocketAddress address) {
        return address.getHostString() + ":" + address.getPort();
    }

    private final class Host implements Network {
        private final String name;

        Host(String name) {
            this.name = name;
        }

        @Override
        public ByteBuffer allocateBuffer(int capacity) {
            return ByteBuffer.allocate(capacity);
        }

        @Override
        public Poller createPoller() {
            return new MemoryPoller();
        }

        @Override
        public Listener listen(InetSocketAddress address, Poller poller) {
            String key = formatAddress(address);
            MemoryListener previous = listeners.get(key);
            if (previous != null && previous.isOpen()) {
                throw new UncheckedIOException(
                        "cannot listen on " + key + ": Address already in use", new BindException());
            }
            MemoryListener listener = new MemoryListener(name);
            listeners.put(key, listener);
            return listener;
        }

        @Override
        public Socket connect(InetSocketAddress address) throws IOException {
            MemoryListener listener = listeners.get(formatAddress(address));
            if (listener == null || !listener.isOpen()) {
                throw new ConnectException("Connection refused");
            }
            StreamObserver observer = observerFactory.apply(name, listener.host);
            Pipe forward = new Pipe(getLink(name, listener.host), socketCapacity, observer);
            Pipe backward = new Pipe(getLink(listener.host, name), socketCapacity, observer.createReverseObserver());
            connectionCount++;
            MemorySocket initiator = new MemorySocket(name, listener.host, connectionCount, backward, forward);
            MemorySocket acceptor = new MemorySocket(listener.host, name, connectionCount, forward, backward);
            sockets.removeIf(MemorySocket::isClosed);
            sockets.add(initiator);
            sockets.add(acceptor);
            listener.enqueue(acceptor);
            return initiator;
        }
    }
}
