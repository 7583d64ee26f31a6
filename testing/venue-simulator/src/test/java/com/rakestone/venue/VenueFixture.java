package com.rakestone.venue;

import com.rakestone.config.VenueSwitches;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.Principal;
import com.rakestone.transport.memory.MemoryNetwork;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.CachedNanoClock;

/** One venue on a simulated network, disk and clock. Its symbol ABC has reference price 100.00 and tick size 0.01. */
final class VenueFixture {
    static final long REFERENCE_PRICE = 1_000_000;
    static final long TICK = 100;
    static final SymbolDefinition SYMBOL = new SymbolDefinition("ABC", REFERENCE_PRICE, TICK, 1, 1000);
    private static final ClusterSecret SECRET = ClusterSecret.generate(7, new SplittableRandom(1));

    final MemoryDisk disk = new MemoryDisk();
    final VenueOptions options;
    private final CachedNanoClock clock = new CachedNanoClock();
    private final RandomGenerator random = new SplittableRandom(2);
    final MemoryNetwork network = new MemoryNetwork(clock, 32 * 1024);
    VenueAgent agent;
    private long startCount;

    VenueFixture(String... switches) {
        List<String> assignments = new ArrayList<>(List.of("background_orders_per_second=0"));
        assignments.addAll(List.of(switches));
        options = createOptions(3, VenueSwitches.DEFAULTS.withOverrides(assignments));
        restartVenue();
    }

    static VenueOptions createOptions(int venueId, VenueSwitches switches) {
        return new VenueOptions(
                "ALPHA",
                createPort(1, Role.VENUE_TRADE, venueId),
                createPort(2, Role.VENUE_CANCEL, venueId),
                switches,
                VenueSizes.MINIMAL);
    }

    /** Returns the price that is {@code tickCount} ticks above the reference price. */
    static long getPrice(int tickCount) {
        return REFERENCE_PRICE + tickCount * TICK;
    }

    void restartVenue() {
        restartVenue(options);
    }

    void restartVenue(VenueOptions newOptions) {
        network.crashHost("venue");
        disk.crashProcess();
        agent = new VenueAgent(newOptions, network.createContext("venue", random), disk, random, ++startCount);
        agent.updateSymbols(List.of(SYMBOL));
    }

    void advanceMillis(int durationMs) {
        for (int step = 0; step < durationMs; step++) {
            clock.advance(1_000_000);
            agent.doWork();
        }
    }

    /** Runs a handshake to its end, accepted or refused. */
    Dialer dialPort(String host, InetSocketAddress address, Credential credential) {
        Dialer dialer = new Dialer(
                network.createContext(host, random), address, credential, new BufferSizes(32 * 1024, 32 * 1024), 1);
        for (int step = 0; step < 5; step++) {
            dialer.poll(clock.nanoTime());
            agent.doWork();
        }
        return dialer;
    }

    FakeGateway connectTo(String host, VenueOptions.Port port) {
        FakeGateway gateway = new FakeGateway(
                dialPort(host, port.address(), port.credential()).poll(clock.nanoTime()), () -> agent.doWork());
        gateway.incarnation = startCount;
        return gateway;
    }

    FakeGateway connectGateway() {
        return connectTo("gateway", options.tradePort());
    }

    /** Returns a logged-on gateway that has already received the reply and the replay. */
    FakeGateway logOn(int sessionId, long epoch) {
        FakeGateway gateway = connectGateway().sendLogon(sessionId, epoch, 1, 0);
        gateway.receiveMessages();
        return gateway;
    }

    List<LedgerRow> readRows(LedgerRowType... types) {
        List<LedgerRow> rows = new ArrayList<>();
        try (LedgerReader reader = LedgerReader.open(disk)) {
            for (LedgerRow row = reader.readRow(); row != null; row = reader.readRow()) {
                if (types.length == 0 || List.of(types).contains(row.getType())) {
                    rows.add(new LedgerRow().copyFrom(row));
                }
            }
        }
        return rows;
    }

    private static VenueOptions.Port createPort(int port, Role role, int venueId) {
        return new VenueOptions.Port(
                InetSocketAddress.createUnresolved("venue", port),
                SECRET.deriveCredential(new Principal(role, venueId, 1)));
    }
}
