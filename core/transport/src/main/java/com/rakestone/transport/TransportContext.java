package com.rakestone.transport;

import java.security.SecureRandom;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;

/**
 * What one thread needs to open and accept connections.
 *
 * @param random the source of handshake nonces; a {@link java.security.SecureRandom} outside of simulation
 */
public record TransportContext(Network network, Poller poller, NanoClock clock, RandomGenerator random) {
    /** Creates a context on real sockets and the system clock. The caller closes its poller. */
    public static TransportContext createTcp() {
        Network network = new TcpNetwork();
        return new TransportContext(network, network.createPoller(), SystemNanoClock.INSTANCE, new SecureRandom());
    }

    /** {@code view} must be a {@link ListeningPoller} of this context's poller. */
    public TransportContext withPoller(Poller view) {
        return new TransportContext(network, view, clock, random);
    }

    /** {@code otherNetwork} must use this context's poller. */
    public TransportContext withNetwork(Network otherNetwork) {
        return new TransportContext(otherNetwork, poller, clock, random);
    }
}
