package com.rakestone.gateway.adapters.fix;

import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.OutboundMessage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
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
import org.openjdk.jmh.annotations.Warmup;

/** A FIX session's work for one request or report, without its socket calls. */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(FixCodecBenchmark.MESSAGE_COUNT)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
@State(Scope.Thread)
public class FixCodecBenchmark {
    /** The requests fit the second-level cache, and are too many for the branch predictor. */
    static final int MESSAGE_COUNT = 4096;

    /** The messages of one write or read. */
    private static final int BATCH_MESSAGE_COUNT = 16;

    private static final long BATCH_INTERVAL_NS = 80_000;

    /** Whether each report has its own order of fields. A real venue keeps one order. */
    @Param({"true", "false"})
    public boolean isShuffled;

    private final RandomMessages messages = new RandomMessages();
    private final MessageEncoder encoder = new MessageEncoder(1, CodecFixture.createProfile(), new AnswerTexts());
    private final MessageDecoder decoder = new MessageDecoder(CodecFixture.createProfile(), new AnswerTexts());
    private final InboundMessageCodec entryCodec = new InboundMessageCodec();
    private final OutboundMessage[] requests = new OutboundMessage[MESSAGE_COUNT];
    private final ByteBuffer output = ByteBuffer.allocate(2 * MessageEncoder.MAX_MESSAGE_LENGTH);
    private final ByteBuffer directBuffer = ByteBuffer.allocateDirect(output.capacity());
    private final UnsafeBuffer entry = new UnsafeBuffer(new byte[1024]);
    private ByteBuffer reports = ByteBuffer.allocate(0);
    private long wallClockNs = CodecFixture.WALL_CLOCK_NS;

    @Setup
    public void generateMessages() {
        Arrays.setAll(requests, index -> messages.generateRequest(1_000_000 + index));
        reports = CodecFixture.toBuffer(Arrays.stream(requests)
                .map(request -> messages.generateReport(request, isShuffled))
                .collect(Collectors.joining()));
        // A session's objects are in the old generation, where G1's write barrier costs more.
        System.gc();
    }

    @Benchmark
    public ByteBuffer encodeRequest() {
        for (int index = 0; index < MESSAGE_COUNT; index++) {
            if (index % BATCH_MESSAGE_COUNT == 0) {
                output.clear();
                wallClockNs += BATCH_INTERVAL_NS;
            }
            encoder.encodeMessage(requests[index], messages.referenceData, wallClockNs, output);
        }
        return output;
    }

    @Benchmark
    public long decodeReport() {
        long idSum = 0;
        for (reports.clear(); reports.hasRemaining(); ) {
            idSum += decodeNextReport().clientOrderId;
        }
        return idSum;
    }

    @Benchmark
    public long decodeAndJournalReport() {
        long entryByteCount = 0;
        for (reports.clear(); reports.hasRemaining(); ) {
            InboundMessage report = decodeNextReport();
            entryByteCount += InboundMessageCodec.computeBodyLength(report);
            entryCodec.encodeBody(1, report, entry, 0);
        }
        return entryByteCount;
    }

    /** The two copies of {@link SocketBuffers}: each message goes to direct memory, and comes from there. */
    @Benchmark
    public ByteBuffer copySocketBuffers() {
        int batchLength = reports.capacity() / MESSAGE_COUNT * BATCH_MESSAGE_COUNT;
        for (int index = 0; index < MESSAGE_COUNT; index += BATCH_MESSAGE_COUNT) {
            directBuffer.clear().put(output.clear().limit(batchLength));
            output.compact().put(directBuffer.flip());
        }
        return output;
    }

    private InboundMessage decodeNextReport() {
        InboundMessage report = decoder.decodeMessage(reports, messages.referenceData);
        if (report == null || !report.isReport()) {
            throw new IllegalStateException("no report ends at offset " + reports.position());
        }
        return report;
    }
}
