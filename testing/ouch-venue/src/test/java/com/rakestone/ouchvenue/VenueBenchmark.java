package com.rakestone.ouchvenue;

import static com.rakestone.ouchvenue.Requests.encodeCancel;
import static com.rakestone.ouchvenue.Requests.encodeEnter;
import static com.rakestone.ouchvenue.Requests.encodeLogin;
import static com.rakestone.ouchvenue.Requests.encodePacket;
import static com.rakestone.ouchvenue.Requests.encodeReplace;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.transport.TransportContext;
import com.rakestone.venue.VenueSizes;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Measures the venue's duty cycles, with their socket calls and ledger writes, over loopback TCP. The clients run between the
 * cycles on the same thread, and are not timed. The arguments are an empty directory, the number of busy sessions, the number of
 * idle ones, and the requests of each busy session in a cycle.
 */
final class VenueBenchmark {
    private static final int SYMBOL_COUNT = 3000;
    private static final int WORKING_ORDER_COUNT = 250_000;
    private static final int REQUESTS_PER_ROUND = 1_000_000;
    private static final int ROUND_COUNT = 5;

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final TransportContext context = TransportContext.createTcp();
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20);
    private final RandomGenerator random = new SplittableRandom(1);
    private final List<SymbolDefinition> symbols = IntStream.range(0, SYMBOL_COUNT)
            .mapToObj(index -> new SymbolDefinition("SYM" + (10_000 + index), 1_000_000, 100, 1, 1000))
            .toList();
    private final List<Client> clients = new ArrayList<>();
    private OuchVenueAgent agent;

    private static final class Client {
        SocketChannel channel;
        int[] workingNumbers;
        int lastUserRefNum;
    }

    public static void main(String[] arguments) throws IOException {
        new VenueBenchmark()
                .runRounds(
                        Path.of(arguments[0]),
                        Integer.parseInt(arguments[1]),
                        Integer.parseInt(arguments[2]),
                        Integer.parseInt(arguments[3]));
    }

    private void runRounds(Path directory, int busyCount, int idleCount, int batchSize) throws IOException {
        startVenue(directory, busyCount + idleCount, WORKING_ORDER_COUNT / busyCount);
        for (int round = 1; round <= ROUND_COUNT; round++) {
            long requestCount = 0;
            long elapsedNs = 0;
            long allocatedBytes = 0;
            long reportBytes = 0;
            for (; requestCount < REQUESTS_PER_ROUND; requestCount += (long) busyCount * batchSize) {
                for (Client client : clients.subList(0, busyCount)) {
                    reportBytes += client.channel.read(buffer.clear());
                    buffer.clear();
                    IntStream.range(0, batchSize).forEach(index -> buffer.put(encodePacket('U', drawRequest(client))));
                    for (buffer.flip(); buffer.hasRemaining(); ) {
                        client.channel.write(buffer);
                    }
                }
                long startBytes = threads.getCurrentThreadAllocatedBytes();
                long startNs = threads.getCurrentThreadCpuTime();
                runCycle();
                elapsedNs += threads.getCurrentThreadCpuTime() - startNs;
                allocatedBytes += threads.getCurrentThreadAllocatedBytes() - startBytes;
            }
            System.out.printf(
                    "round %d, per request: %d ns of CPU, %.2f bytes allocated, %d bytes of reports%n",
                    round,
                    elapsedNs / requestCount,
                    (double) allocatedBytes / requestCount,
                    reportBytes / requestCount);
        }
        agent.onClose();
    }

    private void startVenue(Path directory, int sessionCount, int workingCount) throws IOException {
        InetSocketAddress address = OuchWarmUp.findFreeAddress();
        agent = new OuchVenueAgent(
                VenueFixture.createOptions(VenueSizes.DEFAULTS, sessionCount, "idle_timeout_ms=600000"),
                address,
                context,
                FileSystemDisk.create(directory),
                random,
                0);
        agent.updateSymbols(symbols);
        for (int sessionId = 1; sessionId <= sessionCount; sessionId++) {
            Client client = new Client();
            client.channel = SocketChannel.open(address).setOption(StandardSocketOptions.TCP_NODELAY, true);
            client.channel.write(ByteBuffer.wrap(encodeLogin("U" + sessionId, "secret", "", 1)));
            client.channel.configureBlocking(false);
            client.workingNumbers = new int[workingCount];
            clients.add(client);
            runCycle();
            runCycle();
        }
    }

    private void runCycle() {
        context.poller().poll();
        agent.doWork();
    }

    /** A random working order is canceled or, one time in five, replaced. One new order in twenty executes at once. */
    private byte[] drawRequest(Client client) {
        int slot = random.nextInt(client.workingNumbers.length);
        int target = client.workingNumbers[slot];
        if (target != 0 && random.nextInt(5) > 0) {
            client.workingNumbers[slot] = 0;
            return encodeCancel(target, 0);
        }
        int number = ++client.lastUserRefNum;
        boolean isMarketable = target == 0 && random.nextInt(20) == 0;
        client.workingNumbers[slot] = isMarketable ? 0 : number;
        if (target != 0) {
            return encodeReplace(target, number, 200, -11);
        }
        byte[] enter = encodeEnter(number, 'B', 100, isMarketable ? 0 : -10, '0', "03180001");
        // A few symbols have most of the orders.
        String symbol = symbols.get((int) (SYMBOL_COUNT * Math.pow(random.nextDouble(), 3)))
                .symbol();
        System.arraycopy(symbol.getBytes(US_ASCII), 0, enter, 10, 8);
        return enter;
    }
}
