package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.memory.MemoryNetwork;
import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** One acceptor on a simulated network and clock, with the numbered connections of its peers. */
final class ScriptedVenue {
    static final String CLOSED = "CLOSED";

    private static final int STORE_CAPACITY = 1 << 20;
    private static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("venue", 1);

    private final Map<Integer, Socket> sockets = new TreeMap<>();
    private final ByteBuffer input = ByteBuffer.allocate(2 << 20);
    private final MemoryNetwork network;
    private final Ledger ledger;
    private final long firstBlockOffset;
    private final Callable<Integer> dutyCycle;

    /** {@code clock} has the Unix time. */
    ScriptedVenue(FixVenueOptions options, List<SymbolDefinition> symbols, NanoClock clock) throws Exception {
        network = new MemoryNetwork(clock);
        ledger = new Ledger(new MemoryDisk(), options.ledgerHeader(), VenueSizes.MINIMAL.bufferCapacity());
        TransportContext transport = network.createContext("venue", new SplittableRandom(0));
        Listener listener = transport.network().listen(ADDRESS, transport.poller());
        SplittableRandom random = new SplittableRandom(1);
        dutyCycle = switch (options.switches().fixAcceptor()) {
            case LEAN -> {
                LeanAcceptor acceptor = new LeanAcceptor(
                        options,
                        ledger,
                        VenueSizes.MINIMAL,
                        STORE_CAPACITY,
                        transport,
                        listener,
                        () -> TimeUnit.NANOSECONDS.toMillis(clock.nanoTime()),
                        random);
                acceptor.updateSymbols(symbols);
                yield () -> {
                    transport.poller().poll();
                    return acceptor.doWork();
                };
            }
            case QUICKFIXJ -> new SteppedQuickFixAcceptor(options, ledger, symbols, listener, clock, random)::runStep;
        };
        firstBlockOffset = ledger.getBlockOffset();
    }

    void openConnection(int connectionId) throws IOException {
        sockets.put(connectionId, network.getHost("firm").connect(ADDRESS));
    }

    boolean isConnected(int connectionId) {
        return sockets.containsKey(connectionId);
    }

    void closeConnection(int connectionId) {
        sockets.remove(connectionId).close();
    }

    void sendText(int connectionId, String text) throws IOException {
        sockets.get(connectionId).write(ByteBuffer.wrap(text.getBytes(ISO_8859_1)));
    }

    void runUntilIdle() throws Exception {
        int workCount;
        do {
            workCount = dutyCycle.call();
        } while (workCount > 0);
    }

    /** Runs the acceptor until it is idle. Returns, by connection, the bytes that it sent and whether it closed it. */
    Map<Integer, String> collectOutput() throws Exception {
        runUntilIdle();
        Map<Integer, String> output = new TreeMap<>();
        for (int connectionId : List.copyOf(sockets.keySet())) {
            Socket socket = sockets.get(connectionId);
            boolean isClosed = false;
            input.clear();
            while (socket.isReadable() && !isClosed) {
                isClosed = socket.read(input) < 0;
            }
            String text = new String(input.array(), 0, input.position(), ISO_8859_1).replace('\u0001', '|');
            output.put(connectionId, isClosed ? text + CLOSED : text);
            if (isClosed) {
                closeConnection(connectionId);
            }
        }
        return output;
    }

    List<String> readLedger() {
        List<String> rows = new ArrayList<>();
        LedgerReader reader = ledger.createReader(firstBlockOffset);
        for (LedgerRow row = reader.readRow(); row != null; row = reader.readRow()) {
            rows.add(List.of(
                            row.getType(),
                            row.getReason(),
                            row.getTimeNs(),
                            row.getSessionId(),
                            row.getRequestNumber(),
                            row.getTradingDay(),
                            row.getStrategyId(),
                            row.getClientOrderId(),
                            row.getOrigClientOrderId(),
                            ledger.getNames().accounts().getNameOrEmpty(row.getAccountId()),
                            ledger.getNames().symbols().getNameOrEmpty(row.getSymbolId()),
                            row.getSide(),
                            row.getQuantity(),
                            row.getPrice(),
                            row.getExecutionId(),
                            row.getInstructions())
                    .toString());
        }
        return rows;
    }
}
