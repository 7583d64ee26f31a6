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
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** The requests per second that one simulated venue answers over loopback TCP, with its ledger in java.io.tmpdir. */
@State(Scope.Thread)
@BenchmarkMode(Mode.Throughput)
@OutputTimeUnit(TimeUnit.SECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
public class VenueBenchmark {
    private static final int REQUESTS_PER_WRITE = 256;
    private static final int MAX_UNANSWERED_COUNT = 2000;
    private static final int BUFFER_CAPACITY = 256 * 1024;

    @Param("500000")
    public int restingOrderCount;

    private final TransportContext transport = TransportContext.createTcp();
    private final long[] record = RequestRecord.allocateRecords(1);
    private final UnsafeBuffer frames =
            new UnsafeBuffer(new byte[REQUESTS_PER_WRITE * VenueRequestCodec.MAX_FRAME_LENGTH]);
    private final FrameHandler reportHandler = this::onFrame;
    private RandomRequests requests;
    private VenueRequestCodec codec;
    private Path directory;
    private VenueProcess process;
    private Dialer dialer;
    private Connection connection;
    private int sentCount;
    private long answeredCount;

    @Setup
    public void startVenue() throws IOException {
        requests = new RandomRequests(restingOrderCount);
        codec = new VenueRequestCodec(requests.accounts, requests.symbols);
        directory = Files.createTempDirectory("rakestone-venue");
        ClusterConfiguration configuration = new ClusterBuilder()
                .venueNames(List.of("ALPHA"))
                .strategies(List.of())
                .build(7, directory, VenueBenchmark::findFreeAddress);
        KeyDirectory keys = new KeyDirectory(configuration);
        keys.generateKeys(new SplittableRandom(1));
        SymbolsFile.write(configuration.symbolsFile(), requests.listSymbols());
        VenueConfiguration venue = configuration.getVenue("ALPHA");
        process = VenueProcess.start(configuration, venue.name());
        dialer = new Dialer(
                transport,
                venue.address().toSocketAddress(),
                keys.loadVenueTradeKey(venue.id()),
                new BufferSizes(BUFFER_CAPACITY, BUFFER_CAPACITY),
                TimeUnit.SECONDS.toNanos(1));
        logOn();
        while (sentCount < restingOrderCount) {
            sendRequests();
        }
    }

    @TearDown
    public void stopVenue() {
        dialer.close();
        process.close();
        IoUtil.delete(directory.toFile(), false);
    }

    @Benchmark
    @OperationsPerInvocation(REQUESTS_PER_WRITE)
    public void sendRequests() {
        int length = 0;
        for (int index = 0; index < REQUESTS_PER_WRITE; index++) {
            requests.generateRequest(++sentCount, record, 0);
            length += codec.encodeFrame(record, 0, frames.byteArray(), length);
        }
        connection.offerFrames(frames, 0, length);
        do {
            if (!connection.isOpen()) {
                throw new IllegalStateException("the connection closed at answeredCount " + answeredCount);
            }
            connection.flush();
            transport.poller().poll();
            connection.poll(reportHandler);
        } while (connection.getUnsentByteCount() > 0 || sentCount - answeredCount > MAX_UNANSWERED_COUNT);
    }

    private void logOn() {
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
    }

    private boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (type == VenueOrderReportDecoder.TEMPLATE_ID) {
            answeredCount = Math.max(
                    answeredCount, buffer.getLong(offset + VenueOrderReportDecoder.requestNumberEncodingOffset()));
        }
        return true;
    }

    private static Address findFreeAddress() {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return Address.ofLoopback(socket.getLocalPort());
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }
}
