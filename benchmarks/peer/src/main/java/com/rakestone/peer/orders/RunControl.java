package com.rakestone.peer.orders;

import com.rakestone.peer.harness.MappedFiles;
import java.nio.file.Path;
import org.agrona.concurrent.UnsafeBuffer;

/** The memory-mapped file in which the command publishes the start time, and the participants publish the leader. */
final class RunControl {
    /** The start time until the run starts. No request is due, and adding a request's offset does not overflow. */
    private static final long NOT_STARTED = Long.MAX_VALUE / 2;

    private static final String FILE_NAME = "control";
    private static final int START_TIME_OFFSET = 0;
    private static final int LEADER_ID_OFFSET = 8;
    private static final int LEADER_CHANGE_COUNT_OFFSET = 12;
    private static final int FILE_LENGTH = 16;

    private final UnsafeBuffer buffer;

    private RunControl(UnsafeBuffer buffer) {
        this.buffer = buffer;
    }

    static RunControl create(Path directory) {
        RunControl control = new RunControl(MappedFiles.createFile(directory.resolve(FILE_NAME), FILE_LENGTH));
        control.setStartTimeNs(NOT_STARTED);
        return control;
    }

    static RunControl open(Path directory) {
        return new RunControl(MappedFiles.openFile(directory.resolve(FILE_NAME)));
    }

    /** Returns the end of the warm-up, on the host's monotonic clock. */
    long getStartTimeNs() {
        return buffer.getLongVolatile(START_TIME_OFFSET);
    }

    void setStartTimeNs(long timeNs) {
        buffer.putLongVolatile(START_TIME_OFFSET, timeNs);
    }

    void setLeader(int memberId, int changeCount) {
        buffer.putIntVolatile(LEADER_ID_OFFSET, memberId);
        buffer.putIntVolatile(LEADER_CHANGE_COUNT_OFFSET, changeCount);
    }

    boolean isStarted() {
        return getStartTimeNs() != NOT_STARTED;
    }

    int getLeaderId() {
        return buffer.getIntVolatile(LEADER_ID_OFFSET);
    }

    int getLeaderChangeCount() {
        return buffer.getIntVolatile(LEADER_CHANGE_COUNT_OFFSET);
    }
}
