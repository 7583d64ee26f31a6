package com.rakestone.transport;

import com.rakestone.protocol.sbe.Role;
import java.net.InetSocketAddress;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.agrona.CloseHelper;

/** An acceptor and a dialer on one thread. */
final class ConnectionPair implements AutoCloseable {
    static final long CLUSTER_ID = 7;
    static final int BUFFER_CAPACITY = 1024;
    static final Principal STRATEGY = new Principal(Role.STRATEGY, 3, 1);
    static final ClusterSecret SECRET = ClusterSecret.generate(CLUSTER_ID, new Random(1));

    final Dialer dialer;
    Connection initiated;
    Connection accepted;
    Principal acceptedPrincipal;
    private final Acceptor acceptor;
    private final TransportContext context;

    ConnectionPair(TransportContext context, InetSocketAddress address, Credential credential) {
        this.context = context;
        BufferSizes sizes = new BufferSizes(BUFFER_CAPACITY, BUFFER_CAPACITY);
        CredentialSource strategyKeys =
                principal -> principal.role() == Role.STRATEGY ? SECRET.deriveCredential(principal) : null;
        acceptor = new Acceptor(context, address, CLUSTER_ID, strategyKeys, sizes);
        dialer = new Dialer(context, address, credential, sizes, 0);
    }

    ConnectionPair connect() {
        pollUntil(() -> initiated != null && initiated.isOpen() && accepted != null && accepted.isOpen());
        return this;
    }

    void pollUntil(BooleanSupplier condition) {
        for (int cycle = 0; !condition.getAsBoolean(); cycle++) {
            if (cycle == 10_000) {
                throw new AssertionError("the condition is false after " + cycle + " duty cycles");
            }
            context.poller().await(1);
            initiated = dialer.poll(context.clock().nanoTime());
            acceptor.poll((principal, connection) -> {
                acceptedPrincipal = principal;
                accepted = connection;
            });
        }
    }

    @Override
    public void close() {
        CloseHelper.closeAll(dialer, acceptor, accepted, context.poller());
    }
}
