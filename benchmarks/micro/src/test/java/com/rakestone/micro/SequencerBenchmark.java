package com.rakestone.micro;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.NewOrderEntryEncoder;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.BatchBuilder;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;

/** The time per entry to seal a batch on the primary and to validate it on a standby. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(SequencerBenchmark.ENTRY_COUNT)
public class SequencerBenchmark {
    static final int ENTRY_COUNT = 64;
    private static final int FRAME_LENGTH = Frame.HEADER_LENGTH + NewOrderEntryEncoder.BLOCK_LENGTH;

    private final UnsafeBuffer frames = new UnsafeBuffer(new byte[ENTRY_COUNT * FRAME_LENGTH]);
    private final BatchBuilder builder = new BatchBuilder(Batch.MAX_LENGTH);
    private final Batch received = new Batch();
    private final byte[] copy = new byte[frames.capacity()];
    private final CRC32C checksum = new CRC32C();
    private Batch sealed = new Batch();

    @Setup
    public void createFrames() {
        for (int offset = 0; offset < frames.capacity(); offset += FRAME_LENGTH) {
            Frame.putHeader(frames, offset, NewOrderEntryEncoder.TEMPLATE_ID, NewOrderEntryEncoder.BLOCK_LENGTH);
        }
        sealed = sealBatch();
    }

    @Benchmark
    public Batch sealBatch() {
        builder.reset();
        builder.appendFrames(frames, 0, frames.capacity(), ENTRY_COUNT);
        return builder.seal(1, 1, 0, 0);
    }

    @Benchmark
    public boolean validateBatch() {
        return received.wrapAndValidate(sealed.getBuffer(), 0, sealed.getLength());
    }

    /** One copy and one checksum. */
    @Benchmark
    public long measureFloor() {
        frames.getBytes(0, copy);
        checksum.update(copy);
        return checksum.getValue();
    }
}
