package com.rakestone.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.config.VenueSwitches;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.transport.Acceptor;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Principal;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.memory.MemoryNetwork;
import com.rakestone.transport.tls.TlsClient;
import com.rakestone.venue.VenueAgent;
import com.rakestone.venue.VenueOptions;
import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.params.provider.MethodSource;

/** The handshake, the venue's ports and the Java client, each alone on an in-memory network. */
class EndpointFuzzTest {
    private static final ClusterSecret SECRET = ClusterSecret.generate(1, new SplittableRandom(1));
    private static final Principal STRATEGY = new Principal(Role.STRATEGY, 1, 1);
    private static final BufferSizes BUFFER_SIZES = new BufferSizes(1024, 1024);
    private static final int HANDSHAKE_STEP_COUNT = 6;

    static Stream<byte[]> createHandshakes() {
        String nonce = "aa".repeat(16);
        return Stream.of(
                        "230000f001000100000000000000020100000001000000" + nonce + "200000f2" + nonce + nonce,
                        "100000f1" + nonce + "200000f3" + nonce + nonce,
                        "050000f40402006e6f")
                .map(HexFormat.of()::parseHex);
    }

    static Stream<byte[]> recordVenueRequests() {
        byte[] statusQuery = HexFormat.of().parseHex("1600000512000100" + "0100000000000000".repeat(2) + "0100");
        return TradingCluster.recordStreams(frame -> frame.destination() instanceof VenueNode)
                .map(stream -> ByteBuffer.allocate(stream.length + statusQuery.length)
                        .put(stream)
                        .put(statusQuery)
                        .array());
    }

    static Stream<byte[]> recordStrategyEvents() {
        return TradingCluster.recordStreams(frame -> frame.destination() instanceof StrategyNode);
    }

    @MethodSource("createHandshakes")
    @FuzzTest
    void peerWithoutKeyIsNeverAuthenticated(byte[] data) throws IOException {
        TransportContext context = createContext();
        Acceptor acceptor =
                new Acceptor(context, createAddress(1), SECRET.getClusterId(), SECRET::deriveCredential, BUFFER_SIZES);
        Socket initiator = context.network().connect(createAddress(1));
        assertThat(initiator.finishConnect()).isTrue();
        initiator.write(ByteBuffer.wrap(data));

        Listener listener = context.network().listen(createAddress(2), context.poller());
        Dialer dialer = new Dialer(context, createAddress(2), SECRET.deriveCredential(STRATEGY), BUFFER_SIZES, 1);
        dialer.poll(0);
        listener.accept().write(ByteBuffer.wrap(data));

        for (int step = 0; step < HANDSHAKE_STEP_COUNT; step++) {
            assertThat(acceptor.poll((principal, connection) -> {})).isZero();
            assertThat(dialer.poll(0)).isNull();
        }
    }

    @MethodSource("recordVenueRequests")
    @FuzzTest
    void venueRestartsFromTheLedgerOfAnyFrames(byte[] data) {
        VenueOptions options = new VenueOptions(
                "ALPHA",
                createPort(1, Role.VENUE_TRADE),
                createPort(2, Role.VENUE_CANCEL),
                VenueSwitches.DEFAULTS,
                VenueSizes.MINIMAL);
        TransportContext context = createContext();
        MemoryDisk disk = new MemoryDisk();
        VenueAgent venue = new VenueAgent(options, context, disk, context.random(), 1);
        venue.updateSymbols(ClusterOptions.SYMBOLS);
        for (VenueOptions.Port port : List.of(options.tradePort(), options.cancelPort())) {
            new FakePeer(context, SECRET, venue::doWork)
                    .connectTo(port.address(), port.credential().getPrincipal())
                    .sendBytes(data);
        }
        List<LedgerRowType> expectedTypes = readRowTypes(disk);
        expectedTypes.add(LedgerRowType.STARTED);
        disk.crashProcess();
        new VenueAgent(options, createContext(), disk, context.random(), 2).doWork();
        assertThat(readRowTypes(disk)).isEqualTo(expectedTypes);
    }

    private static List<LedgerRowType> readRowTypes(MemoryDisk disk) {
        List<LedgerRowType> types = new ArrayList<>();
        try (LedgerReader reader = LedgerReader.open(disk)) {
            for (LedgerRow row = reader.readRow(); row != null; row = reader.readRow()) {
                types.add(row.getType());
            }
        }
        return types;
    }

    @MethodSource("recordStrategyEvents")
    @FuzzTest
    void clientDeliversConsecutiveSequencesOrTerminates(byte[] data) {
        TransportContext context = createContext();
        GroupRoute route =
                new GroupRoute(1, List.of(createAddress(1), createAddress(2), createAddress(3)), Map.of("ALPHA", 1));
        ClientOptions.Builder options = ClientOptions.builder(SECRET.deriveCredential(STRATEGY), List.of(route))
                .tls(TlsClient.PLAINTEXT);
        LongArrayList sequences = new LongArrayList();
        ClientListener listener = (groupId, event) -> {
            if (event.sequence != 0) {
                sequences.addLong(event.sequence);
                assertThat(event.sequence).isEqualTo(sequences.getLong(0) + sequences.size() - 1);
            }
        };
        boolean usesStateImage = data.length % 3 == 2;
        try (GatewayClient client = new GatewayClient(
                (usesStateImage ? options : options.replayFromStartOfDay()).build(), listener, context)) {
            ExpectedFailures.allowFailure(
                    ClientTerminatedException.class,
                    () -> new FakePeer(context, SECRET, client::poll)
                            .acceptConnections(createAddress(1), 1)
                            .sendBytes(data));
        }
    }

    private static TransportContext createContext() {
        return new MemoryNetwork(new CachedNanoClock()).createContext("host", new SplittableRandom(2));
    }

    private static InetSocketAddress createAddress(int port) {
        return InetSocketAddress.createUnresolved("host", port);
    }

    private static VenueOptions.Port createPort(int port, Role role) {
        return new VenueOptions.Port(createAddress(port), SECRET.deriveCredential(new Principal(role, 1, 1)));
    }
}
