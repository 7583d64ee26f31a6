package com.rakestone.bench.load;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.agrona.BitUtil;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The memory-mapped file through which a run controls and observes its strategy processes. Cache line 0 has the start
 * time and the stop flag, and cache line n has the counters of strategy n. Each line has one writer.
 */
final class ControlFile {
    /** The start time until the run starts. */
    static final long NOT_STARTED = Long.MAX_VALUE;

    private static final int LINE_LENGTH = BitUtil.CACHE_LINE_LENGTH;
    private static final int START_TIME_OFFSET = 0;
    private static final int STOP_FLAG_OFFSET = Long.BYTES;
    private static final String FILE_NAME = "control";

    private final UnsafeBuffer buffer;

    private ControlFile(ByteBuffer memory) {
        buffer = new UnsafeBuffer(memory);
    }

    static ControlFile create(Path directory, int maxStrategyId) {
        ControlFile file = new ControlFile(
                IoUtil.mapNewFile(directory.resolve(FILE_NAME).toFile(), (maxStrategyId + 1L) * LINE_LENGTH));
        file.setStartTimeNs(NOT_STARTED);
        return file;
    }

    static ControlFile open(Path directory) {
        return new ControlFile(
                IoUtil.mapExistingFile(directory.resolve(FILE_NAME).toFile(), FILE_NAME));
    }

    /** Creates an instance that no other process can see. */
    static ControlFile createPrivate(int maxStrategyId) {
        return new ControlFile(ByteBuffer.allocateDirect((maxStrategyId + 1) * LINE_LENGTH));
    }

    long getStartTimeNs() {
        return buffer.getLongVolatile(START_TIME_OFFSET);
    }

    void setStartTimeNs(long timeNs) {
        buffer.putLongVolatile(START_TIME_OFFSET, timeNs);
    }

    boolean isStopRequested() {
        return buffer.getLongVolatile(STOP_FLAG_OFFSET) != 0;
    }

    void requestStop() {
        buffer.putLongVolatile(STOP_FLAG_OFFSET, 1);
    }

    void setCounter(int strategyId, Counter counter, long value) {
        buffer.putLongRelease(strategyId * LINE_LENGTH + counter.offset, value);
    }

    void incrementCounter(int strategyId, Counter counter) {
        buffer.addLongRelease(strategyId * LINE_LENGTH + counter.offset, 1);
    }

    long sumCounter(Counter counter) {
        long sum = 0;
        for (int lineOffset = LINE_LENGTH; lineOffset < buffer.capacity(); lineOffset += LINE_LENGTH) {
            sum += buffer.getLongVolatile(lineOffset + counter.offset);
        }
        return sum;
    }
}
