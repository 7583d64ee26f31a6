package com.rakestone.ouchvenue;

import static com.rakestone.ouchvenue.Requests.encodeLogin;

import com.rakestone.config.VenueSwitches;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.memory.MemoryNetwork;
import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.ledger.LedgerHeader;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.CachedNanoClock;

/** One venue on a simulated network, disk and clock. ABC has reference price 100.00 and tick size 0.01. */
final class VenueFixture {
    static final int TRADING_DAY = 20270111;
    static final List<SymbolDefinition> SYMBOLS = List.of(new SymbolDefinition("ABC", 1_000_000, 100, 1, 1000));

    /** 0x010203040506 ns after a midnight. */
    static final long START_UNIX_TIME_NS = TimeUnit.DAYS.toNanos(20_000) + 0x010203040506L;

    private static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("venue", 1);

    final MemoryDisk disk = new MemoryDisk();
    OuchVenueAgent agent;
    private TransportContext context;

    private final CachedNanoClock clock = new CachedNanoClock();
    private final MemoryNetwork network = new MemoryNetwork(clock, 32 * 1024);
    private final List<MemoryClient> clients = new ArrayList<>();
    private final RandomGenerator random;
    private final OuchVenueOptions options;

    VenueFixture(String... switches) {
        this(1, switches);
    }

    VenueFixture(long seed, String... switches) {
        random = new SplittableRandom(seed);
        options = createOptions(VenueSizes.MINIMAL, 2, switches);
        restartVenue();
    }

    /** A switch with the prefix {@code venue.} is one of {@link VenueSwitches}. Account N has the username UN. */
    static OuchVenueOptions createOptions(VenueSizes sizes, int accountCount, String... switches) {
        List<String> assignments = Stream.concat(Stream.of("venue.background_orders_per_second=0"), Stream.of(switches))
                .map(text -> text.startsWith("venue.") ? text.replace("venue.", "") : "ouch." + text)
                .toList();
        return new OuchVenueOptions(
                new LedgerHeader(7, 3, "ALPHA"),
                TRADING_DAY,
                IntStream.rangeClosed(1, accountCount)
                        .mapToObj(id -> new OuchVenueOptions.Credentials(id, "U" + id, "secret"))
                        .toList(),
                Map.of("FUND", 1, "DESK", 2),
                VenueSwitches.DEFAULTS.withOverrides(assignments),
                sizes);
    }

    /** Crashes the process, if it runs. */
    void restartVenue() {
        network.crashHost("venue");
        disk.crashProcess();
        context = network.createContext("venue", random);
        agent = new OuchVenueAgent(options, ADDRESS, context, disk, random, START_UNIX_TIME_NS + clock.nanoTime());
        agent.updateSymbols(SYMBOLS);
        runUntilIdle();
    }

    MemoryClient connect() {
        try {
            clients.add(new MemoryClient(this, network.getHost("client").connect(ADDRESS)));
            return clients.get(clients.size() - 1);
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    MemoryClient logIn(int sessionId, long sequence) {
        return connect().sendBytes(encodeLogin("U" + sessionId, "secret", "", sequence));
    }

    /** Logs in to account 1, after its Start of Day. */
    MemoryClient logIn() {
        return logIn(1, 2);
    }

    void advanceMillis(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
            clock.advance(TimeUnit.MILLISECONDS.toNanos(10));
            runUntilIdle();
        }
    }

    void runCommand(Consumer<OuchExchange> command) {
        agent.submitCommand(command);
        runUntilIdle();
    }

    void runUntilIdle() {
        for (int workCount = 1; workCount > 0; ) {
            context.poller().poll();
            workCount = agent.doWork()
                    + clients.stream().mapToInt(MemoryClient::receivePackets).sum();
            clients.removeIf(client -> client.isClosed);
        }
    }

    void forEachRow(Consumer<LedgerRow> action) {
        try (LedgerReader reader = LedgerReader.open(disk)) {
            for (LedgerRow row = reader.readRow(); row != null; row = reader.readRow()) {
                action.accept(row);
            }
        }
    }

    /** Returns the type, strategy, client order ID, original ID and quantity of each row of a request or an order. */
    List<String> readOrderRows() {
        List<String> lines = new ArrayList<>();
        forEachRow(row -> {
            if (row.getTradingDay() != 0) {
                lines.add("%s %d %s %d %d"
                        .formatted(
                                row.getType(),
                                row.getStrategyId(),
                                Long.toUnsignedString(row.getClientOrderId()),
                                row.getOrigClientOrderId(),
                                row.getQuantity()));
            }
        });
        return lines;
    }
}
