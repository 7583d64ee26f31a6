package com.rakestone.client;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.memory.MemoryNetwork;
import com.rakestone.transport.tls.TlsClient;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.agrona.concurrent.CachedNanoClock;

/** A client and fake replicas on a simulated network. Group 1 serves ALPHA, and group 2, if present, serves BRAVO. */
final class ClientFixture implements ClientListener {
    static final ClusterSecret SECRET = ClusterSecret.generate(7, new SplittableRandom(1));
    static final Credential STRATEGY_KEY = SECRET.deriveCredential(new Principal(Role.STRATEGY, 1, 1));

    final List<FakeReplica> replicas = new ArrayList<>();
    final List<GroupRoute> routes = new ArrayList<>();
    final List<String> events = new ArrayList<>();
    final List<Event> eventCopies = new ArrayList<>();
    final List<StateImage> images = new ArrayList<>();
    final List<ClientTerminatedException> terminations = new ArrayList<>();
    final CachedNanoClock clock = new CachedNanoClock();
    private final RandomGenerator random = new SplittableRandom(2);
    final MemoryNetwork network = new MemoryNetwork(clock);
    ClientListener listener = this;
    GatewayClient client;

    /** How far the wall clock is ahead of the monotonic one. */
    long suspensionNs;

    /** Runs whenever the client blocks. */
    Runnable onClientWait = () -> {};

    /** Advances the clock and runs the replicas while the client blocks. */
    private final class ReplicaPoller implements Poller {
        @Override
        public void await(long timeoutMs) {
            clock.advance(Duration.ofMillis(timeoutMs).toNanos());
            replicas.forEach(FakeReplica::poll);
            onClientWait.run();
        }

        @Override
        public void poll() {}

        @Override
        public void wake() {}

        @Override
        public void close() {}
    }

    ClientFixture(int groupCount) {
        for (int groupId = 1; groupId <= groupCount; groupId++) {
            List<InetSocketAddress> addresses = new ArrayList<>();
            while (addresses.size() < 3) {
                String host = "replica" + replicas.size();
                FakeReplica replica = new FakeReplica(host, network.createContext(host, random), SECRET);
                replicas.add(replica);
                addresses.add(replica.address);
            }
            routes.add(new GroupRoute(groupId, addresses, Map.of(groupId == 1 ? "ALPHA" : "BRAVO", 10 + groupId)));
        }
    }

    GatewayClient startClient(UnaryOperator<ClientOptions.Builder> settings) {
        TransportContext context = network.createContext("strategy", random);
        client = new GatewayClient(
                settings.apply(ClientOptions.builder(STRATEGY_KEY, routes).tls(TlsClient.PLAINTEXT))
                        .build(),
                listener,
                new TransportContext(context.network(), new ReplicaPoller(), clock, random),
                new ContinuousClock(clock, () -> clock.nanoTime() + suspensionNs));
        exchangeFrames();
        return client;
    }

    /** Makes a replica announce {@code epoch} and accept the client's logon. No time passes. */
    FakeReplica electPrimary(int replicaIndex, long epoch, long lastSequence) {
        FakeReplica primary = replicas.get(replicaIndex);
        primary.announceEpoch(epoch);
        exchangeFrames();
        primary.acceptLogon(primary.getLastLogon().epoch(), lastSequence);
        exchangeFrames();
        return primary;
    }

    long getMonotonicTimeNs() {
        return clock.nanoTime();
    }

    void exchangeFrames() {
        for (int step = 0; step < 5; step++) {
            client.poll();
            replicas.forEach(FakeReplica::poll);
        }
    }

    void advanceTime(int stepCount, Duration stepDuration) {
        for (int step = 0; step < stepCount; step++) {
            clock.advance(stepDuration.toNanos());
            exchangeFrames();
        }
    }

    /** Sends cancels of order 99 with the given IDs. */
    void sendCancels(long... clientOrderIds) {
        for (long clientOrderId : clientOrderIds) {
            client.cancelOrder("ALPHA", clientOrderId, 99);
        }
        exchangeFrames();
    }

    static List<String> renderCancels(long... clientOrderIds) {
        return LongStream.of(clientOrderIds)
                .mapToObj(id -> "CANCEL " + id + " of 99")
                .toList();
    }

    @Override
    public void onEvent(int groupId, Event event) {
        eventCopies.add(event.copy());
        events.add("group " + groupId + " #" + event.sequence + " " + event.type + " " + event.clientOrderId);
    }

    @Override
    public void onStateImage(int groupId, StateImage image) {
        images.add(image);
    }

    @Override
    public void onTerminated(ClientTerminatedException termination) {
        terminations.add(termination);
    }

    static NewOrder createOrder() {
        return new NewOrder()
                .setVenue("ALPHA")
                .setAccount("FUND")
                .setSymbol("ABC")
                .setSide(Side.BUY)
                .setQuantity(1)
                .setPrice(1);
    }
}
