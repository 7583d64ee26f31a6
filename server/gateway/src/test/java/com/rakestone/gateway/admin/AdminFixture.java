package com.rakestone.gateway.admin;

import com.rakestone.admin.AdminChannel;
import com.rakestone.admin.AdminReply;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.LimitsFile;
import com.rakestone.config.SymbolsFile;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.gateway.state.HeapBudget;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.memory.MemoryNetwork;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.concurrent.CachedNanoClock;

/** An {@link AdminAgent} and a {@link FakeGateway} on an in-memory network, stepped by the test's thread. */
final class AdminFixture {
    static final int TRADING_DAY = 19_700_101;
    private static final long CLUSTER_ID = 7;
    private static final int MAX_STEP_COUNT = 20_000;

    final ClusterConfiguration configuration;
    final FakeGateway gateway;
    final CachedNanoClock clock = new CachedNanoClock();
    private final RandomGenerator random = new SplittableRandom(1);
    private final TransportContext context =
            new MemoryNetwork(clock).createContext(Address.ofLoopback(1).host(), random);
    final ClusterSecret secret = ClusterSecret.generate(CLUSTER_ID, random);
    private final AdminAgent agent;

    AdminFixture(Path directory) {
        AtomicInteger port = new AtomicInteger();
        configuration = new ClusterBuilder()
                .strategies(ClusterBuilder.createStrategies(1))
                .build(CLUSTER_ID, directory, () -> Address.ofLoopback(port.incrementAndGet()));
        String account = configuration.getStrategy(1).accounts().get(0);
        SymbolsFile.write(configuration.symbolsFile(), createSymbols(3));
        LimitsFile.write(
                configuration.limitsFile(),
                new LimitTable(List.of(new AccountLimits(account, 1, 2, 3, 4, 5, 6)), List.of()));
        new KeyDirectory(configuration).generateKeys(random);
        gateway = new FakeGateway(clock);
        agent = new AdminAgent(
                context,
                new AdminOptions(
                        configuration,
                        1,
                        0,
                        secret,
                        () -> InitialData.read(configuration, clock::nanoTime),
                        mode -> List.of(),
                        new HeapBudget(Capacities.DEFAULTS, 1600L << 20),
                        Versions.SUPPORTED.max()),
                gateway,
                new ReplicaDirectory(configuration));
        agent.onStart();
    }

    static List<SymbolDefinition> createSymbols(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new SymbolDefinition("S" + index, 1_000_000, 100, 1, 1000))
                .toList();
    }

    void becomePrimary(long epoch) {
        gateway.changeEpoch(epoch);
        runUntil(() -> gateway.engine.getTradingDay() == TRADING_DAY);
    }

    void runUntil(BooleanSupplier condition) {
        awaitValue(() -> condition.getAsBoolean() ? condition : null);
    }

    CommandOrigin createOrigin() {
        return CommandOrigin.generate(random, "desk", "test");
    }

    AdminRequest createRequest(Command command) {
        return new AdminRequest.Execute(createOrigin(), command);
    }

    Dialer createDialer(Principal principal) {
        InetSocketAddress address =
                configuration.getGroup(1).replicas().get(0).adminAddress().toSocketAddress();
        return new Dialer(context, address, secret.deriveCredential(principal), AdminChannel.BUFFER_SIZES, 0);
    }

    Client connect(Role role) {
        return connect(configuration.adminKeys().stream()
                .filter(key -> key.role().getConnectionRole() == role)
                .map(key -> new Principal(role, key.id(), 1))
                .findFirst()
                .orElseThrow());
    }

    Client connect(Principal principal) {
        Dialer dialer = createDialer(principal);
        return new Client(awaitValue(() -> dialer.poll(clock.nanoTime())));
    }

    private <T> T awaitValue(Supplier<T> supplier) {
        for (int step = 0; step < MAX_STEP_COUNT; step++) {
            T value = supplier.get();
            if (value != null) {
                return value;
            }
            clock.advance(1_000_000);
            context.poller().poll();
            agent.doWork();
            gateway.applyNextEntry();
        }
        throw new AssertionError("The condition is still false after " + MAX_STEP_COUNT + " steps");
    }

    /** One authenticated connection. */
    final class Client {
        final Connection connection;
        final AdminChannel channel;

        Client(Connection connection) {
            this.connection = connection;
            channel = new AdminChannel(connection, AdminChannel.MAX_REPLY_LENGTH);
        }

        AdminReply executeCommand(Command command) {
            return sendRequest(createRequest(command));
        }

        AdminReply sendRequest(AdminRequest request) {
            channel.send(request);
            return awaitReply();
        }

        /** Sends a command with many rows, and returns when the first of them is applied. */
        void startLongCommand() {
            long startIndex = gateway.engine.getAppliedIndex();
            channel.send(createRequest(new Command.ApplySymbols(createSymbols(200))));
            runUntil(() -> gateway.engine.getAppliedIndex() > startIndex);
        }

        void awaitClose() {
            runUntil(this::isClosed);
        }

        boolean isClosed() {
            return channel.poll(AdminReply.class) == null && !connection.isOpen();
        }

        AdminReply awaitReply() {
            return awaitValue(() -> {
                channel.flush();
                return channel.poll(AdminReply.class);
            });
        }
    }
}
