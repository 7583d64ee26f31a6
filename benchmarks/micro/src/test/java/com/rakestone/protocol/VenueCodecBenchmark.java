package com.rakestone.protocol;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.VenueOrderReportEncoder;
import com.rakestone.venue.RandomRequests;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The venue stage's work for one request or answer, without its socket calls. {@link #copyFrames} is the floor. */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(VenueCodecBenchmark.REQUEST_COUNT)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
@State(Scope.Thread)
public class VenueCodecBenchmark {
    /** As many answers with random IDs as fit one run. */
    static final int REQUEST_COUNT = 31;

    private final RandomRequests requests = new RandomRequests(4);
    private final VenueRequestCodec codec = new VenueRequestCodec(requests.accounts, requests.symbols);
    private final long[] records = RequestRecord.allocateRecords(REQUEST_COUNT);
    private final byte[] frames = new byte[REQUEST_COUNT * VenueRequestCodec.ORDER_FRAME_LENGTH];
    private final byte[] answers = new byte[frames.length];
    private final VenueReport report = new VenueReport();
    private final ReportRunWriter writer = new ReportRunWriter(1, true);
    private final ReportRunReader reader = new ReportRunReader();

    @Setup
    public void generateMessages() {
        for (int index = 0; index < REQUEST_COUNT; index++) {
            int record = index * RequestRecord.WORD_COUNT;
            requests.generateRequest(index + 1L, records, record);
            new VenueOrderReportEncoder()
                    .wrap(new UnsafeBuffer(answers), index * VenueOrderReportEncoder.BLOCK_LENGTH)
                    .sequence(index + 1L)
                    .requestNumber(index + 1L)
                    .orderId(RequestRecord.getOrderId(records, record))
                    .type(EventType.ACCEPTED);
        }
        writeRun();
    }

    @Benchmark
    public byte[] copyFrames() {
        for (int offset = 0; offset < frames.length; offset += VenueRequestCodec.ORDER_FRAME_LENGTH) {
            System.arraycopy(answers, offset, frames, offset, VenueRequestCodec.ORDER_FRAME_LENGTH);
        }
        return frames;
    }

    @Benchmark
    public int encodeRequests() {
        int length = 0;
        for (int record = 0; record < REQUEST_COUNT * RequestRecord.WORD_COUNT; record += RequestRecord.WORD_COUNT) {
            length += codec.encodeFrame(records, record, frames, length);
        }
        return length;
    }

    @Benchmark
    public int writeRun() {
        writer.clear();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            report.decodeOrderReport(answers, index * VenueOrderReportEncoder.BLOCK_LENGTH);
            writer.tryAppendReport(report);
        }
        return writer.getLength();
    }

    /** The state machine does this for each run. */
    @Benchmark
    public long readRun() {
        long sum = 0;
        reader.startRun(writer.getBytes(), 0, writer.getLength());
        while (reader.readReport(writer.getBytes())) {
            sum += reader.report.orderId;
        }
        return sum;
    }
}
