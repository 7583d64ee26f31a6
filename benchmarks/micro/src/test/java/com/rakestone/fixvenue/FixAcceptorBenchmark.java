package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.bench.workload.MarketOptions;
import com.rakestone.bench.workload.TrafficOptions;
import com.rakestone.bench.workload.Workload;
import com.rakestone.checker.history.RowReader;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.FixAcceptorName;
import com.rakestone.config.SymbolsFile;
import com.rakestone.config.VenueSwitches;
import com.rakestone.supervisor.LoopbackPorts;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * The time in which one FIX venue answers a million of bench's requests over loopback TCP, with its ledger in
 * java.io.tmpdir. The requests are encoded beforehand, and sent in rounds that a TestRequest on one session ends.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 3, time = 1, timeUnit = TimeUnit.MILLISECONDS)
@Measurement(iterations = 4, time = 1, timeUnit = TimeUnit.MILLISECONDS)
@Fork(1)
public class FixAcceptorBenchmark {
    private static final int REQUEST_COUNT = 1_000_000;
    private static final int STRATEGY_COUNT = 600;

    /** The rounds that may be unanswered. */
    private static final int WINDOW_LENGTH = 3;

    private static final String TEST_REQUEST_ID = "~";

    @Param("LEAN")
    public FixAcceptorName acceptor;

    @Param({"8", "128"})
    public int sessionCount;

    @Param("1000")
    public int requestsPerRound;

    @Param("false")
    public boolean hasRandomIds;

    /** Totals of the threads other than the benchmark's. */
    @State(Scope.Thread)
    @AuxCounters(AuxCounters.Type.EVENTS)
    public static class Counters {
        public long requestCount;
        public long cpuTimeNs;
        public long allocatedBytes;
    }

    private final List<EncodedRequests> streams = new ArrayList<>();
    private final List<SocketChannel> channels = new ArrayList<>();
    private final ByteBuffer input = ByteBuffer.allocateDirect(1 << 18);
    private final byte[] inputBytes = new byte[input.capacity()];

    /** By round and session: the length of the stream. */
    private final List<int[]> roundEnds = new ArrayList<>();

    private RowReader<TraceRow> trace;
    private Path directory;
    private FixVenueProcess venue;
    private Selector selector;
    private int answeredRoundCount;

    @Setup
    public void startVenue() throws IOException {
        Workload workload = Workload.generate(
                new TrafficOptions(
                        REQUEST_COUNT,
                        3600,
                        1,
                        false,
                        hasRandomIds,
                        500_000,
                        0,
                        0,
                        TrafficOptions.DEFAULT_REPLACE_PERCENT,
                        false),
                new MarketOptions(STRATEGY_COUNT, 3000, 1, 0));
        trace = workload.trace().openReader();
        directory = Files.createTempDirectory("rakestone-fix-venue");
        ClusterConfiguration configuration = new ClusterBuilder()
                .venueNames(List.of("ALPHA"))
                .venueSwitches(
                        VenueSwitches.DEFAULTS.withOverrides(List.of("fix_memory_store=true", acceptor.formatSwitch())))
                .strategies(ClusterBuilder.createStrategies(sessionCount))
                .fixVenues(name -> true, List.of())
                .fixSessionCount(sessionCount)
                .build(7, directory, LoopbackPorts::allocateAddress);
        SymbolsFile.write(configuration.symbolsFile(), workload.symbols());
        venue = FixVenueProcess.start(configuration, FixVenueOptions.create(configuration, "ALPHA"));
        selector = Selector.open();
        for (int index = 0; index < sessionCount; index++) {
            SocketChannel channel =
                    SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), venue.getPort()));
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
            channel.register(selector, SelectionKey.OP_READ);
            channels.add(channel);
            streams.add(new EncodedRequests("FIRM" + (index + 1)));
            streams.get(index).appendLogon();
        }
    }

    @Setup(Level.Invocation)
    public void encodeRequests() {
        roundEnds.clear();
        for (int round = 0; round < REQUEST_COUNT / requestsPerRound; round++) {
            for (int count = 0; count < requestsPerRound; count++) {
                TraceRow row = trace.readRow();
                streams.get(Math.floorMod(row.account.hashCode(), sessionCount)).appendRequest(row);
            }
            streams.get(round % sessionCount).appendTestRequest(TEST_REQUEST_ID);
            roundEnds.add(streams.stream()
                    .mapToInt(stream -> stream.getStream().position())
                    .toArray());
        }
    }

    @TearDown
    public void stopVenue() {
        CloseHelper.closeAll(channels);
        CloseHelper.closeAll(selector, venue);
        IoUtil.delete(directory.toFile(), false);
    }

    @Benchmark
    public void sendRequests(Counters counters) throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        counters.cpuTimeNs -= sumOtherThreads(threads, threads::getThreadCpuTime);
        counters.allocatedBytes -= sumOtherThreads(threads, threads::getThreadAllocatedBytes);
        streams.forEach(stream -> stream.getStream().flip());
        answeredRoundCount = 0;
        for (int round = 0; round < roundEnds.size(); round++) {
            for (int index = 0; index < sessionCount; index++) {
                ByteBuffer stream =
                        streams.get(index).getStream().limit(roundEnds.get(round)[index]);
                while (stream.hasRemaining()) {
                    if (channels.get(index).write(stream) == 0) {
                        receiveAnswers();
                    }
                }
            }
            while (round + 1 - answeredRoundCount >= (round + 1 < roundEnds.size() ? WINDOW_LENGTH : 1)) {
                receiveAnswers();
            }
        }
        streams.forEach(stream -> stream.getStream().clear());
        counters.cpuTimeNs += sumOtherThreads(threads, threads::getThreadCpuTime);
        counters.allocatedBytes += sumOtherThreads(threads, threads::getThreadAllocatedBytes);
        counters.requestCount += REQUEST_COUNT;
    }

    private void receiveAnswers() throws IOException {
        selector.selectNow(key -> {
            try {
                int length = ((SocketChannel) key.channel()).read(input.clear());
                if (length < 0) {
                    throw new IllegalStateException("the venue closed a session");
                }
                input.get(0, inputBytes, 0, length);
                answeredRoundCount += countTestRequestIds(length);
            } catch (IOException cause) {
                throw new UncheckedIOException(cause);
            }
        });
    }

    /** No other message has this character. */
    private int countTestRequestIds(int length) {
        String text = new String(inputBytes, 0, length, ISO_8859_1);
        int count = 0;
        for (int index = text.indexOf(TEST_REQUEST_ID); index >= 0; index = text.indexOf(TEST_REQUEST_ID, index + 1)) {
            count++;
        }
        return count;
    }

    private static long sumOtherThreads(ThreadMXBean threads, LongUnaryOperator measure) {
        return Arrays.stream(threads.getAllThreadIds())
                .filter(id -> id != Thread.currentThread().getId())
                .map(measure)
                .sum();
    }
}
