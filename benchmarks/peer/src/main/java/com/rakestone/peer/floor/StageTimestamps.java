package com.rakestone.peer.floor;

import com.rakestone.peer.harness.LoadSettings;
import com.rakestone.peer.harness.MappedFiles;
import java.nio.file.Path;
import org.agrona.concurrent.UnsafeBuffer;

/** A memory-mapped file with the time at which each sampled message reached one stage. It has one writer. */
final class StageTimestamps {
    static final int MESSAGES_PER_SAMPLE = 16;

    private final UnsafeBuffer timesNs;
    private int sampleCount;

    private StageTimestamps(UnsafeBuffer timesNs) {
        this.timesNs = timesNs;
    }

    /** {@code replicaIndex} is 0 for the primary, the client and the sink. */
    static StageTimestamps create(Path directory, Stage stage, int replicaIndex, long messageCount) {
        long length = (messageCount / MESSAGES_PER_SAMPLE + 1) * Long.BYTES;
        return new StageTimestamps(MappedFiles.createFile(getFile(directory, stage, replicaIndex), length));
    }

    static StageTimestamps open(Path directory, Stage stage, int replicaIndex) {
        return new StageTimestamps(MappedFiles.openFile(getFile(directory, stage, replicaIndex)));
    }

    /** Records the current time for each new sampled message that ends at or before the byte {@code position}. */
    void recordPosition(long position) {
        if (hasNewSample(position)) {
            long nowNs = System.nanoTime();
            while (hasNewSample(position)) {
                appendTime(nowNs);
            }
        }
    }

    void appendTime(long timeNs) {
        timesNs.putLongRelease(sampleCount++ * Long.BYTES, timeNs);
    }

    /** Returns {@link Long#MAX_VALUE} if the message has not reached the stage. */
    long getTimeNs(int sampleIndex) {
        long timeNs = timesNs.getLongVolatile(sampleIndex * Long.BYTES);
        return timeNs == 0 ? Long.MAX_VALUE : timeNs;
    }

    private boolean hasNewSample(long position) {
        return (long) sampleCount * MESSAGES_PER_SAMPLE < position / LoadSettings.MESSAGE_LENGTH;
    }

    private static Path getFile(Path directory, Stage stage, int replicaIndex) {
        return directory.resolve(stage + "-" + replicaIndex);
    }
}
