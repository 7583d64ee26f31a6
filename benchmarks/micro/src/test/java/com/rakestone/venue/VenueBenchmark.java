package com.rakestone.venue;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.SymbolsFile;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.VenueRequestCodec;
import com.rakestone.protocol.sbe.VenueLogonEncoder;
import com.rakestone.protocol.sbe.VenueOrderReportDecoder;
import com.rakestone.transport.BufferSizes;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.FrameHandler;
import com.rakestone.transport.TransportContext;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Drives one simulated venue over loopback TCP, and prints its rate and the delay from each socket write to the arrival's
 * timestamp. Arguments: requests per second (0 for as many as it answers), resting orders, request count.
 */
public final class VenueBenchmark {
    private static final int MAX_REQUESTS_PER_WRITE = 256;
    private static final int MAX_UNANSWERED_COUNT = 2000;
    private static final int BUFFER_CAPACITY = 256 * 1024;

    private final RandomRequests requests;
    private final VenueRequestCodec codec;
    private final TransportContext transport = TransportContext.createTcp();
    private final long[] record = RequestRecord.allocateRecords(1);
    private final UnsafeBuffer frames =
            new UnsafeBuffer(new byte[MAX_REQUESTS_PER_WRITE * VenueRequestCodec.MAX_FRAME_LENGTH]);
    private final FrameHandler reportHandler = this::onFrame;
    private final long[] writeTimesNs;
    private int sentCount;
    private long answeredCount;

    private VenueBenchmark(int restingOrderCount, int requestCount) {
        requests = new RandomRequests(restingOrderCount);
        codec = new VenueRequestCodec(requests.accounts, requests.symbols);
        writeTimesNs = new long[requestCount];
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("venue-benchmark");
        try {
            new VenueBenchmark(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]))
                    .measureVenue(directory, Long.parseLong(arguments[0]));
        } finally {
            IoUtil.delete(directory.toFile(), false);
        }
    }

    private void measureVenue(Path directory, long requestsPerSecond) {
        ClusterConfiguration configuration = new ClusterBuilder()
                .venueNames(List.of("ALPHA"))
                .strategies(List.of())
                .build(7, directory, VenueBenchmark::findFreeAddress);
        KeyDirectory keys = new KeyDirectory(configuration);
        keys.generateKeys(new SplittableRandom(1));
        SymbolsFile.write(configuration.symbolsFile(), requests.listSymbols());
        VenueConfiguration venue = configuration.getVenue("ALPHA");
        VenueProcess process = VenueProcess.start(configuration, venue.name());
        try (process;
                Dialer dialer = new Dialer(
                        transport,
                        venue.address().toSocketAddress(),
                        keys.loadVenueTradeKey(venue.id()),
                        new BufferSizes(BUFFER_CAPACITY, BUFFER_CAPACITY),
                        TimeUnit.SECONDS.toNanos(1))) {
            sendRequests(logOn(dialer), requestsPerSecond);
        }
        printResults(LedgerReader.getLedgerPath(venue.dataDirectory()));
    }

    private Connection logOn(Dialer dialer) {
        Connection connection = null;
        while (connection == null) {
            transport.poller().await(1);
            connection = dialer.poll(System.nanoTime());
        }
        connection
                .claimMessage(new VenueLogonEncoder())
                .epoch(1)
                .logonNumber(1)
                .lastReportSequence(0)
                .sessionId(1)
                .incarnation(0)
                .cancelsOrders((short) 0);
        return connection;
    }

    private void sendRequests(Connection connection, long requestsPerSecond) {
        long startNs = System.nanoTime();
        while (answeredCount < writeTimesNs.length && connection.isOpen()) {
            long dueCount = requestsPerSecond == 0
                    ? answeredCount + MAX_UNANSWERED_COUNT
                    : (System.nanoTime() - startNs) * requestsPerSecond / TimeUnit.SECONDS.toNanos(1);
            if (connection.getUnsentByteCount() == 0) {
                appendRequests(connection, (int)
                        Math.min(Math.min(dueCount, writeTimesNs.length), sentCount + MAX_REQUESTS_PER_WRITE));
            }
            connection.flush();
            transport.poller().poll();
            connection.poll(reportHandler);
        }
    }

    private void appendRequests(Connection connection, int lastNumber) {
        int length = 0;
        for (int number = sentCount + 1; number <= lastNumber; number++) {
            requests.generateRequest(number, record, 0);
            length += codec.encodeFrame(record, 0, frames.byteArray(), length);
        }
        connection.offerFrames(frames, 0, length);
        Arrays.fill(writeTimesNs, sentCount, lastNumber, System.nanoTime());
        sentCount = lastNumber;
    }

    private boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (type == VenueOrderReportDecoder.TEMPLATE_ID) {
            answeredCount = Math.max(
                    answeredCount, buffer.getLong(offset + VenueOrderReportDecoder.requestNumberEncodingOffset()));
        }
        return true;
    }

    /** The first half of the requests is the warm-up. */
    private void printResults(Path ledgerPath) {
        int firstIndex = sentCount / 2;
        Histogram delaysUs = new Histogram(3);
        try (LedgerReader reader = LedgerReader.open(ledgerPath)) {
            for (LedgerRow row = reader.readRow(); row != null; row = reader.readRow()) {
                if (row.getType().isArrival() && row.getRequestNumber() > firstIndex) {
                    delaysUs.recordValue(TimeUnit.NANOSECONDS.toMicros(
                            row.getTimeNs() - writeTimesNs[(int) row.getRequestNumber() - 1]));
                }
            }
        }
        System.out.printf(
                "%.0f requests/s; write to timestamp in us: p50=%d p99=%d p99.9=%d max=%d%n",
                1e9 * (sentCount - firstIndex) / (writeTimesNs[sentCount - 1] - writeTimesNs[firstIndex]),
                delaysUs.getValueAtPercentile(50),
                delaysUs.getValueAtPercentile(99),
                delaysUs.getValueAtPercentile(99.9),
                delaysUs.getMaxValue());
    }

    private static Address findFreeAddress() {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return Address.ofLoopback(socket.getLocalPort());
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }
}
